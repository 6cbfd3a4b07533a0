package mutation

func init() {
	const connections = "server/gateway/connections.go"
	detectInGateway := func(testName string) detector { return detectByTest("server/gateway", testName) }
	registerMutations("gatewaylimits", []mutation{
		{"a new connection replaces a request in progress", detectInGateway("TestNewConnectionReplacesTheOldestWaitingOne"), []edit{
			{connections, "sequence != 0 && ", ""},
		}},
		{"a header may have any number of fields", detectInGateway("TestHeaderLinesAreBounded"), []edit{{connections, "fieldCount > maxHeaderFieldCount", "false"}}},
		{"an overdue upload stays charged", detectInGateway("TestHungAccessLogRefusesUploadsAndChargesNothing"), []edit{
			{"platform/sched/calllimiter.go", "err == nil && undo != nil", "false"},
		}},
		{"unread responses keep the limit of requests", detectInGateway("TestUnreadResponsesDoNotKeepTheLimitOfRequests"), []edit{
			{connections, "l.closeStalledConnections(time.Now())", ""},
		}},
		{"a refused check takes a key", detectInGateway("TestCheckWithoutTokenIsLimited"), []edit{{"server/gateway/ratelimit.go", "AllowN(now, -count)", "AllowN(now, 0)"}}},
		{"a request passes the lookup of the first token", detectByTest("server/tokens", "TestRequestDuringALookupSeesTheFirstToken"), []edit{
			{"server/tokens/registry.go", "time.Now().Add(lookupTimeout)", "time.Now()"},
		}},
	})
}

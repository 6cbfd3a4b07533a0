package mutation

func init() {
	busyGateway := detectByTest("cli/operator", "TestBusyGatewayDoesNotEndTheSearchForTheToken")
	registerMutations("busy gateway", []mutation{
		{"a busy listener is another program", busyGateway, []edit{{"cli/operator/localtoken.go", "if response.StatusCode == http.StatusTooManyRequests {", "if false {"}}},
		{"a busy gateway has no token", busyGateway, []edit{{"cli/operator/localtoken.go", " || errors.Is(err, client.ErrBusy)", ""}}},
		{"a response waits for twice its share", detectByTest("server/gateway", "TestResponseContinuesOnceItsRefusedShareIsFree"), []edit{
			{"server/gateway/blocks.go", "refusedBytes+refusedBytes/8", "2*refusedBytes"},
		}},
	})
}

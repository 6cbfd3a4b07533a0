package mutation

func init() {
	const blocks = "server/gateway/blocks.go"
	detectInGateway := func(testName string) detector { return detectByTest("server/gateway", testName) }
	registerMutations("readbudget", []mutation{
		{"a response holds memory while it waits", detectInGateway("TestResponseHoldsNoMemoryWhileItWaits"), []edit{
			{blocks, "\t\tw.releaseMemory()\n", "\t\tdefer w.finish()\n"},
		}},
		{"a continued CAR file repeats its start", detectInGateway("TestDownloadsThatFillTheBudgetAllFinish"), []edit{
			{"server/gateway/car.go", "body.offset = 0", ""},
		}},
		{"new requests take the memory that a response waits for", detectInGateway("TestNewTreeRequestsYieldToWaitingResponses"), []edit{
			{"server/gateway/download.go", "largeReadLimitBytes-d.budget.waitingBytes", "largeReadLimitBytes"},
		}},
	})
}

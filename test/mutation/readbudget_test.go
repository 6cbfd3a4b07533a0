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
			{"server/gateway/download.go", "largeReadLimitBytes - d.budget.waitingBytes", "largeReadLimitBytes"},
		}},
		{"a wait for memory refuses new requests without a bound", detectInGateway("TestWaitingResponseRefusesNewTreeRequestsForABoundedTime"), []edit{
			{blocks, "defer time.AfterFunc(memoryPriorityTimeout, endPriority).Stop()", ""},
		}},
		{"reads of records overtake a waiting response", detectInGateway("TestNewRecordReadsYieldToAWaitingResponse"), []edit{
			{"server/gateway/download.go", "d.budget.getRecordLimitLocked()", "largeReadLimitBytes"},
		}},
		{"waiting responses refuse every large record", detectInGateway("TestRecordReadsKeepAShareBesideWaitingResponses"), []edit{
			{"server/gateway/download.go", "min(b.waitingBytes, largeReadLimitBytes)", "b.waitingBytes"},
		}},
		{"small reads take the rest of the budget", detectInGateway("TestSmallReadsSucceedWhileStartedResponsesFillTheBudget"), []edit{
			{"server/gateway/readclass.go", "classBytes <= class.shareBytes", "classBytes <= 3*class.shareBytes/2"},
		}},
		{"large downloads refuse every tree", detectInGateway("TestTreesAreReadBesideLargeDownloads"), []edit{
			{"server/gateway/readclass.go", "{isMediumRead, mediumReadShareBytes, mediumReadLimitBytes},", ""},
		}},
		{"streams refuse small files under a path", detectInGateway("TestTreesAreReadBesideLargeDownloads"), []edit{
			{"server/gateway/readclass.go", "priority == priorityLookup &&", "priority < 0 &&"},
		}},
		{"a response waits before its status line", detectInGateway("TestStartedResponseSendsItsStatusBeforeItWaits"), []edit{
			{blocks, "_ = http.NewResponseController(w.ResponseWriter).Flush()", ""},
		}},
		{"a started response stops waiting for memory", detectInGateway("TestStartedResponseWaitsForMemoryAsLongAsItsClient"), []edit{
			{blocks, "timeout = math.MaxInt64", "timeout = min(math.MaxInt64, blockRetryTimeout)"},
		}},
		{"a read-ahead keeps its memory while others wait", detectInGateway("TestSteadyDownloadsReduceTheirReadAheadAndFinish"), []edit{
			{blocks, "if !w.hasStarted {", "if true {"},
		}},
		{"a file reads ahead beyond its reservation", detectInGateway("TestReducedReadAheadIsWithinItsReservationAndRecovers"), []edit{
			{"storage/tree/file.go", ">= int64(maxCount) {", ">= fetchConcurrency {"},
		}},
		{"a CAR file reads ahead beyond its reservation", detectInGateway("TestReducedReadAheadIsWithinItsReservationAndRecovers"), []edit{
			{"storage/tree/carqueue.go", ">= q.source.limitReadAhead(len(q.blocks)) {", ">= max(q.source.limitReadAhead(len(q.blocks)), fetchConcurrency) {"},
		}},
		{"an index reserves for few of its fetches", detectInGateway("TestIndexReservesAllItsConcurrentShards"), []edit{
			{"server/gateway/pages.go", "w.window.prepareListing()", ""},
		}},
		{"shards without links are not charged", detectInGateway("TestIndexReservesAllItsConcurrentShards"), []edit{
			{"storage/tree/entry.go", "service.isListing = true", ""},
		}},
	})
}

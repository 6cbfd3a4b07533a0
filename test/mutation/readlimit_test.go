package mutation

func init() {
	flood := detectByTest("testing/sim", "TestRequestsBehindBlockedReadsAreBoundedAndAnsweredBusy")
	registerMutations("readlimit", []mutation{
		{"duplicates are read without a limit", flood, []edit{{"platform/diskhealth/readlimit.go", "ReadDuplicate: 64", "ReadDuplicate: 1 << 20"}}},
		{"reads wait without a timeout", flood, []edit{{"platform/diskhealth/readlimit.go", "TryAcquire(timeout)", "TryAcquire(sched.Forever)"}}},
		{"a refused stat votes absent", flood, []edit{{"protocol/replica/read.go", "== nil }) != nil {", "== nil }) != nil && false {"}}},
		{"reads are not timed", detectByTest("platform/diskhealth", "TestOneHungReadIsReportedWhileOthersFinish"), []edit{
			{"platform/diskhealth/hang.go", "m.runningReads.Len() > 0", "false"},
		}},
		{"a queue of reads counts as a hang", detectByTest("platform/diskhealth", "TestLongQueueOfReadsIsNoHang"), []edit{
			{"platform/diskhealth/hang.go", "read.Next() != nil", "false"},
		}},
		{"a pause counts as a hang", detectByTest("platform/diskhealth", "TestPausedProcessIsNoHang"), []edit{
			{"platform/diskhealth/runclock.go", "min(now, c.tickedAt.Add(maxTickGap))", "now"},
		}},
	})
}

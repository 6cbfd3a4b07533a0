package mutation

func init() {
	registerMutations("shareddisk", []mutation{
		{"a hang ends the lease although all disks are slow", detectByTest("testing/sim", "TestSlowSyncsOfAllMembersEndNoLease"), []edit{
			{"rules/lease/disk.go", "r.HangDuration <= tolerance", "false"},
		}},
		{"any hang keeps the lease", detectByTest("testing/sim", "TestHungDiskIsEvictedAmongSlowOnes"), []edit{
			{"rules/lease/disk.go", " && r.HangDuration <= tolerance", ""},
		}},
		{"heartbeats wait for the first save of the table", detectByTest("testing/sim", "TestNewcomerSendsHeartbeatsWhileItSavesItsFirstTable"), []edit{
			{"protocol/membership/directory.go", "saved.Wait(round.SentAt.Add(getHeartbeatInterval(d.network)).Sub(d.runtime.Now()))", "saved.Wait(1 << 50)"},
		}},
		{"pruning goes on during a saturation", detectByTest("testing/sim", "TestPrunerSendsNothingDuringASaturation"), []edit{
			{"protocol/prune/scheduler.go", "if s.service.Client.IsSaturated() {", "if false {"},
		}},
	})
}

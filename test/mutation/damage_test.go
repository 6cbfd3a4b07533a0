package mutation

func init() {
	registerMutations("damage", []mutation{
		{"a damaged copy needs a stored replacement", detectByTest("sim", "TestFullNodePrunesADamagedCopy"), []edit{
			{"prune/scheduler.go", "maxDamagedCount = maxDamagedPerAudit", ""},
		}},
		{"a corrupt copy blocks a leave", detectByTest("sim", "TestCorruptLastCopyDoesNotBlockALeave"), []edit{
			{"replication/replacement.go", "state.corruptSince = now", ""},
		}},
		{"a leave waits for the file of a corrupt copy", detectByTest("sim", "TestFileOfACorruptCopyDoesNotBlockALeave"), []edit{
			{"node/leave.go", "keptCount > 0 ||", ""},
		}},
		{"an unreadable copy counts as corrupt", detectByTest("sim", "TestUnreadableLastCopyBlocksALeave"), []edit{
			{"store/corruption.go", "errors.Is(err, errChecksum)", "errors.Is(err, ErrDamaged)"},
		}},
		{"a replacement is downloaded without space", detectByTest("sim", "TestNodeDownloadsNoReplacementThatItCannotStore"), []edit{
			{"replication/replacement.go", "s.hasSpaceFor(entry.Size)", "entry.Size > 0"},
		}},
	})
}

package mutation

func init() {
	registerMutations("damage", []mutation{
		{"a damaged copy needs a stored replacement", detectByTest("sim", "TestFullNodePrunesADamagedCopy"), []edit{
			{"prune/scheduler.go", "Key; !state.needsInventory {", "Key; true {"},
		}},
		{"irreparable copies starve the next damaged one", detectByTest("prune", "TestIrreparableCopiesStarveNoOther"), []edit{
			{"prune/scheduler.go", "entries = limitDamaged(entries)", "_ = entries"},
			{"prune/scheduler.go", "keys, _ := record.TakeBatch(entries,", "entries = limitDamaged(entries)\nkeys, _ := record.TakeBatch(entries,"},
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

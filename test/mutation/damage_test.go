package mutation

func init() {
	registerMutations("damage", []mutation{
		{"a damaged copy needs a stored replacement", detectByTest("testing/sim", "TestFullNodePrunesADamagedCopy"), []edit{
			{"protocol/prune/scheduler.go", "Key; !state.needsInventory {", "Key; true {"},
		}},
		{"irreparable copies starve the next damaged one", detectByTest("protocol/prune", "TestIrreparableCopiesStarveNoOther"), []edit{
			{"protocol/prune/scheduler.go", "entries = limitDamaged(entries)", "_ = entries"},
			{"protocol/prune/scheduler.go", "keys, _ := record.TakeBatch(entries,", "entries = limitDamaged(entries)\nkeys, _ := record.TakeBatch(entries,"},
		}},
		{"a corrupt copy blocks a leave", detectByTest("testing/sim", "TestCorruptLastCopyDoesNotBlockALeave"), []edit{
			{"protocol/replication/scrub/replacement.go", "state.corruptSince = now", ""},
		}},
		{"a leave waits for the file of a corrupt copy", detectByTest("testing/sim", "TestFileOfACorruptCopyDoesNotBlockALeave"), []edit{
			{"server/node/leave.go", "keptCount > 0 ||", ""},
		}},
		{"an unreadable copy counts as corrupt", detectByTest("testing/sim", "TestUnreadableLastCopyBlocksALeave"), []edit{
			{"storage/store/corruption.go", "errors.Is(err, segment.ErrChecksum)", "errors.Is(err, ErrDamaged)"},
		}},
		{"a replacement is downloaded without space", detectByTest("testing/sim", "TestNodeDownloadsNoReplacementThatItCannotStore"), []edit{
			{"protocol/replication/scrub/replacement.go", "s.Intake.HasSpaceFor(entry.Size)", "entry.Size > 0"},
		}},
	})
}

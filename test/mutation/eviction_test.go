package mutation

func init() {
	registerMutations("eviction", []mutation{
		{"three reporters outweigh the panel", detectByTest("rules/lease", "TestDisputeTally"), []edit{
			{"rules/lease/dispute.go", " && t.AgreeingCount >= quorum.TwoThirds(t.AgreeingCount+t.ObjectingCount+t.SilentCount)", ""},
		}},
		{"three reporters outweigh the panel and its veto", detectByTest("protocol/membership", "TestThreeMembersCannotForgeAnEviction"), []edit{
			{"rules/lease/dispute.go", "t.hasEvictionQuorum() && !t.isVetoed() ||", "t.hasEvictionQuorum() ||"},
			{"rules/lease/dispute.go", " && t.AgreeingCount >= quorum.TwoThirds(t.AgreeingCount+t.ObjectingCount+t.SilentCount)", ""},
		}},
		{"returners outvote their evictions", detectByTest("protocol/membership", "TestReturnersDoNotOutvoteTheirEvictions"), []edit{
			{"rules/lease/dispute.go", " || t.AgreeingCount >= quorum.OverOneThird(quorum.PanelSize)", ""},
		}},
		{"cut-off member counts no signers", detectByTest("protocol/membership", "TestHalfOfAPanelCannotDeceiveACutOffMember"), []edit{
			{"rules/lease/dispute.go", "t.AgreeingCount+t.ObjectingCount+t.SilentCount", "t.AgreeingCount+t.ObjectingCount"},
		}},
		{"signers are not on the panel that they sign for", detectByTest("protocol/membership", "TestHalfOfAPanelCannotDeceiveACutOffMember"), []edit{
			{"rules/lease/dispute.go", "2 * t.NonSignerCount", "0"},
		}},
		{"a majority needs no signers", detectByTest("protocol/membership", "TestMajorityOfAPanelCannotForgeAnEviction"), []edit{
			{"rules/lease/dispute.go", "return t.hasEvictionQuorum() && ", "return t.HasMajority() && "},
		}},
		{"the asker is not on the panel that signs", detectByTest("protocol/membership", "TestMajorityOfAPanelCannotForgeAnEviction"), []edit{
			{"protocol/membership/signers.go", "append(localState.ListPanel(r.position), localState.Self)", "localState.ListPanel(r.position)"},
		}},
		{"supported members have no veto", detectByTest("protocol/membership", "TestSupportedMembersVetoAnEvictionByDepartedKeys"), []edit{
			{"rules/lease/dispute.go", "isSupported && !t.isVetoed()", "isSupported"},
		}},
		{"two thirds of a panel override the veto", detectByTest("protocol/membership", "TestSupportedMembersVetoAnEvictionByDepartedKeys"), []edit{
			{"rules/lease/dispute.go", " && !t.isVetoed() || ", " || "},
		}},
		{"evictions follow each other faster than leases end", detectByTest("protocol/membership", "TestCascadeOfEvictionsDoesNotOvertakeTheLeases"), []edit{
			{"rules/lease/rules.go", "+t.RecentlyEvictedCount", ""},
		}},
		{"only a majority of the own panel shows the larger side", detectByTest("protocol/membership", "TestSignersWithHalfOfTheirPanelsEvictInTime"), []edit{
			{"rules/lease/holder.go", " || reach.IsMajority()", ""},
		}},
		{"half of the network is the larger side", detectByTest("rules/lease", "TestReachSample"), []edit{
			{"rules/lease/reach.go", "7*s.memberCount", "6*s.memberCount"},
		}},
		{"missed removals are not copied", detectByTest("testing/sim", "TestLostMemberIsEvictedWithoutItsGrantors"), []edit{
			{"protocol/membership/removalcopy.go", "isValid && !found", "isValid && !found && false"},
		}},
		{"a copied count omits the missed evictions", detectByTest("protocol/membership", "TestCopiedCountsKeepTheMissedEvictions"), []edit{
			{"protocol/membership/removalcopy.go", "EvictedCount: missed.EvictedCount, ", ""},
		}},
		{"counts are copied between different tables", detectByTest("protocol/membership", "TestCopiedCountsKeepTheMissedEvictions"), []edit{
			{"protocol/membership/removalcopy.go", " || c.computeRemovalDigest() != request.RemovalDigest", ""},
		}},
		{"a copied count omits the unaware members", detectByTest("rules/lease", "TestCopiedCountsExcludeALease"), []edit{
			{"rules/lease/missed.go", " + MaxUnawareCount", ""},
		}},
		{"evictions with disjoint panels leave a short ring", detectByTest("protocol/membership", "TestEvictionsWithDisjointPanelsKeepARingFull"), []edit{
			{"protocol/membership/eviction.go", "c.confirmFullRings(view, subject)", "true"},
		}},
		{"a step back counts silent members", detectByTest("protocol/membership", "TestStepBackBesideSilentMembersKeepsARingFull"), []edit{
			{"protocol/membership/exit.go", "subject.Position() != n.position && ", ""},
		}},
		{"stolen key signs a disputed eviction", detectByTest("protocol/membership", "TestStolenKeySignsNoDisputedEviction"), []edit{
			{"protocol/membership/signers.go", " && !r.directory.IsKeyStolen(key)", ""},
		}},
		{"six members outweigh the panel without signatures", detectByTest("protocol/membership", "TestHalfOfAPanelCannotDeceiveACutOffMember"), []edit{
			{"rules/lease/dispute.go", "t.SignerCount >= t.countRequiredSigners()", "true"},
		}},
		{"one signer counts twice", detectByTest("protocol/membership", "TestHalfOfAPanelCannotDeceiveACutOffMember"), []edit{
			{"protocol/membership/signers.go", " && !isCounted[key]", ""},
		}},
		{"signer needs no valid certificate", detectByTest("protocol/membership", "TestHalfOfAPanelCannotDeceiveACutOffMember"), []edit{
			{"protocol/membership/signers.go", "member.Certificate.Verify(r.network.Authority) == nil", "true"},
		}},
		{"returners fetch no signers", detectByTest("protocol/membership", "TestReturnersDoNotOutvoteTheirEvictions"), []edit{
			{"protocol/membership/signers.go", "r.fetchSignerKeys(reporter, signers, keys)", "_ = reporter"},
		}},
		{"superseded eviction needs no catch-up", detectByTest("protocol/membership", "TestReturnersWithLeasesCatchUp"), []edit{
			{"protocol/membership/dispute.go", "tallies[0].IsCredible()", "tallies == nil"},
		}},
		{"contested eviction is never superseded", detectByTest("protocol/membership", "TestThreeMembersCannotForgeAnEviction"), []edit{
			{"protocol/membership/evictionvote.go", "v.disputes.supersedeEviction(request.Incarnation)", ""},
		}},
		{"any votes against a departed member", detectByTest("protocol/membership", "TestForgedVotesDoNotEnterTheRecordOfADepartedMember"), []edit{
			{"protocol/membership/dispute.go", "signers, voteCount := localState", "if known != nil && !known.IsPresent() {\nreturn nil\n}\nsigners, voteCount := localState"},
		}},
		{"polls reserve nothing", detectByTest("protocol/membership", "TestConcurrentEvictionsDoNotSplitTheSigners"), []edit{
			{"protocol/membership/evictionvote.go", "now.Add(reservationTimeout)", "now"},
		}},
		{"failed polls keep their reservations", detectByTest("protocol/membership", "TestCanceledPollReleasesItsReservation"), []edit{
			{"protocol/membership/evictionvote.go", "v.reservations.Cancel(collectorKey, request.Position)", ""},
		}},
	})
}

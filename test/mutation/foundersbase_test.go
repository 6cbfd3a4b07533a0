package mutation

func init() {
	const signed, founders = "core/identity/foundersbase.go", "core/memberbase/founders.go"
	const file, transfer = "server/founderfile/founderfile.go", "server/founderfile/transfer.go"
	const registrar, networkFile, join = "server/registrar/service.go", "server/registrar/networkfile.go", "cli/volunteer/join.go"
	byEdit := detectByTest("core/identity", "TestParseNetworkRejectsAnEditedFoundersBase")
	byListing := detectByTest("core/memberbase", "TestLargeNetworkListsNotariesAndContacts")
	byLiars := detectByTest("server/founderfile", "TestFetchOutlastsLyingMembers")
	byAccess := detectByTest("server/founderfile", "TestOnlyAdmittedKeysGetPages")
	byPages := detectByTest("server/registrar", "TestFoundersBeyondOneMessageAreSentInPages")
	byRevocations := detectByTest("server/registrar", "TestRevokedFoundersAreOmittedOnlyForTheirSize")
	byJoin := detectByTest("cli/volunteer", "TestFoundersArriveInVerifiedPages")
	registerMutations("founders' base", []mutation{
		{"its signature is not checked", byEdit, []edit{{"core/identity/network.go", "return n.verifyFoundersBase()", "return nil"}}},
		{"its hash is not signed", byEdit, []edit{{signed, "base.SHA256[:], ", ""}}},
		{"its size is not signed", byEdit, []edit{{signed, "nil, base.SizeBytes", "nil, 0"}}},
		{"the notaries are not signed", byEdit, []edit{{signed, "codec.Encode(&n.Founders)", "codec.Encode(new(0))"}}},
		{"any version may have or lack it", byEdit, []edit{{"core/identity/network.go", "return n.checkFoundersBaseVersion()", "return nil"}}},
		{"a statement lowers the version", byEdit, []edit{{"core/identity/network.go", "max(n.Version, CurrentNetworkVersion)", "CurrentNetworkVersion"}}},
		{"the notaries are not listed first", byListing, []edit{{founders, "slices.Clone(notaries)", "slices.Clone(others[:len(notaries)])"}}},
		{"another base passes for it", byListing, []edit{{founders, " || base.hash != Hash(named.SHA256)", ""}}},
		{"a key's prefix identifies a founder", byListing, []edit{{"core/memberbase/base.go", "b.GetPublicKey(slot) != publicKey || ", ""}}},
		{"a node starts without it", detectByTest("protocol/membership", "TestListedFoundersAloneAreNoTable"), []edit{
			{"protocol/membership/service.go", "memberbase.CheckFounders(config.Network,", "memberbase.CheckFounders(&identity.Network{},"},
		}},
		{"a published copy is not verified", detectByTest("server/founderfile", "TestFileBesideTheNetworkFileIsVerified"), []edit{
			{file, "Open(content, memberbase.Hash(named.SHA256), nil)", "Open(content, memberbase.ComputeHash(content), nil)"},
		}},
		{"another network's table passes for a damaged one", detectByTest("protocol/membership", "TestTableOfAnotherNetworkIsRefusedWithoutItsBase"), []edit{
			{"protocol/membership/statestore/store.go", " && table.CheckAuthority(s.bases.network.Authority) == nil", ""},
		}},
		{"another network's base is replaced", detectByTest("server/founderfile", "TestFileOfAnotherNetworksDirectoryIsKept"), []edit{
			{"server/founderfile/savedtable.go", "table.CheckAuthority(config.Network.Authority)", "error(nil)"},
		}},
		{"the saved members are not asked", detectByTest("server/founderfile", "TestSavedMembersSupplyTheFileAfterTheFoundersHaveLeft"), []edit{
			{file, "config.Contacts, savedMembers)", "config.Contacts, savedMembers[:0])"},
		}},
		{"a symbolic link to it is refused", detectByTest("server/founderfile", "TestSymbolicLinkIsFollowed"), []edit{{file, "statefile.IsFatalLoadError(loadErr)", "false"}}},
		{"a download is not verified", byLiars, []edit{{transfer, "memberbase.Hash(named.SHA256)", "memberbase.ComputeHash(content)"}}},
		{"short pages prolong a download", byLiars, []edit{{transfer, "len(page) != expectedSize", "len(page) > expectedSize"}}},
		{"another key's certificate gets it", byAccess, []edit{{transfer, "request.Certificate.PublicKey != sender || ", ""}}},
		{"a revoked key gets it", byAccess, []edit{{transfer, "s.IsKeyRevoked(sender) || ", ""}}},
		{"an unsigned certificate gets it", byAccess, []edit{{transfer, " || request.Certificate.Verify(s.Authority) != nil", ""}}},
		{"an earlier release gets one page of founders", byPages, []edit{{registrar, "if request.AcceptsPages { //", "if true { //"}}},
		{"revoked founders stop invitations", byRevocations, []edit{{networkFile, "encodeFile(isOfNotary)", "encodeFile(isOfFounderOrNotary)"}}},
		{"an invited node lacks revoked founders", byRevocations, []edit{{networkFile, " || findFounder(revocation.Certificate.PublicKey) != nil", ""}}},
		{"pages of founders are not verified", byJoin, []edit{{join, "network.Verify(), ", ""}}},
		{"a short page omits founders", byJoin, []edit{{join, "len(page.Founders) != int(expectedCount)", "false"}}},
	})
}

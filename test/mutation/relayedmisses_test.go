package mutation

func init() {
	const relayFile, wireFile = "protocol/coordinator/relayedmisses.go", "peer/wire/misses.go"
	registerMutations("relayed misses", []mutation{
		{"no signature check", detectByTest("testing/sim", "TestRelayCannotForgeMisses/own signature"), []edit{
			{relayFile, "replica.IsMiss(miss.Status) && member.Certificate", "replica.IsMiss(miss.Status) || member.Certificate"},
		}},
		{"constant nonce", detectByTest("testing/sim", "TestRelayCannotForgeMisses/earlier nonce"), []edit{
			{relayFile, "s.Runtime.FillRandom(request.Query.Nonce[:])", ""},
		}},
		{"unsigned nonce", detectByTest("testing/sim", "TestRelayCannotForgeMisses/earlier nonce"), []edit{{wireFile, "q.Nonce[:], ", ""}}},
		{"unsigned key", detectByTest("testing/sim", "TestRelayCannotForgeMisses/other key"), []edit{{wireFile, "q.Key[:], ", ""}}},
		{"unsigned group", detectByTest("testing/sim", "TestRelayCannotForgeMisses/other group"), []edit{{wireFile, "q.Group[:], ", ""}}},
		{"unsigned status", detectByTest("testing/sim", "TestRelayCannotForgeMisses/changed status"), []edit{{wireFile, ", []byte{byte(status)}", ""}}},
		{"no request to a member that the relay omits", detectByTest("testing/sim", "TestNotFoundTakesOneDirectReadWithRelay/silent targets"), []edit{
			{relayFile, "return slices.Contains(r.relayedMembers, member)", "return r.hasAskedRelay && !r.group.Contains(member.Position())"},
		}},
		{"any status is signed", detectByTest("testing/sim", "TestMemberSignsOnlyItsOwnMiss"), []edit{
			{"protocol/replica/read.go", "!IsMiss(status) || len(reply.Body) > 0", "len(reply.Body) > 0"},
		}},
		{"signed miss hides a distant holder", detectByTest("testing/sim", "TestMissWithDistantHolderIsNotSigned"), []edit{
			{"protocol/replica/read.go", "!IsMiss(status) || len(reply.Body) > 0", "!IsMiss(status)"},
		}},
	})
}

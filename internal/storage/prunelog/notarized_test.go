package prunelog

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/proof"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/storage/networklog"
)

const (
	draftDeletionCount = 9 * draftKeyCount
	// recentMinutes is recentAge in the unit of a testNotary.
	recentMinutes = recentAge / time.Minute
)

var (
	// The first three of testFounders are notaries. All are far from the test keys.
	testFounders = []testNode{newTestNode(0x98), newTestNode(0x99), newTestNode(0x9a), newTestNode(0x9b)}
	// testNearer is nearer to every test key than one of testGroup, and testEdge only to those above 0x24.
	testNearer, testEdge = newTestNode(0x1e), newTestNode(0x38)
)

// testNotary writes one network log. Its times are in minutes, and the tolerance is 10.
type testNotary struct {
	fixture *auditFixture
	encoder *networklog.Encoder
	content []byte
	latest  proof.NotaryCheckpoint
}

// auditFixture is what an auditor fetches from a network in which only testPruner has deleted records.
type auditFixture struct {
	network  identity.Network
	draft    *draft
	notaries []*testNotary
	// alterSigned, if it is not nil, edits the prune log last.
	alterSigned func(signedLog)
	// runningNotaries, if it is not nil, is the content of RunningNotariesFile.
	runningNotaries []byte
	// unfetched, unless it is empty, is the content of UnfetchedFile.
	unfetched string
	// fetchedAt, unless it is zero, is the time in FetchTimeFile.
	fetchedAt time.Time
}

func newAuditFixture(network *identity.Network) *auditFixture {
	f := &auditFixture{network: *network, draft: newDraft()}
	for _, founder := range testFounders {
		f.network.Founders = append(f.network.Founders, identity.NewFounder(testAuthority, f.addRings(founder.certificate), nil))
	}
	for fileIndex := range f.draft.files {
		first := &f.draft.files[fileIndex][0]
		first.alter = func(item *entry) {
			parties := first.intent.listParties(testPruner.certificate)
			for index := range parties {
				parties[index] = f.addRings(parties[index])
			}
			item.body = appendAssignments(item.body, parties, map[identity.Signature]bool{})
		}
	}
	return f
}

// addRings gives certificate the same groups of test keys on two rings as on one.
func (f *auditFixture) addRings(certificate identity.Certificate) identity.Certificate {
	switch firstByte := uint32(certificate.Position[0]); {
	case f.network.GetRingCount() == 1:
		return certificate
	case firstByte < 0x40:
		return assignRings(certificate, firstByte<<25, 0)
	default:
		return assignRings(certificate, 0, firstByte<<22)
	}
}

// startNotary starts a log of node in which testGroup, testPruner and others are active.
func (f *auditFixture) startNotary(node testNode, delegation identity.Delegation, others ...testNode) *testNotary {
	n := &testNotary{fixture: f, encoder: networklog.NewEncoder(f.network.Authority, node.key, delegation, testTime.UnixNano())}
	f.notaries = append(f.notaries, n)
	return n.recordState(0, networklog.StateActive, slices.Concat(testGroup, others, []testNode{testPruner})...)
}

func (f *auditFixture) startFounder(index int, others ...testNode) *testNotary {
	return f.startNotary(testFounders[index], identity.Delegation{}, others...)
}

func (n *testNotary) signCheckpoint(minutes time.Duration) *testNotary {
	update := n.encoder.SignCheckpoint(minutes * time.Minute)
	n.content, n.latest = append(n.content, update.Content...), update.Checkpoint
	return n
}

func (n *testNotary) recordState(minutes time.Duration, state networklog.State, nodes ...testNode) *testNotary {
	for _, node := range nodes {
		n.encoder.AddMember(n.fixture.addRings(node.certificate), state)
	}
	return n.signCheckpoint(minutes)
}

func (n *testNotary) recordHead(minutes time.Duration) *testNotary {
	file := must(parseFile("", bytes.Join(n.fixture.draft.sign()[2], nil)))
	n.encoder.AddHead(n.fixture.addRings(testPruner.certificate), newHead(file.countDeletions(), file.getLastEntry().computeHash()))
	return n.signCheckpoint(minutes)
}

// recordTakeover has node take over the keys from the first byte firstByte on.
func (n *testNotary) recordTakeover(minutes time.Duration, node testNode, firstByte byte) *testNotary {
	reach := record.RangeSet{{First: record.Key{firstByte}, Last: record.FullRange.Last}}
	n.encoder.AddTakeover(n.fixture.addRings(node.certificate), nil, reach)
	return n.signCheckpoint(minutes)
}

// witnessFounder records the latest checkpoint of other, a log of the founder with index.
func (n *testNotary) witnessFounder(minutes time.Duration, index int, other *testNotary) *testNotary {
	n.encoder.AddWitnessed(n.fixture.addRings(testFounders[index].certificate), other.latest)
	return n.signCheckpoint(minutes)
}

// signProofs makes the first proverCount proofs of every intent cite the latest checkpoint of each notary.
func (n *testNotary) signProofs(proverCount int) *testNotary {
	var checkpoints []proof.NotaryCheckpoint
	for _, notary := range n.fixture.notaries {
		checkpoints = append(checkpoints, notary.latest)
	}
	slices.SortFunc(checkpoints, proof.CompareCheckpoints)
	for _, item := range slices.Concat(n.fixture.draft.files[:]...) {
		for index := 0; item.intent != nil && index < proverCount; index++ {
			item.intent.Proofs[index] = signProof(item.intent, testPruner, testGroup[index], newFullBitmap(draftKeyCount), checkpoints...)
		}
	}
	return n
}

// recordDeletions has the deletions follow a checkpoint at minutes, records their head, and continues for the tolerance.
func (n *testNotary) recordDeletions(minutes time.Duration) *testNotary {
	return n.signCheckpoint(minutes).signProofs(6).recordHead(minutes + 5).signCheckpoint(minutes + 15)
}

// auditVerdict is the expected result of a case. A reason makes the logs invalid.
type auditVerdict struct {
	Reason        string `json:"reason,omitempty"`
	VerifiedCount int64  `json:"verified_group_count"`
	LostCount     int64  `json:"lost_deletion_count"`
}

type auditCase struct {
	name     string
	expected auditVerdict
	build    func(*auditFixture)
}

var (
	verifiedVerdict   = auditVerdict{VerifiedCount: draftDeletionCount}
	unverifiedVerdict = auditVerdict{}
)

func listGroupCases() []auditCase {
	const absent, joining, active, leaving = networklog.StateAbsent, networklog.StateJoining, networklog.StateActive, networklog.StateLeaving
	contradicted := auditVerdict{Reason: "leaves out the nearer members [" + testNearer.certificate.Position.String() + "]"}
	return []auditCase{
		{"close group", verifiedVerdict, func(f *auditFixture) { f.startFounder(0, testOutsider).recordDeletions(100) }},
		{"no network log", unverifiedVerdict, func(*auditFixture) {}},
		{"no checkpoint", unverifiedVerdict, func(f *auditFixture) { f.startFounder(0).recordHead(5) }},
		{"no head", unverifiedVerdict, func(f *auditFixture) { f.startFounder(0).signProofs(6).signCheckpoint(10) }},
		{"one prover has no checkpoint", unverifiedVerdict, func(f *auditFixture) { f.startFounder(0).signProofs(5).recordHead(5) }},
		{"five backdated proofs and a fresh one", unverifiedVerdict, func(f *auditFixture) {
			f.startFounder(0).signProofs(6).signCheckpoint(10).signCheckpoint(1000).signProofs(1).recordHead(1005)
		}},
		{"proofs with different fresh checkpoints", verifiedVerdict, func(f *auditFixture) {
			f.startFounder(0).signProofs(6).signCheckpoint(10).signProofs(1).recordHead(15)
		}},
		{"old checkpoint of an idle network", verifiedVerdict, func(f *auditFixture) { f.startFounder(0).signProofs(6).recordHead(1000) }},
		{"checkpoint that is almost stale", verifiedVerdict, func(f *auditFixture) { f.startFounder(0).signProofs(6).signCheckpoint(10).recordHead(40) }},
		{"stale checkpoint", unverifiedVerdict, func(f *auditFixture) { f.startFounder(0).signProofs(6).signCheckpoint(10).recordHead(41) }},
		{"backdated proofs of an outdated group", unverifiedVerdict, func(f *auditFixture) {
			f.startFounder(0).signCheckpoint(10).signProofs(6).recordState(20, active, testNearer).recordHead(100).signCheckpoint(110)
		}},
		{"outdated group that cites the last change", unverifiedVerdict, func(f *auditFixture) {
			f.startFounder(0).recordState(20, active, testNearer).signProofs(6).recordHead(100).signCheckpoint(110)
		}},
		{"distant provers", contradicted, func(f *auditFixture) { f.startFounder(0, testNearer).recordDeletions(10) }},
		{"group of only some keys", auditVerdict{Reason: testEdge.certificate.Position.String()}, func(f *auditFixture) {
			f.startFounder(0, testEdge).recordDeletions(10)
		}},
		{"outdated group", contradicted, func(f *auditFixture) { f.startFounder(0).recordState(90, active, testNearer).recordDeletions(100) }},
		{"activation that is still spreading", verifiedVerdict, func(f *auditFixture) {
			f.startFounder(0).recordState(91, active, testNearer).recordDeletions(100)
		}},
		{"activation just before the log", unverifiedVerdict, func(f *auditFixture) { f.startFounder(0, testNearer).recordDeletions(9) }},
		{"nearer member is joining", verifiedVerdict, func(f *auditFixture) { f.startFounder(0).recordState(1, joining, testNearer).recordDeletions(100) }},
		{"nearer member is leaving", verifiedVerdict, func(f *auditFixture) {
			f.startFounder(0, testNearer).recordState(1, leaving, testNearer).recordDeletions(100)
		}},
		{"group member is joining", verifiedVerdict, func(f *auditFixture) { f.startFounder(0).recordState(1, joining, testGroup[0]).recordDeletions(100) }},
		{"group member has departed", unverifiedVerdict, func(f *auditFixture) { f.startFounder(0).recordState(90, absent, testGroup[0]).recordDeletions(100) }},
		{"departure that is still spreading", verifiedVerdict, func(f *auditFixture) {
			f.startFounder(0).recordState(91, absent, testGroup[0]).recordDeletions(100)
		}},
		{"departure that reaches the notary after the head", verifiedVerdict, func(f *auditFixture) {
			f.startFounder(0, testNearer).signCheckpoint(100).signProofs(6).recordHead(105).recordState(115, absent, testNearer)
		}},
		{"departure that reaches the notary much later", unverifiedVerdict, func(f *auditFixture) {
			f.startFounder(0, testNearer).recordDeletions(100).recordState(500, absent, testNearer)
		}},
		{"departure and return that the notary has missed", verifiedVerdict, func(f *auditFixture) {
			f.startFounder(0, testNearer).signCheckpoint(100).signProofs(6).recordHead(105).recordState(115, active, testNearer)
		}},
		{"notary behind a partition", unverifiedVerdict, func(f *auditFixture) {
			f.startFounder(0, testNearer).signCheckpoint(100).signProofs(6).signCheckpoint(500)
		}},
		{"notary stops after the head", unverifiedVerdict, func(f *auditFixture) {
			f.startFounder(0, testNearer).signCheckpoint(100).signProofs(6).recordHead(105).signCheckpoint(114)
		}},
		{"one distant prover has no checkpoint", unverifiedVerdict, func(f *auditFixture) {
			f.startFounder(0, testNearer).signCheckpoint(100).signProofs(5).recordHead(105).signCheckpoint(115)
		}},
		{"one prover has a checkpoint from before the activation", unverifiedVerdict, func(f *auditFixture) {
			f.startFounder(0).signCheckpoint(80).signProofs(6).recordState(85, active, testNearer).signCheckpoint(100).signProofs(5).recordHead(105).signCheckpoint(115)
		}},
		{"notaries disagree", unverifiedVerdict, func(f *auditFixture) {
			other := f.startFounder(1).signCheckpoint(100)
			f.startFounder(0, testNearer).recordDeletions(100)
			other.recordHead(105)
		}},
		{"one of two notaries has stopped", verifiedVerdict, func(f *auditFixture) {
			f.startFounder(1, testNearer).signCheckpoint(10)
			f.startFounder(2).recordDeletions(100)
		}},
	}
}

// listJoinCases has the cases in which testNearer is joining from minute 1.
func listJoinCases() []auditCase {
	const joining, active, leaving = networklog.StateJoining, networklog.StateActive, networklog.StateLeaving
	contradicted := auditVerdict{Reason: "leaves out the nearer members [" + testNearer.certificate.Position.String() + "]"}
	join := func(continueLog func(*testNotary)) func(*auditFixture) {
		return func(f *auditFixture) { continueLog(f.startFounder(0).recordState(1, joining, testNearer)) }
	}
	return []auditCase{
		{"group omits a takeover", contradicted, join(func(n *testNotary) { n.recordTakeover(90, testNearer, 0).recordDeletions(100) })},
		{"group omits a takeover of some keys", contradicted, join(func(n *testNotary) {
			n.recordTakeover(80, testNearer, 0x80).recordTakeover(90, testNearer, 0x20).recordDeletions(100)
		})},
		{"takeover of other keys", verifiedVerdict, join(func(n *testNotary) { n.recordTakeover(90, testNearer, 0x40).recordDeletions(100) })},
		{"takeover that is still spreading", verifiedVerdict, join(func(n *testNotary) { n.recordTakeover(91, testNearer, 0).recordDeletions(100) })},
		{"activation after a takeover", contradicted, join(func(n *testNotary) {
			n.recordTakeover(90, testNearer, 0).recordState(95, active, testNearer).recordDeletions(100)
		})},
		{"missed changes before an activation", verifiedVerdict, join(func(n *testNotary) {
			n.recordTakeover(90, testNearer, 0).recordState(94, joining, testNearer).recordState(95, active, testNearer).recordDeletions(100)
		})},
		{"leave after a takeover", verifiedVerdict, join(func(n *testNotary) {
			n.recordTakeover(90, testNearer, 0).recordState(95, leaving, testNearer).recordDeletions(100)
		})},
		{"takeover of an earlier join", verifiedVerdict, join(func(n *testNotary) {
			n.recordTakeover(10, testNearer, 0).recordState(20, joining, testNearer).recordDeletions(100)
		})},
		{"takeover by an active member", auditVerdict{Reason: "takeover"}, join(func(n *testNotary) { n.recordTakeover(10, testGroup[0], 0) })},
	}
}

// listExpiryCases has the cases in which the pruner's first file is missing.
func listExpiryCases() []auditCase {
	withheld := auditVerdict{Reason: "node " + testPruner.certificate.Position.String() + " has removed, shortened or forked its log"}
	rest := auditVerdict{VerifiedCount: 6 * draftKeyCount}
	lost := auditVerdict{VerifiedCount: rest.VerifiedCount, LostCount: 3 * draftKeyCount}
	expire := func(continueLog func(*testNotary)) func(*auditFixture) {
		return func(f *auditFixture) {
			continueLog(f.startFounder(0).recordDeletions(100))
			f.alterSigned = func(log signedLog) { log[0] = nil }
		}
	}
	addHead := func(n *testNotary) *testNotary {
		n.encoder.AddHead(testPruner.certificate, proof.LogHead{DeletionCount: 3 * draftKeyCount})
		return n.signCheckpoint(200)
	}
	return []auditCase{
		{"recent file", withheld, expire(func(n *testNotary) { n.signCheckpoint(recentMinutes) })},
		{"expired file", rest, expire(func(n *testNotary) { n.signCheckpoint(recentMinutes + 1) })},
		{"backdated file with a recent head", withheld, expire(func(n *testNotary) { addHead(n).signCheckpoint(recentMinutes + 200) })},
		{"expired file with a head", rest, expire(func(n *testNotary) { addHead(n).signCheckpoint(recentMinutes + 201) })},
		{"recent file of a lost node", lost, expire(func(n *testNotary) { addHead(n).recordState(300, networklog.StateAbsent, testPruner) })},
		{"recent start of a lost node", lost, expire(func(n *testNotary) { n.recordState(recentMinutes, networklog.StateAbsent, testPruner) })},
		{"recent head of a lost node", lost, expire(func(n *testNotary) { addHead(n).recordState(recentMinutes+200, networklog.StateAbsent, testPruner) })},
		{"expired file of a lost node", rest, expire(func(n *testNotary) { addHead(n).recordState(recentMinutes+201, networklog.StateAbsent, testPruner) })},
		{"expired file with a head after the fetch", rest, expire(func(n *testNotary) {
			addHead(n).signCheckpoint(recentMinutes + 201).fixture.fetchedAt = testTime
		})},
	}
}

// listWitnessCases has the cases in which founder 1 has witnessed the log of founder 0 at minute 200.
func listWitnessCases() []auditCase {
	withheld := auditVerdict{Reason: "notary " + testFounders[0].certificate.Position.String() + " has withheld a network log"}
	witness := func(end time.Duration, alter func(f *auditFixture, first, second *testNotary)) func(*auditFixture) {
		return func(f *auditFixture) {
			first := f.startFounder(0).recordDeletions(100)
			second := f.startFounder(1, testFounders[0]).witnessFounder(200, 0, first).signCheckpoint(end)
			alter(f, first, second)
		}
	}
	withhold := func(f *auditFixture, _, _ *testNotary) {
		f.notaries, f.alterSigned = f.notaries[1:], func(log signedLog) { clear(log) }
	}
	return []auditCase{
		{"witnessed network log", verifiedVerdict, witness(210, func(*auditFixture, *testNotary, *testNotary) {})},
		{"withheld network log", withheld, witness(210, withhold)},
		{"network log that was not fetched", auditVerdict{Reason: "was not fetched"}, func(f *auditFixture) {
			witness(210, withhold)(f)
			f.unfetched = testFounders[0].certificate.Position.String()
		}},
		{"withheld network log that is almost expired", withheld, witness(recentMinutes+200, withhold)},
		{"expired network log", unverifiedVerdict, witness(recentMinutes+201, withhold)},
		{"network log that began during the fetch", unverifiedVerdict, witness(209, withhold)},
		{"shortened network log", withheld, witness(210, func(_ *auditFixture, first, _ *testNotary) {
			first.content = first.content[:len(first.content)-1]
		})},
		{"network log of a lost notary", unverifiedVerdict, witness(210, func(f *auditFixture, first, second *testNotary) {
			withhold(f, first, second.recordState(220, networklog.StateAbsent, testFounders[0]))
		})},
		{"network log of a revoked notary", unverifiedVerdict, witness(210, func(f *auditFixture, first, second *testNotary) {
			withhold(f, first, second)
			f.network.Revocations = []identity.Member{identity.NewRevocation(testAuthority, f.network.Founders[0].Certificate, identity.RevocationStolen)}
		})},
		{"witness saw another version of a network log", auditVerdict{Reason: "has forked its log"}, witness(201, func(f *auditFixture, _, _ *testNotary) {
			f.notaries = f.notaries[1:]
			f.startFounder(0, testOutsider).recordDeletions(100)
		})},
		{"forged witnessed checkpoint", auditVerdict{Reason: "witnessed"}, witness(210, func(_ *auditFixture, first, second *testNotary) {
			first.latest.EntryCount++
			second.witnessFounder(220, 0, first)
		})},
	}
}

func listHeadCases() []auditCase {
	withheld := auditVerdict{Reason: "node " + testPruner.certificate.Position.String() + " has removed, shortened or forked its log"}
	alter := func(state networklog.State, alterSigned func(signedLog)) func(*auditFixture) {
		return func(f *auditFixture) {
			f.startFounder(0).recordDeletions(100).recordState(200, state, testPruner)
			f.alterSigned = alterSigned
		}
	}
	remove, shorten := func(log signedLog) { clear(log) }, func(log signedLog) { log[2] = log[2][:1+5] }
	return []auditCase{
		{"removed log", withheld, alter(networklog.StateActive, remove)},
		{"log that was not fetched", auditVerdict{Reason: "was not fetched"}, func(f *auditFixture) {
			alter(networklog.StateActive, remove)(f)
			f.unfetched = testPruner.certificate.Position.String()
		}},
		{"removed log beside one that was not fetched", withheld, func(f *auditFixture) {
			alter(networklog.StateActive, remove)(f)
			f.unfetched = testFounders[0].certificate.Position.String()
		}},
		{"shortened log", withheld, alter(networklog.StateLeaving, shorten)},
		{"forked log", withheld, func(f *auditFixture) {
			f.startFounder(0).recordDeletions(100)
			f.draft.getEntry(2).outcome.decidedAt = testTime.Add(time.Second)
		}},
		{"log of a lost node", auditVerdict{LostCount: draftDeletionCount}, alter(networklog.StateAbsent, remove)},
		{"outdated copy of the log of a lost node", auditVerdict{LostCount: draftKeyCount}, alter(networklog.StateAbsent, shorten)},
		{"departure in a later log", auditVerdict{LostCount: draftDeletionCount}, func(f *auditFixture) {
			alter(networklog.StateActive, remove)(f)
			f.startFounder(1).recordState(201, networklog.StateAbsent, testPruner)
		}},
		{"departure in an earlier log", withheld, func(f *auditFixture) {
			alter(networklog.StateActive, remove)(f)
			f.startFounder(1).recordState(199, networklog.StateAbsent, testPruner)
		}},
	}
}

func listNotaryCases() []auditCase {
	delegation := identity.Delegation{Role: identity.RoleNotary, PublicKey: testOutsider.key.Public()}
	forked, foreign := auditVerdict{Reason: "has forked its log"}, auditVerdict{Reason: "is not a notary"}
	return []auditCase{
		{"delegated notary", verifiedVerdict, func(f *auditFixture) {
			f.startNotary(testOutsider, delegation.Sign(testAuthority)).recordDeletions(100)
		}},
		{"self-appointed notary", foreign, func(f *auditFixture) { f.startNotary(testOutsider, delegation.Sign(testOutsider.key)) }},
		{"delegation of another key", foreign, func(f *auditFixture) { f.startNotary(testNearer, delegation.Sign(testAuthority)) }},
		{"fourth founder", foreign, func(f *auditFixture) { f.startFounder(3) }},
		{"notary with a revoked certificate", unverifiedVerdict, func(f *auditFixture) {
			f.startFounder(0, testNearer).recordDeletions(100)
			f.network.Revocations = []identity.Member{identity.NewRevocation(testAuthority, f.network.Founders[0].Certificate, identity.RevocationStolen)}
		}},
		{"notary with a revoked role", unverifiedVerdict, func(f *auditFixture) {
			f.startFounder(0, testNearer).recordDeletions(100)
			f.network.Version, f.network.Statements = 3, []identity.Statement{
				identity.NewRootIssuer(testAuthority).SignStatement(identity.KindNotaryRevocation, testFounders[0].key.Public(), 1, nil),
			}
		}},
		{"altered network log", auditVerdict{Reason: "the log was altered"}, func(f *auditFixture) {
			content := f.startFounder(0, testNearer).recordDeletions(100).content
			content[bytes.Index(content, testNearer.certificate.Position[:])+32] = byte(networklog.StateLeaving)
		}},
		{"torn checkpoint", verifiedVerdict, func(f *auditFixture) {
			content := f.startFounder(0).recordDeletions(100).content
			clear(content[len(content)-20:])
		}},
		{"earlier copy of a network log", verifiedVerdict, func(f *auditFixture) {
			f.startFounder(0).recordDeletions(100)
			f.startFounder(0).signCheckpoint(100)
		}},
		{"two versions of a network log", forked, func(f *auditFixture) {
			f.startFounder(0).signCheckpoint(1)
			f.startFounder(0, testNearer).signCheckpoint(1)
		}},
		{"provers saw another version of a network log", forked, func(f *auditFixture) {
			f.startFounder(0, testNearer).signProofs(6)
			f.notaries = nil
			f.startFounder(0).recordHead(5)
		}},
	}
}

// writeTo writes the prune log and the network logs to directory.
func (f *auditFixture) writeTo(t *testing.T, directory string) string {
	signed := f.draft.sign()
	if f.alterSigned != nil {
		f.alterSigned(signed)
	}
	signed.writeTo(t, directory)
	if f.runningNotaries != nil {
		writeFile(t, filepath.Join(directory, RunningNotariesFile), f.runningNotaries)
	}
	if f.unfetched != "" {
		writeFile(t, filepath.Join(directory, UnfetchedFile), []byte(f.unfetched))
	}
	if !f.fetchedAt.IsZero() {
		writeFile(t, filepath.Join(directory, FetchTimeFile), fmt.Appendln(nil, f.fetchedAt.Unix()))
	}
	for index, notary := range f.notaries {
		writeFile(t, filepath.Join(directory, fmt.Sprint(index, networklog.Extension)), notary.content)
	}
	return directory
}

func checkSecondVerdict(t *testing.T, network *identity.Network, directory string, expected auditVerdict) {
	output := checkSecondVerifier(t, network, directory, expected.Reason == "", "--json")
	var actual auditVerdict
	if expected.Reason == "" {
		requireNoError(t, json.Unmarshal(output, &actual))
	} else if bytes.Contains(output, []byte(expected.Reason)) {
		actual.Reason = expected.Reason
	}
	if actual != expected {
		t.Errorf("the second verifier printed %q, expected %+v", output, expected)
	}
}

func TestVerifyNotarizedLog(t *testing.T) {
	for _, testCase := range slices.Concat(
		listGroupCases(), listJoinCases(), listHeadCases(), listExpiryCases(), listWitnessCases(), listNotaryCases(), listRestartCases(), listCurrentLogCases(),
	) {
		for _, network := range []*identity.Network{testNetwork, twoRingNetwork} {
			name, expected := fmt.Sprintf("%s rings %d", testCase.name, network.GetRingCount()), testCase.expected
			t.Run(name, func(t *testing.T) {
				t.Parallel()
				f := newAuditFixture(network)
				testCase.build(f)
				if *corpusDirectory != "" {
					directory := f.writeTo(t, filepath.Join(*corpusDirectory, "notarized", strings.ReplaceAll(name, " ", "-")))
					writeFile(t, filepath.Join(directory, "network.json"), must(json.Marshal(f.network)))
					writeFile(t, filepath.Join(directory, "expected.json"), must(json.Marshal(expected)))
				}
				directory := f.writeTo(t, t.TempDir())
				t.Run("second verifier", func(t *testing.T) { checkSecondVerdict(t, &f.network, directory, expected) })
				checkVerdict(t, VerifyOptions{Network: &f.network, IsStrict: true}, directory, expected)
				checkVerdict(t, VerifyOptions{Network: &f.network, IsStrict: true, windowBytes: 1}, directory, expected)
			})
		}
	}
}

func checkVerdict(t *testing.T, options VerifyOptions, directory string, expected auditVerdict) {
	report, err := Verify(t.Context(), []string{directory}, options)
	if expected.Reason != "" {
		if len(report.Problems) == 0 || !strings.Contains(err.Error(), expected.Reason) {
			t.Errorf("Verify(%+v) = %v, expected %q", options, err, expected.Reason)
		}
		return
	}
	actual := auditVerdict{VerifiedCount: report.VerifiedGroupCount, LostCount: report.LostDeletionCount}
	if len(report.Problems) > 0 || actual != expected || errors.Is(err, ErrUnverifiedGroups) !=
		(actual.VerifiedCount < report.DeletionCount || actual.LostCount > 0 || report.NetworkLogCount == 0) {
		t.Errorf("Verify(%+v) = %+v, %v, expected %+v", options, report, err, expected)
	}
}

// FuzzVerifyNetworkLog checks that arbitrary bytes cause no panic, and cannot accuse an honest pruner.
func FuzzVerifyNetworkLog(f *testing.F) {
	fixture := newAuditFixture(testNetwork)
	notary := fixture.startFounder(0).recordState(1, networklog.StateJoining, testOutsider).recordTakeover(2, testOutsider, 0)
	f.Add(notary.recordDeletions(100).witnessFounder(200, 1, fixture.startFounder(1)).content)
	var pruneLog []source
	for _, parts := range fixture.draft.sign() {
		pruneLog = append(pruneLog, newMemorySource(bytes.Join(parts, nil)))
	}
	f.Fuzz(func(t *testing.T, content []byte) {
		networkLog := newMemorySource(content)
		networkLog.name += networklog.Extension
		report, _ := verifySources(t.Context(), append(slices.Clone(pruneLog), networkLog), VerifyOptions{Network: &fixture.network})
		if report.NetworkLogCount > 0 && len(report.Problems) > 0 {
			t.Errorf("an accepted network log causes the problems %v", report.Problems)
		}
	})
}

func TestDeletionsBeforeTheGivenFilesAreCounted(t *testing.T) {
	f := newAuditFixture(testNetwork)
	for index := range 2 {
		notary := f.startFounder(index)
		notary.encoder.AddHead(testPruner.certificate, proof.LogHead{DeletionCount: int64(index+1) * draftKeyCount})
		notary.signCheckpoint(1).signCheckpoint(recentMinutes + 2)
	}
	f.alterSigned = func(log signedLog) { log[0] = nil }
	report := must(Verify(t.Context(), []string{f.writeTo(t, t.TempDir())}, VerifyOptions{Network: &f.network}))
	if !slices.ContainsFunc(report.Notices, func(notice Notice) bool { return notice.Kind == NoticeExpiredHead && notice.Count == 2*draftKeyCount }) {
		t.Errorf("the notices are %v, expected %d deletions under expired heads", report.Notices, 2*draftKeyCount)
	}
}

package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/testing/simnet"
)

// fullPanelMemberCount leaves 3 other members outside each panel.
const fullPanelMemberCount = panelSize + 4

// splitByPanel returns the founders on the panel of subject, and the other ones. It needs more than panelSize founders.
func (f *guardFixture) splitByPanel(subject *member) (panel, others []*member) {
	founders := f.members[:len(f.networkFile.Founders)]
	var ring []placement.Position
	for _, m := range founders {
		ring = append(ring, m.certificate.Position)
	}
	for _, index := range listPanel(ring, subject.index) {
		panel = append(panel, founders[index])
	}
	return panel, slices.DeleteFunc(slices.Clone(founders), func(m *member) bool { return m == subject || slices.Contains(panel, m) })
}

// stopUntilEvictable stops subject for longer than the departure timeout, and drops every request to evict it.
func (f *guardFixture) stopUntilEvictable(subject *member) {
	f.dropAllRequests(wire.MethodEvict)
	f.stopNode(subject, false)
	f.sleep(f.networkFile.DepartureTimeout() + time.Second)
}

// requireEvictionVote asks signer to evict subject, and requires that it signs exactly if isExpected.
func (f *guardFixture) requireEvictionVote(signer, subject *member, isExpected bool) {
	known := signer.run.node.ListMembers()
	index := slices.IndexFunc(known, func(other api.Member) bool { return other.Position == subject.certificate.Position })
	request := wire.Encode(wire.MethodEvict, &wire.Evict{Position: known[index].Position, Incarnation: known[index].Incarnation})
	status := wire.Status(f.callHandler(f.getFarthest(), signer, request).Kind)
	f.require((status == wire.StatusOK) == isExpected, "eviction vote: reply has status %q, but isExpected = %t", status, isExpected)
}

// captureHeartbeat returns the next heartbeat of m.
func (f *guardFixture) captureHeartbeat(m *member) (heartbeat transport.Message) {
	f.filterPackets(f.networkFile.LeaseDuration()/2, func(packet *simnet.Packet) {
		if packet.Request == nil && getMethod(packet) == wire.MethodHeartbeat && packet.From == m.certificate.PublicKey {
			heartbeat = packet.Message
		}
	})
	return heartbeat
}

func (f *guardFixture) requireGrant(grantor, subject *member, heartbeat transport.Message, isExpected bool) {
	reply := decodeReply[wire.HeartbeatReply](f, f.callHandler(subject, grantor, heartbeat))
	f.require(reply.Granted == isExpected, "Granted = %t, expected %t", reply.Granted, isExpected)
}

func TestLeaseNeedsPanelQuorum(t *testing.T) {
	t.Parallel()
	for _, testCase := range []struct {
		name                  string
		grantCount            int
		areLeased, isExpected bool
	}{
		{"5 leased grants", 5, true, false},
		{"6 leased grants", 6, true, true},
		{"10 unleased grants", 10, false, false},
		{"11 unleased grants", 11, false, true},
	} {
		runGuardTest(t, testCase.name, fullPanelMemberCount, func(f *guardFixture) {
			// The subject also sends heartbeats to its successor, whose grants must not count because it is not on the panel.
			subject := f.members[slices.IndexFunc(f.members, func(m *member) bool {
				_, others := f.splitByPanel(m)
				return slices.Contains(others, f.members[(m.index+1)%len(f.members)])
			})]
			panel, others := f.splitByPanel(subject)
			for _, m := range f.members {
				if m == subject {
					f.limitResponders(wire.MethodHeartbeat, m, slices.Concat(panel[:testCase.grantCount], others)...)
				} else if !testCase.areLeased {
					f.limitResponders(wire.MethodHeartbeat, m)
				}
			}
			f.sleep(2*f.networkFile.LeaseDuration() + time.Second)
			f.require(subject.isVoting() == testCase.isExpected, "isVoting = %t, expected %t", subject.isVoting(), testCase.isExpected)
		})
	}
}

func TestLeaseStartsWhenHeartbeatsAreSent(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "delayed grants", guardMemberCount, func(f *guardFixture) {
		subject, cutAt := f.nearest[0], f.scheduler.Now()+settleDuration
		var lastSentAt time.Duration
		f.addFilter(wire.MethodHeartbeat, func(packet *simnet.Packet, _, receiver *member) {
			if packet.Request == nil || receiver != subject {
				return
			}
			if packet.IsDropped = packet.Request.SentAt >= cutAt; !packet.IsDropped {
				packet.Delay, lastSentAt = 100*time.Millisecond, max(lastSentAt, packet.Request.SentAt)
			}
		})
		f.sleep(settleDuration + time.Second)
		f.requireVote(subject, true, absentVote)
		f.sleep(lastSentAt + f.networkFile.DepartureTimeout()/2 - f.scheduler.Now())
		f.requireVote(subject, false, absentVote)
	})
}

func TestEvictionVotePreconditions(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "silence for the departure timeout", guardMemberCount, func(f *guardFixture) {
		subject, signer := f.nearest[0], f.nearest[1]
		heartbeat := f.captureHeartbeat(subject)
		f.stopUntilEvictable(subject)
		f.requireGrant(signer, subject, heartbeat, true)
		f.sleep(f.networkFile.DepartureTimeout() - 100*time.Millisecond)
		f.requireEvictionVote(signer, subject, false)
		f.sleep(200 * time.Millisecond)
		f.requireEvictionVote(signer, subject, true)
	})
	runGuardTest(t, "signer has a lease", guardMemberCount, func(f *guardFixture) {
		subject, signer := f.nearest[0], f.nearest[1]
		// The signer still reaches its panel.
		f.addFilter(wire.MethodHeartbeat, func(packet *simnet.Packet, _, receiver *member) {
			if reply, err := wire.Decode[wire.HeartbeatReply](packet.Message); packet.Request != nil && err == nil && receiver == signer {
				reply.Granted = false
				packet.Message = wire.Encode(wire.StatusOK, reply)
			}
		})
		f.stopUntilEvictable(subject)
		f.requireEvictionVote(signer, subject, false)
		f.requireEvictionVote(f.nearest[2], subject, true)
	})
	runGuardTest(t, "signer is on the panel", fullPanelMemberCount, func(f *guardFixture) {
		subject := f.nearest[0]
		panel, others := f.splitByPanel(subject)
		f.stopUntilEvictable(subject)
		f.requireEvictionVote(others[0], subject, false)
		f.requireEvictionVote(panel[0], subject, true)
	})
}

func TestEvictionSignerGrantsNoLease(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "power loss", guardMemberCount, func(f *guardFixture) {
		subject, signer, other := f.nearest[0], f.nearest[1], f.nearest[2]
		heartbeat := f.captureHeartbeat(subject)
		f.stopUntilEvictable(subject)
		f.requireEvictionVote(signer, subject, true)
		f.requireGrant(signer, subject, heartbeat, false)
		f.restoreSnapshot(signer, signer.disk.fs.CloneDurable())
		f.restartAndSettle(signer, other)
		f.requireGrant(signer, subject, heartbeat, false)
		f.requireGrant(other, subject, heartbeat, true)
	})
}

func TestEvictionNeedsTwoThirdsOfPanel(t *testing.T) {
	t.Parallel()
	for signerCount, expected := range map[int]identity.State{10: identity.StateActive, 11: identity.StateDeparted} {
		runGuardTest(t, fmt.Sprint(signerCount, " signers"), fullPanelMemberCount, func(f *guardFixture) {
			subject := f.nearest[0]
			panel, _ := f.splitByPanel(subject)
			signers := panel[:signerCount]
			f.dropRequests(wire.MethodEvict, func(sender, receiver *member) bool {
				return !slices.Contains(signers, sender) || !slices.Contains(signers, receiver)
			})
			f.stopNode(subject, false)
			// The second delay outlasts a collector's timeout for the dropped signatures.
			for _, delay := range []time.Duration{3 * f.networkFile.DepartureTimeout(), 25 * time.Second} {
				f.sleep(delay)
				for _, m := range signers {
					actual := f.getKnownState(m, subject)
					f.require(actual == expected, "%v has state %s for the subject, expected %s", m, actual, expected)
				}
			}
		})
	}
}

// refuseConfirmations fails the requests to save a record for which shouldRefuse is true.
func (f *guardFixture) refuseConfirmations(shouldRefuse func(confirmer *member, announced identity.Member) bool) {
	f.addFilter(wire.MethodGossip, func(packet *simnet.Packet, sender, _ *member) {
		if packet.Request == nil {
			return
		}
		if request, err := wire.Decode[wire.Gossip](packet.Request.Message); err == nil && request.IsSaveRequired && shouldRefuse(sender, request.Members[0]) {
			packet.Message = wire.StatusRefused.NewReply()
		}
	})
}

func TestNewcomerGivesNoReceiptUntilConfirmed(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "3 unaware members", guardMemberCount, func(f *guardFixture) {
		unaware := f.nearest[:3]
		f.refuseConfirmations(func(confirmer *member, _ identity.Member) bool { return slices.Contains(unaware, confirmer) })
		newcomer := f.joinAtKey()
		f.sleep(settleDuration)
		f.requireVote(newcomer, false, duplicateReceiptVote)
		f.restartAndSettle(newcomer)
		f.requireVote(newcomer, false, duplicateReceiptVote)
		unaware = unaware[:2]
		f.sleep(settleDuration)
		f.requireVote(newcomer, true, duplicateReceiptVote)
	})
}

func TestNewcomerServesOnNoPanelUntilConfirmed(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "no confirmation", guardMemberCount, func(f *guardFixture) {
		running, stopped, isRefused := f.nearest[0], f.nearest[1], true
		f.refuseConfirmations(func(_ *member, announced identity.Member) bool {
			return isRefused && announced.State == identity.StateActive
		})
		newcomer := f.joinAtKey()
		f.stopUntilEvictable(stopped)
		f.requireGrant(newcomer, running, f.captureHeartbeat(running), false)
		f.requireEvictionVote(newcomer, stopped, false)
		isRefused = false
		f.requireGrant(newcomer, running, f.captureHeartbeat(running), true)
		// A lease that the displaced member has granted may last this long.
		f.requireEvictionVote(newcomer, stopped, false)
		f.sleep(f.networkFile.LeaseDuration())
		f.requireEvictionVote(newcomer, stopped, true)
	})
}

func TestConfirmationIsDurable(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "power loss", guardMemberCount, func(f *guardFixture) {
		confirmer, newcomer := f.nearest[0], f.admitAtKey()
		f.dropGossip()
		request := wire.Gossip{Members: []identity.Member{f.signRecord(newcomer, identity.StateActive)}, IsSaveRequired: true}
		decodeReply[wire.Gossip](f, f.callHandler(newcomer, confirmer, wire.Encode(wire.MethodGossip, &request)))
		f.restoreSnapshot(confirmer, confirmer.disk.fs.CloneDurable())
		f.restartAndSettle(confirmer)
		f.require(confirmer.knows(newcomer), "%v has lost the record that it confirmed", confirmer)
	})
}

func TestStatusNamesAnUnconfirmedTakeOver(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "3 unaware members", guardMemberCount, func(f *guardFixture) {
		unaware := f.nearest[:3]
		f.refuseConfirmations(func(confirmer *member, _ identity.Member) bool { return slices.Contains(unaware, confirmer) })
		newcomer := f.joinAtKey()
		f.sleep(settleDuration)
		status := newcomer.run.node.GetStatus()
		f.require(!status.Synchronized && strings.Contains(status.NotSynchronizedReason, "have not confirmed the take-over"),
			"Synchronized = %t and NotSynchronizedReason = %q, expected an unconfirmed take-over", status.Synchronized, status.NotSynchronizedReason)
		unaware = nil
		f.sleep(settleDuration)
		status = newcomer.run.node.GetStatus()
		f.require(status.Synchronized && status.NotSynchronizedReason == "", "NotSynchronizedReason = %q after every confirmation, expected none", status.NotSynchronizedReason)
	})
}

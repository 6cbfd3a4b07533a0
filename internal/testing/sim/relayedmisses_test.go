package sim

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/testing/simnet"
)

// startRelayingEntry returns a member outside the group that asks for misses through a relay.
func (f *guardFixture) startRelayingEntry() *member {
	f.tuning.Replication.AlwaysRelayMisses, f.tuning.Replication.CacheBytes = true, -1
	f.restartAndSettle(f.getFarthest())
	return f.getFarthest()
}

// countRequestsFrom returns a counter of the requests of method that sender sends from now on.
func (f *guardFixture) countRequestsFrom(sender *member, method wire.Method) *int {
	count := new(0)
	f.addFilter(method, func(packet *simnet.Packet, from, _ *member) {
		if packet.Request == nil && from == sender {
			*count++
		}
	})
	return count
}

func TestNotFoundTakesOneDirectReadWithRelay(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "all answer", guardMemberCount, func(f *guardFixture) {
		entry := f.startRelayingEntry()
		readCount := f.countRequestsFrom(entry, wire.MethodRead)
		f.addFilter(wire.MethodSignMiss, func(packet *simnet.Packet, _, _ *member) { packet.Delay = time.Millisecond })
		f.addFilter(wire.MethodRead, func(packet *simnet.Packet, _, _ *member) { packet.Delay = 0 }) // No hedge.
		err := f.readThrough(entry, f.createRecordInGroup().Key)
		f.require(errors.Is(err, api.ErrNotFound) && *readCount == 1, "read returned %v after %d direct requests, expected 1", err, *readCount)
	})
	for name, method := range map[string]wire.Method{"silent relay": wire.MethodCollectMisses, "silent targets": wire.MethodSignMiss} {
		runGuardTest(t, name, guardMemberCount, func(f *guardFixture) {
			entry := f.startRelayingEntry()
			readCount := f.countRequestsFrom(entry, wire.MethodRead)
			f.dropAllRequests(method)
			err := f.readThrough(entry, f.createRecordInGroup().Key)
			f.require(errors.Is(err, api.ErrNotFound) && *readCount == guardMemberCount-1,
				"read returned %v after %d direct requests, expected one to each other member", err, *readCount)
		})
	}
}

// Each relay denies the saved record, and returns a forgery for every target. The control shows that genuine signatures would count.
func TestRelayCannotForgeMisses(t *testing.T) {
	t.Parallel()
	type forger func(f *guardFixture, relay, target *member, query wire.MissQuery) wire.SignedMiss
	for name, forge := range map[string]forger{
		"control": func(f *guardFixture, _, target *member, query wire.MissQuery) wire.SignedMiss {
			return f.signMiss(target, &query, wire.StatusAbsent)
		},
		"own signature": func(f *guardFixture, relay, target *member, query wire.MissQuery) wire.SignedMiss {
			miss := f.signMiss(relay, &query, wire.StatusAbsent)
			miss.Signer = target.certificate.Position
			return miss
		},
		"earlier nonce": func(f *guardFixture, _, target *member, query wire.MissQuery) wire.SignedMiss {
			query.Nonce = [16]byte{}
			return f.signMiss(target, &query, wire.StatusAbsent)
		},
		"other key": func(f *guardFixture, _, target *member, query wire.MissQuery) wire.SignedMiss {
			query.Key[0] ^= 1
			return f.signMiss(target, &query, wire.StatusAbsent)
		},
		"other group": func(f *guardFixture, _, target *member, query wire.MissQuery) wire.SignedMiss {
			query.Group[0] ^= 1
			return f.signMiss(target, &query, wire.StatusAbsent)
		},
		"changed status": func(f *guardFixture, _, target *member, query wire.MissQuery) wire.SignedMiss {
			miss := f.signMiss(target, &query, wire.StatusNotHeld)
			miss.Status = wire.StatusAbsent
			return miss
		},
	} {
		runGuardTest(t, name, guardMemberCount, func(f *guardFixture) {
			entry, forgeryCount := f.startRelayingEntry(), 0
			// The first holders deny the record until one of them has been asked to relay.
			f.addFilter(wire.MethodRead, func(packet *simnet.Packet, _, receiver *member) {
				if packet.Request != nil && receiver == entry && forgeryCount == 0 {
					packet.Message = wire.StatusAbsent.NewReply()
				}
			})
			f.addFilter(wire.MethodCollectMisses, func(packet *simnet.Packet, relay, _ *member) {
				if packet.Request == nil {
					return
				}
				request, err := wire.Decode[wire.CollectMisses](packet.Request.Message)
				f.require(err == nil, "request is malformed: %v", err)
				var misses []wire.SignedMiss
				for _, target := range f.members {
					if slices.Contains(request.Targets, target.certificate.Position) {
						misses = append(misses, forge(f, relay, target, request.Query))
					}
				}
				packet.Message, forgeryCount = wire.Encode(wire.StatusOK, &misses), forgeryCount+1
			})
			var expected error
			if name == "control" {
				expected = api.ErrNotFound
			}
			err := f.readThrough(entry, f.saved.Key)
			f.require(errors.Is(err, expected) && forgeryCount == 1, "read returned %v after %d forgeries, expected %v after 1", err, forgeryCount, expected)
		})
	}
}

func TestMemberSignsOnlyItsOwnMiss(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "statuses", guardMemberCount, func(f *guardFixture) {
		unwrittenKey := f.createRecordInGroup().Key
		sendQuery := func(receiver *member, query wire.MissQuery) transport.Message {
			return f.callHandler(f.getFarthest(), receiver, wire.Encode(wire.MethodSignMiss, &query))
		}
		requireStatus := func(receiver *member, expected wire.Status) {
			actual := decodeReply[wire.SignedMiss](f, sendQuery(receiver, wire.MissQuery{Key: unwrittenKey, Group: f.computeGroupID()})).Status
			f.require(actual == expected, "%v has signed %q, expected %q", receiver, actual, expected)
		}
		requireStatus(f.nearest[0], wire.StatusAbsent)
		requireStatus(f.nearest[groupSize], wire.StatusNotHeld)
		for name, query := range map[string]wire.MissQuery{"stored": {Key: f.saved.Key, Group: f.computeGroupID()}, "other group": {Key: unwrittenKey}} {
			status := wire.Status(sendQuery(f.nearest[0], query).Kind)
			f.require(status == wire.StatusRefused, "%s: reply has status %q, expected a refusal", name, status)
		}
		f.expireLease(f.nearest[0])
		requireStatus(f.nearest[0], wire.StatusNotHeld)
	})
}

func TestMissWithDistantHolderIsNotSigned(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "pending listing", 20, func(f *guardFixture) {
		voter, pruner, key := f.nearest[0], f.getFarthest(), f.createRecordInGroup().Key
		query := wire.Encode(wire.MethodSignMiss, &wire.MissQuery{Key: key, Group: f.computeGroupID()})
		decodeReply[wire.SignedMiss](f, f.callHandler(pruner, voter, query))
		f.dropAllRequests(wire.MethodList)
		f.callHandler(pruner, voter, wire.EncodeList(wire.MethodQueryProver, wire.QueryProver{Range: record.Span(key), IsBlocked: true}))
		direct := f.callHandler(pruner, voter, f.buildRead(key))
		f.require(wire.Status(direct.Kind) == wire.StatusAbsent && len(direct.Body) > 0,
			"read has status %q and %d bytes, expected an absent vote that names a holder", wire.Status(direct.Kind), len(direct.Body))
		status := wire.Status(f.callHandler(pruner, voter, query).Kind)
		f.require(status == wire.StatusRefused, "reply has status %q, expected a refusal", status)
	})
}

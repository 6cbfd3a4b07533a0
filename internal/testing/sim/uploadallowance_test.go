package sim

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/protocol/coordinator"
	"github.com/fenwick-commons/fenwick/internal/testing/simnet"
)

const allowedRecordCount = 5

// joinWithAllowance starts a newcomer that may upload allowedRecordCount records, and returns once it is active.
func (f *guardFixture) joinWithAllowance(position placement.Position) *member {
	newcomer := f.impair(f.admitWithGrant(position, identity.Grant{UploadAllowanceBytes: allowedRecordCount * guardRecordSize}))[0]
	f.startNode(newcomer)
	f.setActive(newcomer, true)
	f.require(f.waitUntil(time.Minute, 10*time.Millisecond, newcomer.isVoting), "newcomer %v does not vote after a minute", newcomer)
	f.sleep(settleDuration)
	return newcomer
}

func (f *guardFixture) uploadThrough(entry *member, item record.Record) (err error) {
	f.callInProcess(entry, func() { _, err = entry.run.node.WriteRecord(item) })
	return err
}

func TestHoldersRefuseAModifiedNode(t *testing.T) {
	t.Parallel()
	buildWrite := func(mode wire.WriteMode) func(*guardFixture, record.Record) transport.Message {
		return func(f *guardFixture, item record.Record) transport.Message {
			request := wire.Encode(wire.MethodWrite, &wire.Write{Key: item.Key, Group: f.computeGroupID(), Mode: mode, Verifier: f.getFarthest().certificate.PublicKey})
			request.Body = item.Data
			return request
		}
	}
	for name, buildRequest := range map[string]func(*guardFixture, record.Record) transport.Message{
		"direct": buildWrite(wire.WriteDirect), "tagged": buildWrite(wire.WriteTagged), "batch": (*guardFixture).buildWriteBatch,
	} {
		runGuardTest(t, name, guardMemberCount, func(f *guardFixture) {
			modified, acceptedCount := f.joinWithAllowance(placement.Position(f.saved.Key)), 0
			holders := f.getGroup()[1:]
			for index := range 10 * allowedRecordCount {
				reply := f.callHandler(modified, holders[index%len(holders)], buildRequest(f, f.createRecordInGroup().Record))
				if wire.Status(reply.Kind) != wire.StatusRefused {
					acceptedCount++
				}
				f.sleep(20 * time.Millisecond)
			}
			f.require(acceptedCount > allowedRecordCount && acceptedCount < 5*allowedRecordCount, "holders accepted %d records", acceptedCount)
			push := wire.Encode(wire.MethodPush, &wire.EntryList{{Key: f.createRecordInGroup().Key, Size: 1}})
			status := wire.Status(f.callHandler(modified, holders[0], push).Kind)
			f.require(status == wire.StatusRefused, "a push got status %q", status)
			refusal, isRefused := errors.AsType[*api.AllowanceError](f.uploadThrough(modified, f.createRecordInGroup().Record))
			f.require(isRefused && refusal.IsAnnounced, "the node's own upload got %v", refusal)
			var top []api.Uploader
			f.callInProcess(holders[0], func() { top = holders[0].run.node.SurveyNetwork().Uploads.TopUploaders })
			f.require(len(top) > 0 && top[0].Position == modified.certificate.Position && top[0].IsOverAllowance, "top uploaders are %+v", top)
		})
	}
}

func TestForwardedWriteIsChargedToItsUploader(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "limited forwarder", guardMemberCount, func(f *guardFixture) {
		forwarder := f.joinWithAllowance(placement.Position(f.saved.Key))
		entry, meteringCount := f.getFarthest(), 0
		f.tuning.Replication.WritePath = coordinator.WritePathForward
		f.restartAndSettle(entry)
		var forwarded []transport.Message
		f.addFilter(wire.MethodWrite, func(packet *simnet.Packet, sender, _ *member) {
			if packet.Request == nil && sender == entry {
				forwarded, packet.IsDropped = append(forwarded, packet.Message), true
			}
		})
		for _, method := range []wire.Method{wire.MethodFindCopies, wire.MethodReportSample, wire.MethodListExcesses} {
			f.addFilter(method, func(*simnet.Packet, *member, *member) { meteringCount++ })
		}
		for range 4 * allowedRecordCount {
			item := f.createRecordInGroup().Record
			forwarded = nil
			entry.run.process.Go(func() { _, _ = entry.run.node.WriteRecord(item) })
			f.require(f.waitUntil(time.Minute, time.Millisecond, func() bool { return findRequest(forwarded, item) >= 0 }), "no write was forwarded")
			receipts := decodeReply[wire.ForwardReply](f, f.callHandler(entry, forwarder, forwarded[findRequest(forwarded, item)])).Receipts
			f.require(len(receipts) >= writeQuorum, "the forwarder got %d receipts", len(receipts))
		}
		f.require(meteringCount == 0, "the uploads of an unlimited member caused %d messages about allowances", meteringCount)

		unsigned := wire.Encode(wire.MethodWrite, &wire.Write{Key: f.saved.Key, Group: f.computeGroupID(), Mode: wire.WriteForward})
		unsigned.Body = f.saved.Data
		status := wire.Status(f.callHandler(forwarder, f.nearest[1], unsigned).Kind)
		f.require(status == wire.StatusRefused, "a limited member's request without an origin got status %q", status)
	})
}

func findRequest(requests []transport.Message, item record.Record) int {
	return slices.IndexFunc(requests, func(request transport.Message) bool { return slices.Equal(request.Body, item.Data) })
}

// storeAndHint has modified put recordCount records into its own store, and ask the others of the group to compare.
func (f *guardFixture) storeAndHint(modified *member, recordCount int) (records []*trackedRecord) {
	for range recordCount {
		records = append(records, f.createRecordInGroup())
		f.callHandler(modified, modified, f.buildWriteBatch(records[len(records)-1].Record))
	}
	for _, neighbor := range f.getGroup()[1:] {
		f.callHandler(modified, neighbor, wire.Encode(wire.MethodHintRepair, &record.RangeSet{record.FullRange}))
	}
	f.sleep(settleDuration)
	return records
}

func (f *guardFixture) requireNoSpread(records []*trackedRecord) {
	spread := slices.DeleteFunc(slices.Clone(records), func(item *trackedRecord) bool { return len(f.listHolders(item.Key)) == 1 })
	f.require(len(spread) <= 2*allowedRecordCount, "the neighbors have fetched %d of %d records, with an allowance of %d", len(spread), len(records), allowedRecordCount)
}

func TestRepairDoesNotSpreadAModifiedNodesRecords(t *testing.T) {
	t.Parallel()
	const recordCount = 12 * allowedRecordCount
	for name, script := range map[string]func(*guardFixture, *member) []*trackedRecord{
		"at once": func(f *guardFixture, modified *member) []*trackedRecord { return f.storeAndHint(modified, recordCount) },
		"one at a time": func(f *guardFixture, modified *member) (records []*trackedRecord) {
			for range recordCount / 3 {
				records = append(records, f.storeAndHint(modified, 1)...)
			}
			return records
		},
		"understated sizes": func(f *guardFixture, modified *member) []*trackedRecord {
			f.addFilter(wire.MethodList, func(packet *simnet.Packet, sender, _ *member) {
				if page, err := wire.Decode[wire.ListReply](packet.Message); packet.Request != nil && sender == modified && err == nil {
					for index := range page.Entries {
						page.Entries[index].Size = 1
					}
					packet.Message = wire.Encode(wire.StatusOK, page)
				}
			})
			f.addFilter(wire.MethodFetch, func(packet *simnet.Packet, _, receiver *member) {
				if request, err := wire.Decode[wire.Fetch](packet.Message); packet.Request == nil && receiver == modified && err == nil {
					request.MaxBytes, request.MaxInlineBytes = record.MaxSize, record.MaxSize
					packet.Message = wire.Encode(wire.MethodFetch, request)
				}
			})
			f.addFilter(wire.MethodFindCopies, func(packet *simnet.Packet, _, _ *member) { // As if no entry had been sampled.
				if packet.Request != nil {
					keys, _ := wire.Decode[wire.KeyList](packet.Request.Message)
					packet.Message = wire.Encode(wire.StatusOK, new(slices.Repeat([]wire.CopySource{{IsStored: true}}, len(*keys))))
				}
			})
			return f.storeAndHint(modified, recordCount)
		},
		"a leave without pushes": func(f *guardFixture, modified *member) []*trackedRecord {
			records := f.storeAndHint(modified, recordCount)
			f.dropRequests(wire.MethodPush, func(_, _ *member) bool { return true })
			f.askToLeave([]*member{modified})
			f.sleep(4 * f.networkFile.DepartureTimeout())
			return records
		},
		"a restart and a join": func(f *guardFixture, modified *member) []*trackedRecord {
			records := f.storeAndHint(modified, recordCount)
			f.stopNode(f.nearest[1], true)
			f.restartAfter(0, f.nearest[1])
			newcomer := f.joinAtKey()
			f.require(f.waitUntil(time.Minute, time.Second, func() bool { return newcomer.isVoting() && f.nearest[2].isVoting() }), "%v does not vote", newcomer)
			return records
		},
	} {
		runGuardTest(t, name, guardMemberCount, func(f *guardFixture) {
			f.requireNoSpread(script(f, f.joinWithAllowance(placement.Position(f.saved.Key))))
		})
	}
}

// A comparison that needs the report of a sole source fetches every record that it lists. A push is stored whole before its samples count.
func TestKnownBugRepairSpreadsAModifiedNodesRecords(t *testing.T) {
	t.Parallel()
	for name, trigger := range map[string]func(*guardFixture, *member, []*trackedRecord){
		"one push": func(f *guardFixture, modified *member, records []*trackedRecord) {
			var offered wire.EntryList
			for _, item := range records {
				offered = append(offered, record.Entry{Key: item.Key, Size: uint32(len(item.Data))})
			}
			slices.SortFunc(offered, func(a, b record.Entry) int { return a.Key.Compare(b.Key) })
			f.callHandler(modified, f.nearest[1], wire.Encode(wire.MethodPush, &offered))
		},
		"leave": func(f *guardFixture, modified *member, _ []*trackedRecord) { f.askToLeave([]*member{modified}) },
		"4 restarts": func(f *guardFixture, _ *member, _ []*trackedRecord) {
			f.restartAndSettle(f.getGroup()[1:writeQuorum]...)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runKnownBug(t, "repair spreads uncharged records", guardMemberCount, func(f *guardFixture) error {
				modified := f.joinWithAllowance(placement.Position(f.saved.Key))
				records := f.storeAndHint(modified, 12*allowedRecordCount)
				f.requireNoSpread(records)
				trigger(f, modified, records)
				f.sleep(4 * f.networkFile.DepartureTimeout())
				spread := slices.DeleteFunc(records, func(item *trackedRecord) bool { return len(f.listHolders(item.Key)) <= 1 })
				if len(spread) > 2*allowedRecordCount {
					return fmt.Errorf("the neighbors have stored %d records, with an allowance of %d", len(spread), allowedRecordCount)
				}
				return nil
			})
		})
	}
}

// The other 4 holders lose their disks, and the 2 members that have missed the write are complete.
func TestLastCopyOnASoleSourceIsRepaired(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "script", guardMemberCount, func(f *guardFixture) {
		limited := f.joinWithAllowance(placement.Position(f.saved.Key))
		f.requireNoSpread(f.storeAndHint(limited, 3*allowedRecordCount))
		skipped, wiped, tracked := f.nearest[1:3], f.nearest[3:groupSize], f.createRecordInGroup()
		f.separateMembers([]int{skipped[0].index, skipped[1].index})
		f.callThrough(wiped[0], f.writeRecord, tracked)
		for _, m := range wiped {
			f.wipeDisk(m)
		}
		f.require(tracked.savedAt != 0 && slices.Equal(f.listHolders(tracked.Key), []*member{limited}), "the record is on %v, expected %v", f.listHolders(tracked.Key), limited)
		f.removeFilters()
		f.restartAfter(0, wiped...)
		isRepaired := f.waitUntil(f.networkFile.DepartureTimeout(), 100*time.Millisecond, func() bool { return len(f.listHolders(tracked.Key)) >= writeQuorum })
		f.require(isRepaired, "the record is only on %v", f.listHolders(tracked.Key))
		f.checkConvergence()
	})
}

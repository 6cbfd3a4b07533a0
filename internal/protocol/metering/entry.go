package metering

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/peer/rpc"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/rules/allowance"
)

// Entry counts the uploads of the node's own clients. Without an allowance it counts repeated records too, and only in memory.
type Entry struct {
	config         *Config
	excesses       *excessTable
	allowanceBytes int64
	// file is nil without an allowance.
	file *windowFile

	mutex  sync.Mutex // protects window
	window allowance.Window
}

func newEntry(config *Config, excesses *excessTable) *Entry {
	e := &Entry{config: config, excesses: excesses, allowanceBytes: config.Certificate.GetUploadAllowance()}
	e.window.Period = config.getPeriod()
	if e.allowanceBytes > 0 {
		e.file, e.window.Slots = openWindowFile(config)
	}
	return e
}

// GetUploadedBytes returns the count of the last period.
func (e *Entry) GetUploadedBytes() int64 {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.window.SumCharges(e.config.Runtime.WallTime())
}

// WriteRecord is WriteRecords for one item.
func (e *Entry) WriteRecord(item record.Record, write func(record.Record) (api.WriteResult, error)) (api.WriteResult, error) {
	if e.allowanceBytes == 0 {
		result, err := write(item)
		e.countUpload(len(item.Data), err)
		return result, err
	}
	outcome := e.WriteRecords([]record.Record{item}, func([]record.Record) []api.WriteOutcome {
		result, err := write(item)
		return []api.WriteOutcome{{Result: result, Err: err}}
	})[0]
	return outcome.Result, outcome.Err
}

// WriteRecords passes to write those of items that are stored already, or fit into the allowance. The others get an
// *api.AllowanceError. A record that write does not save is not charged.
func (e *Entry) WriteRecords(items []record.Record, write func([]record.Record) []api.WriteOutcome) []api.WriteOutcome {
	if e.allowanceBytes == 0 {
		outcomes := write(items)
		for index, outcome := range outcomes {
			e.countUpload(len(items[index].Data), outcome.Err)
		}
		return outcomes
	}
	isStored := e.findStoredKeys(items)
	outcomes, startedAt := make([]api.WriteOutcome, len(items)), e.config.Runtime.WallTime()
	charges := map[record.Key]int64{}
	var admitted []record.Record
	var indexes []int
	var chargedBytes int64
	for index, item := range items {
		if chargeBytes := allowance.ComputeCharge(len(item.Data)); !isStored[item.Key] && charges[item.Key] == 0 {
			if outcomes[index].Err = e.addCharge(chargeBytes); outcomes[index].Err != nil {
				continue
			}
			charges[item.Key], chargedBytes = chargeBytes, chargedBytes+chargeBytes
		}
		admitted, indexes = append(admitted, item), append(indexes, index)
	}
	if len(admitted) == 0 {
		return outcomes
	}
	var written []api.WriteOutcome
	// The count precedes the write, so that no crash leaves a record uncounted.
	if err := e.saveWindow(chargedBytes); err != nil {
		written = slices.Repeat([]api.WriteOutcome{{Err: err}}, len(admitted))
	} else {
		written = write(admitted)
	}
	var refundBytes int64
	for index, outcome := range written {
		if outcomes[indexes[index]] = outcome; outcome.Err != nil {
			refundBytes += charges[admitted[index].Key]
			delete(charges, admitted[index].Key)
		}
	}
	e.refundCharge(startedAt, refundBytes)
	return outcomes
}

func (e *Entry) countUpload(size int, writeErr error) {
	if writeErr == nil {
		e.mutex.Lock()
		defer e.mutex.Unlock()
		e.window.AddCharge(e.config.Runtime.WallTime(), allowance.ComputeCharge(size))
	}
}

func (e *Entry) addCharge(chargeBytes int64) error {
	announcedDelay := e.excesses.getRemainingTime(e.config.Certificate.Position)
	e.mutex.Lock()
	defer e.mutex.Unlock()
	now := e.config.Runtime.WallTime()
	if delay := max(announcedDelay, e.window.ComputeDelay(now, chargeBytes, e.allowanceBytes)); delay > 0 {
		return &api.AllowanceError{
			AllowanceBytes: e.allowanceBytes, UploadedBytes: e.window.SumCharges(now), ChargeBytes: chargeBytes,
			IsAnnounced: announcedDelay > 0, RetryDelay: delay,
		}
	}
	e.window.AddCharge(now, chargeBytes)
	return nil
}

func (e *Entry) refundCharge(chargedAt time.Time, chargeBytes int64) {
	e.mutex.Lock()
	e.window.RefundCharge(chargedAt, chargeBytes)
	e.mutex.Unlock()
	_ = e.saveWindow(chargeBytes) // The file then keeps a charge, and the next upload reports the error.
}

func (e *Entry) saveWindow(changedBytes int64) error {
	if changedBytes == 0 {
		return nil
	}
	err := e.file.save(changedBytes, func() []allowance.Slot {
		e.mutex.Lock()
		defer e.mutex.Unlock()
		return slices.Clone(e.window.Slots)
	})
	if err != nil {
		return fmt.Errorf("%w: cannot count the upload in %s: %w", api.ErrUnavailable, windowFileName, err)
	}
	return nil
}

// findStoredKeys asks one member of each group. A record about which that does not answer counts as new.
func (e *Entry) findStoredKeys(items []record.Record) map[record.Key]bool {
	keys := make([]record.Key, len(items))
	for index, item := range items {
		keys[index] = item.Key
	}
	slices.SortFunc(keys, record.Key.Compare)
	var holders []*identity.Member
	keysByHolder := map[*identity.Member]wire.KeyList{}
	for _, key := range slices.Compact(keys) {
		if holder := e.config.FindNearestHolder(key); holder != nil {
			if keysByHolder[holder] == nil {
				holders = append(holders, holder)
			}
			keysByHolder[holder] = append(keysByHolder[holder], key)
		}
	}
	fanout, isStored := e.config.Client.NewFanout(transport.ClassControl, queryTimeout), map[record.Key]bool{}
	for _, holder := range holders {
		fanout.Send(holder, wire.Encode(wire.MethodFindCopies, new(keysByHolder[holder])))
	}
	for reply, ok := fanout.ReceiveUnlessStalled(queryTimeout); ok; reply, ok = fanout.ReceiveUnlessStalled(queryTimeout) {
		if sources, _ := rpc.Decode[[]wire.CopySource](reply); sources != nil && len(*sources) == len(keysByHolder[reply.Peer]) {
			for index, key := range keysByHolder[reply.Peer] {
				isStored[key] = (*sources)[index].IsStored
			}
		}
	}
	return isStored
}

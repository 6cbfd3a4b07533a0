package metering

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/rules/allowance"
)

// Members keep and sample the record of a failed write too. Up to 1/failureBudgetDivisor of an allowance of those is free, which keeps
// an unmodified node below the estimates at which holders refuse it.
const failureBudgetDivisor = 8

var errNoQuorum = fmt.Errorf("%w: fewer than %d members of the record's group answer", api.ErrUnavailable, quorum.Write)

// Entry counts the uploads of the node's own clients. Without an allowance it counts repeated records too, and only in memory.
type Entry struct {
	config         *Config
	excesses       *excessTable
	allowanceBytes int64
	// file is nil without an allowance.
	file *windowFile

	mutex  sync.Mutex // protects the fields below
	window allowance.Window
	// failures has the free writes that have failed or are in progress. It is only in memory.
	failures allowance.Window
}

func newEntry(config *Config, excesses *excessTable) *Entry {
	e := &Entry{config: config, excesses: excesses, allowanceBytes: config.Certificate.GetUploadAllowance()}
	e.window.Period, e.failures.Period = config.getPeriod(), config.getPeriod()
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
// *api.AllowanceError. A record that write does not save is charged only if the failure budget is spent and a member has stored it.
func (e *Entry) WriteRecords(items []record.Record, write func([]record.Record) []api.WriteOutcome) []api.WriteOutcome {
	if e.allowanceBytes == 0 {
		outcomes := write(items)
		for index, outcome := range outcomes {
			e.countUpload(len(items[index].Data), outcome.Err)
		}
		return outcomes
	}
	outcomes, startedAt := make([]api.WriteOutcome, len(items)), e.config.Runtime.WallTime()
	charges := e.chargeNewRecords(items)
	var admitted []record.Record
	var indexes []int
	for index, item := range items {
		if outcomes[index].Err = charges[item.Key].err; outcomes[index].Err == nil {
			admitted, indexes = append(admitted, item), append(indexes, index)
		}
	}
	if len(admitted) == 0 {
		return outcomes
	}
	var chargedBytes int64
	for _, next := range charges {
		chargedBytes += next.bytes
	}
	var written []api.WriteOutcome
	// The count precedes the write, so that no crash leaves a record uncounted.
	if err := e.saveWindow(chargedBytes); err != nil {
		written = slices.Repeat([]api.WriteOutcome{{Err: err}}, len(admitted))
	} else {
		written = write(admitted)
	}
	var failedKeys []record.Key
	for index, outcome := range written {
		if outcomes[indexes[index]] = outcome; outcome.Err != nil {
			failedKeys = append(failedKeys, admitted[index].Key)
		}
	}
	e.settleCharges(startedAt, charges, failedKeys)
	return outcomes
}

// charge is what a new record has taken from the allowance, or why it may not be written.
type charge struct {
	bytes int64
	// isBudgeted reports that the failure budget has taken the same bytes.
	isBudgeted bool
	err        error
}

// chargeNewRecords returns the charge of each of items that no member is known to have. It asks a whole group only if the answer of
// one member does not suffice: that one may lack a saved record, the record would be refused, or its failure would be charged.
func (e *Entry) chargeNewRecords(items []record.Record) map[record.Key]charge {
	keys, sizes := make([]record.Key, len(items)), make(map[record.Key]int, len(items))
	for index, item := range items {
		keys[index], sizes[item.Key] = item.Key, len(item.Data)
	}
	charges, isSeen, reports := map[record.Key]charge{}, map[record.Key]bool{}, e.askNearestHolders(keys)
	var undecided []record.Key
	for _, key := range keys {
		if isSeen[key] || reports[key].isStored {
			continue
		}
		if isSeen[key] = true; reports[key].hasCompleteAnswer {
			if next := e.addCharge(allowance.ComputeCharge(sizes[key]), false); next.err == nil {
				charges[key] = next
				continue
			}
		}
		undecided = append(undecided, key)
	}
	reports = e.askGroups(undecided)
	for _, key := range undecided {
		if !reports[key].isStored {
			charges[key] = e.addCharge(allowance.ComputeCharge(sizes[key]), reports[key].answerCount >= quorum.Write)
		}
	}
	return charges
}

// settleCharges refunds the failed writes, apart from those beyond the failure budget that a member has stored.
func (e *Entry) settleCharges(chargedAt time.Time, charges map[record.Key]charge, failedKeys []record.Key) {
	reports := e.askGroups(slices.DeleteFunc(slices.Clone(failedKeys), func(key record.Key) bool { return charges[key].isBudgeted || charges[key].bytes == 0 }))
	var refundBytes, savedBytes int64
	for _, key := range failedKeys {
		if !reports[key].isStored {
			refundBytes += charges[key].bytes
		}
		delete(charges, key)
	}
	for _, saved := range charges {
		if saved.isBudgeted {
			savedBytes += saved.bytes
		}
	}
	e.mutex.Lock()
	e.window.RefundCharge(chargedAt, refundBytes)
	e.failures.RefundCharge(chargedAt, savedBytes)
	e.mutex.Unlock()
	_ = e.saveWindow(refundBytes) // The file then keeps a charge, and the next upload reports the error.
}

func (e *Entry) countUpload(size int, writeErr error) {
	if writeErr == nil {
		e.mutex.Lock()
		defer e.mutex.Unlock()
		e.window.AddCharge(e.config.Runtime.WallTime(), allowance.ComputeCharge(size))
	}
}

// addCharge takes chargeBytes from the allowance. Beyond the failure budget it requires that a write quorum of the record's group has answered.
func (e *Entry) addCharge(chargeBytes int64, hasQuorumAnswered bool) charge {
	announcedDelay := e.excesses.getRemainingTime(e.config.Certificate.Position)
	e.mutex.Lock()
	defer e.mutex.Unlock()
	now := e.config.Runtime.WallTime()
	if delay := max(announcedDelay, e.window.ComputeDelay(now, chargeBytes, e.allowanceBytes)); delay > 0 {
		return charge{err: &api.AllowanceError{
			AllowanceBytes: e.allowanceBytes, UploadedBytes: e.window.SumCharges(now), ChargeBytes: chargeBytes,
			IsAnnounced: announcedDelay > 0, RetryDelay: delay,
		}}
	}
	isBudgeted := e.failures.ComputeDelay(now, chargeBytes, e.allowanceBytes/failureBudgetDivisor) == 0
	if isBudgeted {
		e.failures.AddCharge(now, chargeBytes)
	} else if !hasQuorumAnswered {
		return charge{err: errNoQuorum}
	}
	e.window.AddCharge(now, chargeBytes)
	return charge{bytes: chargeBytes, isBudgeted: isBudgeted}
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

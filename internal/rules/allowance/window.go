// Package allowance has the arithmetic of upload allowances. See journal/decisions/upload-allowances.md.
package allowance

import (
	"slices"
	"time"
)

const (
	// Period is the unscaled time to which an allowance applies.
	Period = 24 * time.Hour
	// minChargeBytes covers a record's index entry and header.
	minChargeBytes = 256
	slotCount      = 24
)

// ComputeCharge returns the part of an allowance that a new record of size bytes uses.
func ComputeCharge(size int) int64 { return int64(max(size, minChargeBytes)) }

// Slot has the charges of 1/24 of a period, which all expire with the latest.
type Slot struct {
	_ struct{} `cbor:",toarray"`
	// ChargedAt is in nanoseconds since the Unix epoch.
	ChargedAt, Bytes int64
}

// Window sums the charges of the last Period. It forgets none before that has passed, so no interval of that length has
// more than the limit that ComputeDelay was given.
type Window struct {
	Period time.Duration
	// Slots is ascending by time, and has at most slotCount+1 elements.
	Slots []Slot
}

func (w *Window) findSlotIndex(unixNano int64) int64 {
	return unixNano / max(int64(w.Period)/slotCount, 1)
}

// expireSlots also moves charges from the future to now, so that a clock that was set back delays uploads by one period at most.
func (w *Window) expireSlots(now time.Time) {
	w.Slots = slices.DeleteFunc(w.Slots, func(slot Slot) bool { return slot.ChargedAt <= now.Add(-w.Period).UnixNano() })
	var futureBytes int64
	for len(w.Slots) > 0 && w.Slots[len(w.Slots)-1].ChargedAt > now.UnixNano() {
		futureBytes, w.Slots = futureBytes+w.Slots[len(w.Slots)-1].Bytes, w.Slots[:len(w.Slots)-1]
	}
	if futureBytes > 0 {
		w.AddCharge(now, futureBytes)
	}
}

// SumCharges returns the bytes that count at now.
func (w *Window) SumCharges(now time.Time) (totalBytes int64) {
	w.expireSlots(now)
	for _, slot := range w.Slots {
		totalBytes += slot.Bytes
	}
	return totalBytes
}

// ComputeDelay returns the time from now until chargeBytes fits into limitBytes: zero if it fits, and Period if it never does.
func (w *Window) ComputeDelay(now time.Time, chargeBytes, limitBytes int64) time.Duration {
	excessBytes := w.SumCharges(now) + chargeBytes - limitBytes
	if excessBytes <= 0 {
		return 0
	}
	for _, slot := range w.Slots {
		if excessBytes -= slot.Bytes; excessBytes <= 0 {
			return time.Unix(0, slot.ChargedAt).Add(w.Period).Sub(now)
		}
	}
	return w.Period
}

// AddCharge counts chargeBytes from now on.
func (w *Window) AddCharge(now time.Time, chargeBytes int64) {
	w.expireSlots(now)
	if len(w.Slots) == 0 || w.findSlotIndex(w.Slots[len(w.Slots)-1].ChargedAt) != w.findSlotIndex(now.UnixNano()) {
		w.Slots = append(w.Slots, Slot{})
	}
	last := &w.Slots[len(w.Slots)-1]
	last.ChargedAt, last.Bytes = now.UnixNano(), last.Bytes+chargeBytes
}

// RefundCharge takes chargeBytes from the earliest charges since chargedAt.
func (w *Window) RefundCharge(chargedAt time.Time, chargeBytes int64) {
	for index, slot := range w.Slots {
		if slot.ChargedAt >= chargedAt.UnixNano() {
			refundBytes := min(slot.Bytes, chargeBytes)
			w.Slots[index].Bytes, chargeBytes = slot.Bytes-refundBytes, chargeBytes-refundBytes
		}
	}
}

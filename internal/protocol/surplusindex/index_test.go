package surplusindex

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/rules/voting"
)

func expectHolders(t *testing.T, index *Index, key record.Key, expectedCount int, isListedExpected bool) {
	t.Helper()
	positions, isListed := index.FindHolders(key, 0, func(placement.Position) voting.Presence { return voting.PresenceMember })
	if len(positions) != expectedCount || isListed != isListedExpected {
		t.Errorf("FindHolders(%.8s) = %v, %v; expected %d holders and %v", key, positions, isListed, expectedCount, isListedExpected)
	}
}

func TestHolderIsListedOnce(t *testing.T) {
	index, position, key := &Index{}, placement.Position{1}, record.Key{1}
	index.ClaimListing(position, record.FullRange, 0)
	index.CancelListing(position, record.FullRange)
	expectHolders(t, index, key, 1, false)
	if !index.ClaimListing(position, record.FullRange, 0) {
		t.Error("ClaimListing() = false after a failed listing, expected true")
	}
	index.FinishListing(position, record.FullRange, []record.Key{key})
	if index.ClaimListing(position, record.FullRange, 0) {
		t.Error("ClaimListing() = true after a finished listing, expected false")
	}
	expectHolders(t, index, key, 1, true)
	expectHolders(t, index, record.Key{2}, 0, false)
	if positions, isListed := index.FindHolders(key, 0, func(placement.Position) voting.Presence { return voting.PresenceGone }); len(positions) > 0 || isListed {
		t.Errorf("FindHolders() = %v, %v for a holder that is gone, expected none", positions, isListed)
	}
}

func TestOverlongListWithholdsNoOtherVote(t *testing.T) {
	index, position, keys := &Index{}, placement.Position{1}, make([]record.Key, MaxKeysPerHolder+1)
	for number := range keys {
		binary.BigEndian.PutUint32(keys[number][:], uint32(number))
	}
	index.ClaimListing(position, record.FullRange, 0)
	index.FinishListing(position, record.FullRange, keys)
	expectHolders(t, index, keys[MaxKeysPerHolder-1], 1, true)
	expectHolders(t, index, keys[MaxKeysPerHolder], 1, false)
}

func TestFullIndexDropsOnlySilentHolders(t *testing.T) {
	index := &Index{Retention: time.Minute}
	for number := range maxHolderCount {
		index.ClaimListing(placement.Position{byte(number), byte(number >> 8)}, record.FullRange, 0)
	}
	expectHolders(t, index, record.Key{}, MaxNamedCount, true)
	for _, elapsed := range []time.Duration{time.Minute, time.Minute + 1} {
		actual := index.ClaimListing(placement.Position{2: 1}, record.FullRange, sched.Instant(0).Add(elapsed))
		if expected := elapsed > index.Retention; actual != expected {
			t.Errorf("ClaimListing() = %v after %v, expected %v", actual, elapsed, expected)
		}
	}
}

func TestHolderWithoutRoomWithholdsVotes(t *testing.T) {
	index, claimed := &Index{Retention: time.Minute}, record.Span(record.Key{1})
	for number := range maxHolderCount {
		index.ClaimListing(placement.Position{byte(number), byte(number >> 8)}, record.Span(record.Key{2}), 0)
	}
	index.ClaimListing(placement.Position{2: 1}, claimed, 0)
	expectHolders(t, index, claimed.First, 0, true)
	expectHolders(t, index, record.Key{3}, 0, false)
	if _, isListed := index.FindHolders(claimed.First, sched.Instant(0).Add(index.Retention+1), nil); isListed {
		t.Error("FindHolders() withholds the vote after Retention without a claim")
	}
}

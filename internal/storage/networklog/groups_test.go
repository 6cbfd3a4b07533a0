package networklog

import (
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/record"
)

func TestEndsOfABatchDecideAsAllItsKeysDo(t *testing.T) {
	omittedCount := 0
	for seed := range uint64(5000) {
		random, ringCount := rand.New(rand.NewPCG(seed, 0)), 1<<(seed%2)
		log := &Log{members: map[placement.Position]*memberHistory{}}
		var holders []placement.Holder
		for _, firstByte := range random.Perm(255)[:8+random.IntN(12)] {
			holder := placement.Holder{Position: placement.Position{byte(firstByte + 1)}}
			if ringCount > 1 {
				holder.Prefixes = placement.NewRingPrefixes([]uint32{uint32(firstByte+1) << 24, random.Uint32() | 1})
			}
			change, first := stateChange{state: State(random.IntN(3))}, random.IntN(256)
			if change.state == StateJoining {
				change.takeovers = []takeover{{ranges: []byte{0: byte(first), prefixSize: byte(min(first+20, 255)), prefixRangeSize - 1: 0}}}
			}
			holders, log.members[holder.Position] = append(holders, holder), &memberHistory{changes: []stateChange{change}}
		}
		log.ring = placement.NewRings(ringCount, holders)
		var batch Batch
		for start, width := random.IntN(256), 1+random.IntN(256); len(batch.Keys) < 10; {
			batch.Keys = append(batch.Keys, record.Key{byte(start + random.IntN(width))})
		}
		slices.SortFunc(batch.Keys, record.Key.Compare)
		batch.Group = log.ring.FindGroup(batch.Keys[random.IntN(2)*random.IntN(len(batch.Keys))])
		expected := log.findOmittedByKey(batch, period{})
		if actual := log.findOmitted(batch, period{}); !reflect.DeepEqual(actual, expected) {
			t.Fatalf("seed %d: findOmitted() = %v, expected %v", seed, actual, expected)
		}
		omittedCount += min(len(expected.Omitted), 1)
	}
	if omittedCount < 500 || omittedCount > 4500 {
		t.Errorf("%d of 5000 groups omit a member, expected both outcomes to be common", omittedCount)
	}
}

package comparison

import (
	"testing"

	"github.com/fenwick-commons/fenwick/internal/core/cellreport"
	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
)

func TestCheckpointOfAMemberThatDeniedARecordDoesNotCount(t *testing.T) {
	runSimulatedTask(t, func(runtime sched.Runtime) {
		records, claimant := createNumberedRecords(2), &identity.Member{}
		c := comparison{
			service: newStoreService(runtime, records[:1]), answers: []sourceAnswer{{member: claimant}},
			claims: map[placement.Position]cellreport.CoverageList{claimant.Position(): {{Keys: record.FullRange}}},
		}
		for index, expectedCount := range []int{1, 0} { // Another member has supplied the first record.
			c.denied = map[*identity.Member][]record.Key{claimant: {records[index].Key}}
			if actual := len(c.listCheckpoints().Claimed); actual != expectedCount {
				t.Errorf("after the denial of record %d, %d claims count, expected %d", index, actual, expectedCount)
			}
		}
	})
}

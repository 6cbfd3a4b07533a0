package store

import (
	"fmt"
	"testing"

	"github.com/fenwick-commons/fenwick/test/knownbug"
)

func TestKnownBugZeroedTombstoneIsALoss(t *testing.T) {
	var symptom error
	runWithStore(t, Options{ArrivalOrder: true}, testCapacityBytes, func(f *fixture) {
		records := makeEqualRecords(1, 3, 100_000)
		f.putEach(records)
		f.restart()
		f.remove(records[:1])
		f.sleep(settleTime)
		f.kill()
		f.applyDamage(fileDamage{kind: damageZeros, name: tombstoneLogName, start: f.log.size - tombstoneSize, end: f.log.size})
		f.check(f.open())
		if f.checkContent(records[1:]); len(f.ListLosses()) > 0 {
			symptom = fmt.Errorf("ListLosses = %q, although no record is missing", f.ListLosses())
		}
	})
	knownbug.Expect(t, "K66", symptom)
}

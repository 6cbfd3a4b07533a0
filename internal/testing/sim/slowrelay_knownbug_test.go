package sim

import (
	"fmt"
	"testing"
	"time"
)

func TestKnownBugTwoSlowUplinksDelayLargeUploads(t *testing.T) {
	t.Parallel()
	const uploadCount, size, limit = 7, 1_000_000, 500 * time.Millisecond
	runKnownBug(t, "slow-uplinks-delay-large-uploads", guardMemberCount, func(f *guardFixture) error {
		entry, slowest := f.getGroup()[groupSize-1], time.Duration(0)
		elapsed := f.measureWriteBurst(entry, 1, size)
		f.require(elapsed < limit, "the upload without slow members took %v, expected under %v", elapsed, limit)
		for _, limited := range f.getGroup()[:2] {
			f.limitRelay(slowUplinkBytesPerSecond, func(sender, _ *member) bool { return sender == limited })
		}
		for range uploadCount {
			slowest = max(slowest, f.measureWriteBurst(entry, 1, size))
		}
		if slowest >= limit {
			return fmt.Errorf("the slowest upload took %v, and %v without slow members", slowest, elapsed)
		}
		return nil
	})
}

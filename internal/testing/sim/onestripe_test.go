package sim

import (
	"strings"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/testing/memfs"
	"github.com/fenwick-commons/fenwick/internal/testing/simnet"
)

// A record of 60 kB takes one round trip for its size, and one for its parts, which one holder sends. See journal/decisions/read-connections.md.
func TestReadOfOneDistantStripe(t *testing.T) {
	t.Parallel()
	const recordSize, roundTrip = 60_000, 80 * time.Millisecond
	saveRecord := func(f *guardFixture) *trackedRecord {
		tracked := f.createRecordOfSize(recordSize)
		f.requireUpload(tracked)
		f.useDistantLinks()
		return tracked
	}
	runGuardTest(t, "overlaps the disk read with a round trip", guardMemberCount, func(f *guardFixture) {
		tracked, hasRead := saveRecord(f), map[*member]bool{}
		for _, holder := range f.getGroup() {
			holder.disk.trigger = func(operation memfs.Operation, name string) {
				hasRead[holder] = hasRead[holder] || operation == memfs.OperationRead && strings.HasPrefix(name, storeDirectory)
			}
		}
		requestCount := 0
		f.addFilter(wire.MethodReadPart, func(packet *simnet.Packet, _, receiver *member) {
			if packet.Request == nil {
				requestCount++
				f.require(hasRead[receiver], "%v had not read from its store when it was asked for a part", receiver)
			}
		})
		f.requireDownload(tracked)
		f.require(requestCount > 0, "no part was requested")
	})
	runGuardTest(t, "asks a second holder for a lost part", guardMemberCount, func(f *guardFixture) {
		tracked, replyCount := saveRecord(f), 0
		f.addFilter(wire.MethodReadPart, func(packet *simnet.Packet, _, _ *member) {
			if packet.Request == nil {
				return
			} else if replyCount++; replyCount == 1 {
				packet.Delay += time.Second
			}
		})
		elapsed, limit := f.requireDownload(tracked), 5*roundTrip
		f.require(elapsed < limit, "the read took %v, expected under %v", elapsed, limit)
	})
}

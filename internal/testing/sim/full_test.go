package sim

import (
	"math"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/testing/simnet"
)

func TestFullMemberIsSentNoRecords(t *testing.T) {
	t.Parallel()
	// Each function leaves m with room for at most 2 more records, and returns the function that undoes that.
	for name, fill := range map[string]func(f *guardFixture, m *member) (free func()){
		"quota": func(f *guardFixture, m *member) func() {
			f.setCapacity([]*member{m}, 192<<10)
			return func() { f.setCapacity([]*member{m}, defaultCapacityBytes) }
		},
		"filesystem": func(f *guardFixture, m *member) func() {
			f.limitFilesystems([]*member{m})
			return func() { m.disk.fs.SetLimit(math.MaxInt64) }
		},
	} {
		runGuardTest(t, name, guardMemberCount, func(f *guardFixture) {
			full := f.nearest[:2:2]
			frees := []func(){fill(f, full[0]), fill(f, full[1])}
			f.sleep(settleDuration)
			for range 20 {
				f.callThrough(f.getFarthest(), f.writeRecord, f.createRecordInGroup())
			}
			// The displaced member now needs a proof from a full one, so it pushes the records that they also try to fetch.
			displaced := f.nearest[groupSize-1]
			f.joinAtKey()
			f.sleep(f.networkFile.DepartureTimeout())
			sentBytes := 0
			for _, method := range []wire.Method{wire.MethodFetch, wire.MethodFetchPart, wire.MethodPush} {
				f.addFilter(method, func(packet *simnet.Packet, _, _ *member) { sentBytes += len(packet.Message.Body) })
			}
			f.sleep(time.Minute)
			f.require(displaced.run.node.GetStatus().SurplusCount > 0 && len(full[0].run.node.GetStatus().Alarms) > 0, "%v is not full, or blocks no surplus", full[0])
			f.require(sentBytes == 0, "%d bytes of records were transferred in a minute, expected none", sentBytes)
			for _, free := range frees {
				free()
			}
			f.checkConvergence()
			f.require(sentBytes > 0, "no record was transferred once the members had space")
		})
	}
}

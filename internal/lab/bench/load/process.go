package load

import (
	"sync"

	"github.com/fenwick-commons/fenwick/internal/lab/bench/load/internal/rawio"
)

// ballastBytes is added to the live heap, and is never touched. The generator's heap is otherwise so small that it collects every second
// at the peak read rate, and the backlog of one collection can start thousands of dials. See journal/decisions/load-generator.md.
const ballastBytes = 256 << 20

// prepareProcess removes the two causes of stalls in the generator's own process. It retains the ballast.
var prepareProcess = sync.OnceValue(func() []byte {
	rawio.ReserveDescriptors(2 * maxPendingCount)
	return make([]byte, ballastBytes)
})

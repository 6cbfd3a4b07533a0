package p2p

// handlerStackBytes fits the calls of a write or a read, down to the encryption of the reply.
const handlerStackBytes = 12 << 10

// growStack extends the stack of a new goroutine once, while it has no frames to adjust. Otherwise it is copied
// up to three times from deep inside the handler. See journal/wake-ups.md. index must be 0.
//
//go:noinline
func growStack(index int) byte {
	var frame [handlerStackBytes]byte
	return frame[index]
}

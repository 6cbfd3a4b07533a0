package p2p

import (
	"sync"

	"github.com/libp2p/go-libp2p/core/network"
)

// A relay carries thousands of circuits, nearly all idle. yamux gives each stream a receive window of 256 KiB, but that holds no memory
// while the stream's reader waits for data. So a member's stream is charged for its window only between two reads.
const (
	initialStreamWindow = 256 << 10
	// idleStreamBytes covers a circuit's copy buffer and goroutine in one direction.
	idleStreamBytes = 28 << 10
	// Beyond maxMemberWindowBytes, which refuses new streams, the existing ones may take windowOverdraftBytes.
	windowOverdraftBytes = 256 << 20
)

// meteredStream charges its receive window to a counter while no Read is in progress.
type meteredStream struct {
	network.MuxedStream
	windows *counter

	mutex               sync.Mutex // protects the fields below
	isCharged, isClosed bool
}

func newMeteredStream(stream network.MuxedStream, windows *counter) *meteredStream {
	metered := &meteredStream{MuxedStream: stream, windows: windows}
	metered.setCharged(true)
	return metered
}

// setCharged reports whether the counter is within its overdraft.
func (s *meteredStream) setCharged(isCharged bool) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var change int64
	if isCharged = isCharged && !s.isClosed; isCharged && !s.isCharged {
		change = initialStreamWindow
	} else if !isCharged && s.isCharged {
		change = -initialStreamWindow
	}
	s.isCharged = isCharged
	return s.windows.used.Add(change) <= s.windows.limit+windowOverdraftBytes
}

// Read resets the stream if its window no longer fits.
func (s *meteredStream) Read(buffer []byte) (int, error) {
	s.setCharged(false)
	byteCount, err := s.MuxedStream.Read(buffer)
	if err == nil && !s.setCharged(true) {
		_ = s.Reset()
		return 0, s.windows.newLimitError()
	}
	return byteCount, err
}

func (s *meteredStream) releaseWindow() {
	s.mutex.Lock()
	s.isClosed = true
	s.mutex.Unlock()
	s.setCharged(false)
}

func (s *meteredStream) Close() error {
	s.releaseWindow()
	return s.MuxedStream.Close()
}

func (s *meteredStream) Reset() error {
	s.releaseWindow()
	return s.MuxedStream.Reset()
}

func (s *meteredStream) ResetWithError(code network.StreamErrorCode) error {
	s.releaseWindow()
	return s.MuxedStream.ResetWithError(code)
}

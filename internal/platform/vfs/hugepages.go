package vfs

import (
	"sync"
	"time"
)

const (
	hugePageBytes = 2 << 20
	// HugeBufferBytes is the size of a result of AcquireHugeBuffer.
	HugeBufferBytes = 4 * hugePageBytes
	// hugeBufferLifetime is how long an unused buffer keeps its memory.
	hugeBufferLifetime = 2 * time.Second
)

// idleHugeBuffer is unmapped by its timer, unless that is stopped in time.
type idleHugeBuffer struct {
	mapping []byte
	timer   *time.Timer
}

// idleHugeBuffers ends with the most recently used one.
var idleHugeBuffers struct {
	mutex sync.Mutex
	stack []idleHugeBuffer
}

// AcquireHugeBuffer returns an aligned buffer outside the Go heap, which must not be used after release. A direct read into
// huge pages takes few segments of a device's queue. buffer is nil if the system has none.
func AcquireHugeBuffer() (buffer []byte, release func()) {
	mapping := takeIdleMapping()
	if mapping == nil {
		mapping = mapHugePages(HugeBufferBytes + hugePageBytes)
	}
	if mapping == nil {
		return nil, nil
	}
	return mapping[getPadding(mapping, hugePageBytes):][:HugeBufferBytes], func() {
		idle := idleHugeBuffer{mapping, time.AfterFunc(hugeBufferLifetime, func() { releasePages(mapping) })}
		idleHugeBuffers.mutex.Lock()
		defer idleHugeBuffers.mutex.Unlock()
		idleHugeBuffers.stack = append(idleHugeBuffers.stack, idle)
	}
}

func takeIdleMapping() []byte {
	pool := &idleHugeBuffers
	pool.mutex.Lock()
	defer pool.mutex.Unlock()
	for len(pool.stack) > 0 {
		last := pool.stack[len(pool.stack)-1]
		pool.stack = pool.stack[:len(pool.stack)-1]
		if last.timer.Stop() {
			return last.mapping
		}
	}
	return nil
}

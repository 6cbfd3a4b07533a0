package batchhash

import (
	"crypto/sha256"
	"encoding/binary"
	"math"
)

const (
	maxLaneCount = 16
	blockSize    = sha256.BlockSize
	// lengthSize is the size of the bit count that ends a padded message.
	lengthSize = 8
	// maxStepBytes bounds one call of a kernel for each lane, because Go cannot preempt assembly code.
	maxStepBytes = 64 << 10
)

// kernel describes an implementation of compress.
type kernel struct {
	laneCount int
	// minBusyLaneCount is the mean number of lanes in use below which a narrower kernel or crypto/sha256 is about as fast.
	minBusyLaneCount float64
}

var kernels = listKernels()

// hashState is the eight words of SHA-256, and laneState has each word for every lane.
type (
	hashState [8]uint32
	laneState [8][maxLaneCount]uint32
)

// prefix is the state after the bytes, a whole number of blocks, that precede every message.
type prefix struct {
	state hashState
	size  int
}

// emptyPrefix has the initial value of FIPS 180-4, section 5.3.3.
var emptyPrefix = prefix{state: hashState{0x6a09e667, 0xbb67ae85, 0x3c6ef372, 0xa54ff53a, 0x510e527f, 0x9b05688c, 0x1f83d9ab, 0x5be0cd19}}

// lanes hashes laneCount messages at a time. A lane reads the whole blocks of its message in place, and then a padded copy of the rest.
type lanes struct {
	laneCount int
	state     laneState
	// position counts the bytes hashed in each lane. A lane reads its input while position goes from its start to its end.
	inputs       [maxLaneCount]*byte
	starts, ends [maxLaneCount]int
	position     int

	messageIndexes [maxLaneCount]int
	tails          [maxLaneCount][2 * blockSize]byte
	// tailSizes is the size of the tail that a lane has yet to start, or zero.
	tailSizes [maxLaneCount]int
}

// idleEnd is the end of a lane without a message.
const idleEnd = math.MaxInt

func (l *lanes) setState(lane int, state *hashState) {
	for index, word := range state {
		l.state[index][lane] = word
	}
}

func (l *lanes) setInput(lane int, blocks []byte) {
	l.inputs[lane], l.starts[lane], l.ends[lane] = &blocks[0], l.position, l.position+len(blocks)
}

func (l *lanes) startMessage(lane int, start *prefix, message []byte) {
	l.setState(lane, &start.state)
	bodySize, tail := len(message)&^(blockSize-1), &l.tails[lane]
	*tail = [2 * blockSize]byte{}
	restSize := copy(tail[:], message[bodySize:])
	tail[restSize] = 0x80
	tailSize := (restSize + lengthSize + blockSize) &^ (blockSize - 1)
	binary.BigEndian.PutUint64(tail[tailSize-lengthSize:], 8*uint64(start.size+len(message)))
	if l.tailSizes[lane] = tailSize; bodySize > 0 {
		l.setInput(lane, message[:bodySize])
	} else {
		l.startTail(lane)
	}
}

func (l *lanes) startTail(lane int) {
	l.setInput(lane, l.tails[lane][:l.tailSizes[lane]])
	l.tailSizes[lane] = 0
}

// advance hashes at most until the first lane reaches its end, and returns false if every lane is idle.
func (l *lanes) advance() bool {
	end, first := idleEnd, 0
	for lane, laneEnd := range l.ends[:l.laneCount] {
		if laneEnd < end {
			end, first = laneEnd, lane
		}
	}
	if end == idleEnd {
		return false
	}
	var offsets [maxLaneCount]int
	for lane := range l.laneCount {
		if l.ends[lane] == idleEnd { // It must read valid memory too.
			l.inputs[lane], l.starts[lane] = l.inputs[first], l.starts[first]
		}
		offsets[lane] = l.position - l.starts[lane]
	}
	end = min(end, l.position+maxStepBytes)
	compress(l.laneCount, &l.state, &l.inputs, &offsets, (end-l.position)/blockSize)
	l.position = end
	return true
}

// hashMessages sets sums[index] to the SHA-256 of start and getMessage(index), for each index in order. A message may overlap its own sum.
func (l *lanes) hashMessages(start *prefix, order []int, getMessage func(index int) []byte, sums []Sum) {
	for lane := range l.laneCount {
		l.messageIndexes[lane], l.ends[lane] = -1, 0
	}
	l.position = 0
	for isActive := true; isActive; isActive = l.advance() {
		for lane := range l.laneCount {
			if l.ends[lane] != l.position {
				continue
			}
			if l.tailSizes[lane] > 0 {
				l.startTail(lane)
				continue
			}
			if index := l.messageIndexes[lane]; index >= 0 {
				for word := range l.state {
					binary.BigEndian.PutUint32(sums[index][4*word:], l.state[word][lane])
				}
			}
			if l.ends[lane] = idleEnd; len(order) > 0 {
				l.messageIndexes[lane], order = order[0], order[1:]
				l.startMessage(lane, start, getMessage(l.messageIndexes[lane]))
			}
		}
	}
}

// computePrefix returns the prefix that consists of block.
func (l *lanes) computePrefix(block *[blockSize]byte) prefix {
	l.laneCount = kernels[len(kernels)-1].laneCount
	for lane := range l.laneCount {
		l.setState(lane, &emptyPrefix.state)
		l.setInput(lane, block[:])
	}
	l.advance()
	result := prefix{size: blockSize}
	for word := range result.state {
		result.state[word] = l.state[word][0]
	}
	return result
}

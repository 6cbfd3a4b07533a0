package p2p

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/fenwick-commons/fenwick/internal/peer/transport"
)

const (
	// wireVersion is part of the protocol name that the TLS handshake negotiates. It stays at 6, because a change would
	// need every node stopped: messages grow as package codec describes, and a new frame type needs a new feature level.
	wireVersion     = 6
	frameHeaderSize = 28
	// maxChunkSize is the largest payload of one frame.
	maxChunkSize = 64 << 10
)

var errMalformedFrame = errors.New("malformed frame")

type frameType uint8

const (
	// frameRequest and frameReply start a message, and frameContinuation carries the next chunk of the message in its lane.
	frameRequest frameType = iota + 1
	frameReply
	frameContinuation
	// frameAbort discards the incomplete message in its lane.
	frameAbort
	// frameRefusal ends a request without a reply. Its kind is a refusal reason.
	frameRefusal
	framePing
	framePong
	// frameGoAway states that the sender has no call in flight on the connection and will start none.
	frameGoAway
	// frameTunnel carries bytes of the yamux session that serves libp2p's own protocols.
	frameTunnel
	// frameProgress states that the sender has read bytes of a large message.
	frameProgress
	// frameCheckpoint follows bodySize bytes that count against the sender's window. frameAcknowledgement repeats its fields,
	// with its queueing delay in timeoutMillis.
	frameCheckpoint
	frameAcknowledgement
	// frameHandlerRunning states that the handler of a request has run for transport.ProgressInterval, and frameHandlerReturned that it has then returned.
	frameHandlerRunning
	frameHandlerReturned
	// frameDialRequest asks the receiver to dial the sender's advertised addresses.
	frameDialRequest
	// frameAddressRequest asks for a frameAddressReply, which has the IP address from which the requester is connected.
	frameAddressRequest
	frameAddressReply
	// frameNoOtherRelay precedes a request for a reservation that would be the sender's only one.
	frameNoOtherRelay
)

// flagReportSlowHandler asks for frameHandlerRunning and frameHandlerReturned.
const flagReportSlowHandler = 1

// The reasons in a frameRefusal.
const (
	refusalOverloaded uint8 = iota
	refusalNotServing
	refusalExpired
)

// A lane is a FIFO queue of the messages of one class and size tier. Chunks of different lanes interleave,
// so a message waits only for messages of its own class and of similar size.
type lane uint8

const (
	tierCount        = 3
	maxSmallSize     = 32 << 10
	maxMediumSize    = 512 << 10
	messageLaneCount = lane(transport.ClassCount) * tierCount
	tunnelLane       = messageLaneCount
	laneCount        = messageLaneCount + 1
)

func selectLane(class transport.Class, size int) lane {
	first := lane(class) * tierCount
	switch {
	case size <= maxSmallSize:
		return first
	case size <= maxMediumSize:
		return first + 1
	}
	return first + 2
}

// getClass returns the class whose priority the lane has.
func (l lane) getClass() transport.Class {
	if l == tunnelLane {
		return transport.ClassWrite
	}
	return transport.Class(l / tierCount)
}

// frameHeader precedes payloadSize bytes of payload. docs/networking.md specifies the encoding.
type frameHeader struct {
	frameType   frameType
	lane        lane
	kind        uint8
	payloadSize uint32
	callID      uint32
	// flags is 0, or flagReportSlowHandler in a request.
	flags uint8
	// timeoutMillis is the remaining timeout of a request.
	timeoutMillis uint32
	// headerSize and bodySize are those of the whole message.
	headerSize, bodySize uint32
	// sentAtMillis is the sender's monotonic clock in a request or reply. It wraps around.
	sentAtMillis uint32
}

func (h frameHeader) getMessageSize() int { return int(h.headerSize) + int(h.bodySize) }

func (h frameHeader) appendTo(buffer []byte) []byte {
	buffer = append(buffer, byte(h.frameType), byte(h.lane), h.kind, h.flags)
	for _, field := range [...]uint32{h.payloadSize, h.callID, h.timeoutMillis, h.headerSize, h.bodySize, h.sentAtMillis} {
		buffer = binary.BigEndian.AppendUint32(buffer, field)
	}
	return buffer
}

// parseFrameHeader checks every limit that does not depend on earlier frames.
func parseFrameHeader(encoded *[frameHeaderSize]byte) (frameHeader, error) {
	h := frameHeader{
		frameType:     frameType(encoded[0]),
		lane:          lane(encoded[1]),
		kind:          encoded[2],
		flags:         encoded[3],
		payloadSize:   binary.BigEndian.Uint32(encoded[4:]),
		callID:        binary.BigEndian.Uint32(encoded[8:]),
		timeoutMillis: binary.BigEndian.Uint32(encoded[12:]),
		headerSize:    binary.BigEndian.Uint32(encoded[16:]),
		bodySize:      binary.BigEndian.Uint32(encoded[20:]),
		sentAtMillis:  binary.BigEndian.Uint32(encoded[24:]),
	}
	isValid := h.lane < messageLaneCount && (h.flags == 0 || h.flags == flagReportSlowHandler && h.frameType == frameRequest) && h.payloadSize <= maxChunkSize
	switch h.frameType {
	case frameRequest, frameReply:
		isValid = isValid && h.headerSize <= transport.MaxHeaderSize && h.bodySize <= transport.MaxBodySize &&
			int(h.payloadSize) <= h.getMessageSize() && h.lane == selectLane(h.lane.getClass(), h.getMessageSize())
	case frameContinuation, frameTunnel:
		isValid = isValid && h.payloadSize > 0
	case frameAbort, frameRefusal, framePing, framePong, frameGoAway, frameProgress, frameCheckpoint, frameAcknowledgement, frameHandlerRunning, frameHandlerReturned,
		frameDialRequest, frameAddressRequest, frameAddressReply, frameNoOtherRelay:
		isValid = isValid && h.payloadSize == 0
	default:
		isValid = false
	}
	if !isValid {
		return frameHeader{}, fmt.Errorf("%w: %+v", errMalformedFrame, h)
	}
	return h, nil
}

func getMessageSize(message transport.Message) int { return len(message.Header) + len(message.Body) }

func checkMessageSize(message transport.Message) error {
	if len(message.Header) > transport.MaxHeaderSize || len(message.Body) > transport.MaxBodySize {
		return fmt.Errorf("message has a header of %d bytes and a body of %d bytes, the limits are %d and %d",
			len(message.Header), len(message.Body), transport.MaxHeaderSize, transport.MaxBodySize)
	}
	return nil
}

package schema

import (
	"encoding/binary"
	"fmt"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/record"
)

const (
	// MaxBatchReadCount keeps the URL of GET /v1/batch within the 8 KiB that proxies accept by default.
	MaxBatchReadCount = 100
	// FrameHeaderSize is the size of a frame's key and length.
	FrameHeaderSize = record.KeySize + 4
	// errorFlag is the highest bit of a frame's length.
	errorFlag = 1 << 31
)

// Frame is one record in the body of POST /v1/batch, or in the response of GET /v1/batch.
type Frame struct {
	Key record.Key
	// IsError tells that Payload is an Error in JSON, and not the record. Only a response has such frames.
	IsError bool
	Payload []byte
}

// AppendFrame appends the encoding of frame to body.
func AppendFrame(body []byte, frame Frame) []byte {
	length := uint32(len(frame.Payload))
	if frame.IsError {
		length |= errorFlag
	}
	return append(binary.BigEndian.AppendUint32(append(body, frame.Key[:]...), length), frame.Payload...)
}

// DecodeFrames splits body into at most api.MaxBatchCount frames, which share its bytes.
func DecodeFrames(body []byte) (frames []Frame, err error) {
	for len(body) > 0 {
		if len(frames) == api.MaxBatchCount {
			return nil, fmt.Errorf("body has more than %d frames", api.MaxBatchCount)
		}
		if len(body) < FrameHeaderSize {
			return nil, fmt.Errorf("frame %d has %d bytes, expected a key of %d bytes and a length of 4", len(frames), len(body), record.KeySize)
		}
		key, field, remainder := record.Key(body), binary.BigEndian.Uint32(body[record.KeySize:]), body[FrameHeaderSize:]
		length := int(field &^ errorFlag)
		if length > len(remainder) {
			return nil, fmt.Errorf("frame %d has the length %d, but %d bytes remain", len(frames), length, len(remainder))
		}
		frames, body = append(frames, Frame{key, field&errorFlag != 0, remainder[:length:length]}), remainder[length:]
	}
	return frames, nil
}

// BatchWriteResponse is the response of POST /v1/batch, with one result per frame, in order.
type BatchWriteResponse struct {
	Results []BatchWriteResult `json:"results"`
}

// BatchWriteResult has the HTTP status and the error of a single upload. It omits the replicas, which would be half as large as a record of 1 KB.
type BatchWriteResult struct {
	Key     record.Key `json:"key"`
	Size    int        `json:"size"`
	Status  int        `json:"status"`
	Code    Code       `json:"code,omitempty"`
	Message string     `json:"error,omitempty"`
	// AwaitedMembers is as in Error.
	AwaitedMembers []placement.Position `json:"awaited_members,omitempty"`
}

// BatchError is the payload of a Frame with IsError.
type BatchError struct {
	Status int `json:"status"`
	Error
}

// ConfirmResponse is the response of POST /v1/confirm, with one element per key of a CheckRequest, in order.
type ConfirmResponse struct {
	Saved []bool `json:"saved"`
}

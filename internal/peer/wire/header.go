package wire

import (
	"github.com/fenwick-commons/fenwick/internal/core/codec"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
)

// Encode returns the message of the given method or status with header.
func Encode[Kind Method | Status, Header any](kind Kind, header *Header) transport.Message {
	return transport.Message{Kind: uint8(kind), Header: codec.Encode(header)}
}

// Decode parses the header of message, and allocates in proportion to it.
func Decode[Header any](message transport.Message) (*Header, error) {
	var header Header
	if err := codec.Decode(message.Header, &header); err != nil {
		return nil, err
	}
	return &header, nil
}

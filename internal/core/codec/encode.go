package codec

import (
	"bytes"
	"encoding"
	"encoding/binary"
	"fmt"
	"math"
	"reflect"
	"sync"
)

// maxPooledBytes exceeds a page of member records. A pool that is in constant use never frees a larger buffer.
const maxPooledBytes = 1 << 20

var encodeBuffers = sync.Pool{New: func() any { return new([]byte) }}

// Encode returns the bytes that cbor.Marshal would, which is slower: see journal/decisions/simulator-speed.md.
func Encode[Value any](value *Value) []byte {
	buffer := encodeBuffers.Get().(*[]byte)
	*buffer = appendValue((*buffer)[:0], reflect.ValueOf(value).Elem(), getLayout(reflect.TypeFor[Value]()))
	if cap(*buffer) > maxPooledBytes {
		return *buffer
	}
	defer encodeBuffers.Put(buffer)
	return bytes.Clone(*buffer)
}

// appendValue appends the addressable value, whose type has valueLayout.
func appendValue(data []byte, value reflect.Value, valueLayout *layout) []byte {
	switch valueLayout.kind {
	case layoutBool:
		if value.Bool() {
			return append(data, cborTrue)
		}
		return append(data, cborFalse)
	case layoutUnsigned:
		return appendHead(data, cborUnsignedType, value.Uint())
	case layoutSigned:
		if value.Int() < 0 {
			return appendHead(data, cborNegativeType, uint64(^value.Int()))
		}
		return appendHead(data, cborUnsignedType, uint64(value.Int()))
	case layoutString:
		return append(appendHead(data, cborTextStringType, uint64(value.Len())), value.String()...)
	case layoutByteArray:
		return appendByteString(data, value.Bytes())
	case layoutBinary:
		return appendByteString(data, requireEncoded(value.Addr().Interface().(encoding.BinaryMarshaler).MarshalBinary()))
	case layoutStruct:
		data = appendHead(data, cborArrayType, uint64(len(valueLayout.fields)))
		for _, field := range valueLayout.fields {
			data = appendValue(data, value.Field(field.index), field.layout)
		}
		return data
	}
	switch {
	case value.Kind() != reflect.Array && value.IsNil():
		return append(data, cborNull)
	case valueLayout.kind == layoutPointer:
		return appendValue(data, value.Elem(), valueLayout.element)
	case valueLayout.kind == layoutByteSlice:
		return appendByteString(data, value.Bytes())
	}
	data = appendHead(data, cborArrayType, uint64(value.Len()))
	for index := range value.Len() {
		data = appendValue(data, value.Index(index), valueLayout.element)
	}
	return data
}

func requireEncoded(encoded []byte, err error) []byte {
	if err != nil {
		panic(fmt.Errorf("encode a value: %w", err))
	}
	return encoded
}

func appendByteString(data, content []byte) []byte {
	return append(appendHead(data, cborByteStringType, uint64(len(content))), content...)
}

// appendHead appends the shortest head of an item of itemType with argument.
func appendHead(data []byte, itemType majorType, argument uint64) []byte {
	switch first := byte(itemType) << 5; {
	case argument < cborOneByteArgument:
		return append(data, first+byte(argument))
	case argument <= math.MaxUint8:
		return append(data, first+cborOneByteArgument, byte(argument))
	case argument <= math.MaxUint16:
		return binary.BigEndian.AppendUint16(append(data, first+cborOneByteArgument+1), uint16(argument))
	case argument <= math.MaxUint32:
		return binary.BigEndian.AppendUint32(append(data, first+cborOneByteArgument+2), uint32(argument))
	default:
		return binary.BigEndian.AppendUint64(append(data, first+cborEightByteArgument), argument)
	}
}

// Package codec encodes peer messages and member records in a subset of CBOR, with each struct as the array of its fields.
//
// A released struct changes only by fields at its end. An older build skips those, and a newer one reads them as zero
// if they are missing, so the zero value must mean the old behaviour. A build that passes a value on drops the fields
// that it has skipped. A signed or relayed type therefore has a byte string for its later fields, such as
// identity.Member.Extension, which every build keeps verbatim.
package codec

import (
	"encoding"
	"fmt"
	"reflect"
	"sync"
)

// majorType is the top 3 bits of the first byte of a CBOR item (RFC 8949, section 3).
type majorType byte

const (
	cborUnsignedType majorType = iota
	cborNegativeType
	cborByteStringType
	cborTextStringType
	cborArrayType
	// cborSimpleType has the booleans and null.
	cborSimpleType majorType = 7
)

const (
	cborFalse = 0xf4
	cborTrue  = 0xf5
	cborNull  = 0xf6
	// The low 5 bits of the first byte are the item's argument, or from cborOneByteArgument on select an argument of 1, 2, 4 or 8 bytes.
	cborOneByteArgument   = 24
	cborEightByteArgument = 27
)

// layoutKind selects how a type is encoded.
type layoutKind uint8

const (
	layoutBool layoutKind = iota
	layoutUnsigned
	layoutSigned
	layoutString
	// layoutByteArray is a byte string of the array's length, whatever methods the type has.
	layoutByteArray
	layoutByteSlice
	// layoutBinary is the byte string of an encoding.BinaryMarshaler.
	layoutBinary
	layoutPointer
	// layoutList is a slice or an array.
	layoutList
	layoutStruct
)

// layout describes the encoding of a type.
type layout struct {
	kind layoutKind
	// element is set for layoutPointer and layoutList, and fields for layoutStruct.
	element *layout
	fields  []fieldLayout
}

type fieldLayout struct {
	index  int
	layout *layout
}

// layouts caches the *layout of each reflect.Type.
var layouts sync.Map

func getLayout(valueType reflect.Type) *layout {
	cached, ok := layouts.Load(valueType)
	if !ok {
		cached, _ = layouts.LoadOrStore(valueType, buildLayout(valueType))
	}
	return cached.(*layout)
}

// buildLayout panics for a type whose allocation Decode cannot bound, so that the first test of such a message fails.
// A type with its own unmarshaling method bounds its own allocation.
func buildLayout(valueType reflect.Type) *layout {
	switch kind, zero, pointerType := valueType.Kind(), reflect.Zero(valueType), reflect.PointerTo(valueType); {
	case kind == reflect.Array && valueType.Elem().Kind() == reflect.Uint8:
		return &layout{kind: layoutByteArray}
	case pointerType.Implements(reflect.TypeFor[encoding.BinaryUnmarshaler]()):
		return &layout{kind: layoutBinary}
	case kind == reflect.Bool:
		return &layout{kind: layoutBool}
	case zero.CanUint():
		return &layout{kind: layoutUnsigned}
	case zero.CanInt():
		return &layout{kind: layoutSigned}
	case kind == reflect.String:
		return &layout{kind: layoutString}
	case kind == reflect.Slice && valueType.Elem().Kind() == reflect.Uint8:
		return &layout{kind: layoutByteSlice}
	case kind == reflect.Slice, kind == reflect.Array:
		return &layout{kind: layoutList, element: buildLayout(valueType.Elem())}
	case kind == reflect.Pointer:
		return &layout{kind: layoutPointer, element: buildLayout(valueType.Elem())}
	case kind == reflect.Struct:
		return buildStructLayout(valueType)
	}
	panic(fmt.Sprintf("message type %v is a %v, expected a boolean, an integer, a string, a list or a struct", valueType, valueType.Kind()))
}

func buildStructLayout(structType reflect.Type) *layout {
	if marker, _ := structType.FieldByName("_"); marker.Tag.Get("cbor") != ",toarray" {
		panic(fmt.Sprintf("message type %v is encoded as a map, expected the option toarray", structType))
	}
	var fields []fieldLayout
	for index := range structType.NumField() {
		if field := structType.Field(index); field.Anonymous || field.IsExported() && field.Tag.Get("cbor") != "" {
			panic(fmt.Sprintf("field %s of message type %v is embedded or has a cbor tag, expected a plain field", field.Name, structType))
		} else if field.IsExported() {
			fields = append(fields, fieldLayout{index, buildLayout(field.Type)})
		}
	}
	return &layout{kind: layoutStruct, fields: fields}
}

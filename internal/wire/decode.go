package wire

import (
	"encoding"
	"errors"
	"fmt"
	"io"
	"reflect"
	"slices"
	"sync"

	"github.com/fxamacker/cbor/v2"

	"github.com/fenwick-commons/fenwick/internal/transport"
)

// The lists of a header may take maxExpansionFactor bytes of memory for each of its bytes, plus minBudgetBytes.
const (
	maxExpansionFactor = 8
	minBudgetBytes     = 4096
)

// The parts of CBOR (RFC 8949, section 3) that frame a list.
const (
	cborByteStringType = 2
	cborArrayType      = 4
	cborNull           = 0xf6
)

// Decode parses the header of message. For every Header type it allocates in proportion to the input.
//
// The CBOR library alone does not: it allocates a whole element for each byte of a list, and an error for each invalid element.
// So Decode reads the lists itself, within a budget and up to the first error, and passes only values without lists to the library.
func Decode[Header any](message transport.Message) (*Header, error) {
	var header Header
	d := decoder{data: message.Header, budgetBytes: minBudgetBytes + maxExpansionFactor*uint64(len(message.Header))}
	err := d.decodeValue(reflect.ValueOf(&header).Elem(), getLayout(reflect.TypeFor[Header]()))
	if err == nil && len(d.data) > 0 {
		err = fmt.Errorf("%d bytes follow the value", len(d.data))
	}
	if err != nil {
		return nil, fmt.Errorf("decode %v: %w", reflect.TypeFor[Header](), err)
	}
	return &header, nil
}

// layout describes a type that contains a list or a pointer. Any other type has a nil layout.
type layout struct {
	// element is set for a slice, an array or a pointer, and fields for a struct.
	element *layout
	fields  []fieldLayout
	// isPacked marks a slice that is encoded as a byte string. The library would also accept an array for it.
	isPacked bool
}

type fieldLayout struct {
	index  int
	layout *layout
}

// layouts caches the *layout of each reflect.Type.
var layouts sync.Map

func getLayout(headerType reflect.Type) *layout {
	cached, ok := layouts.Load(headerType)
	if !ok {
		cached, _ = layouts.LoadOrStore(headerType, buildLayout(headerType))
	}
	return cached.(*layout)
}

// buildLayout panics for a type whose allocation Decode cannot bound, so that the first test of such a message fails.
// A type with its own unmarshaling method bounds its own allocation.
func buildLayout(valueType reflect.Type) *layout {
	pointerType := reflect.PointerTo(valueType)
	isBinary := pointerType.Implements(reflect.TypeFor[encoding.BinaryUnmarshaler]())
	if isBinary && valueType.Kind() == reflect.Slice {
		return &layout{isPacked: true}
	}
	if isBinary || pointerType.Implements(reflect.TypeFor[cbor.Unmarshaler]()) {
		return nil
	}
	switch valueType.Kind() {
	case reflect.Pointer, reflect.Slice:
		return &layout{element: buildLayout(valueType.Elem())}
	case reflect.Array:
		if valueType.Elem().Kind() != reflect.Uint8 {
			return &layout{element: buildLayout(valueType.Elem())}
		}
	case reflect.Struct:
		return buildStructLayout(valueType)
	case reflect.Map, reflect.Interface:
		panic(fmt.Sprintf("message type %v is a %v, expected a slice or a struct", valueType, valueType.Kind()))
	}
	return nil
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
	if !slices.ContainsFunc(fields, func(field fieldLayout) bool { return field.layout != nil }) {
		return nil
	}
	return &layout{fields: fields}
}

// decoder has the remaining input and the remaining budget of one header.
type decoder struct {
	data        []byte
	budgetBytes uint64
}

// decodeValue fills the zero value target, whose type has targetLayout.
func (d *decoder) decodeValue(target reflect.Value, targetLayout *layout) (err error) {
	switch kind := target.Kind(); {
	case len(d.data) == 0:
		return io.ErrUnexpectedEOF
	case targetLayout == nil, d.data[0]>>5 == cborByteStringType:
		d.data, err = cbor.UnmarshalFirst(d.data, target.Addr().Interface())
		return err
	case d.data[0] == cborNull && (kind == reflect.Slice || kind == reflect.Pointer):
		d.data = d.data[1:]
		return nil
	case targetLayout.isPacked:
		return fmt.Errorf("%v is not a byte string", target.Type())
	case kind == reflect.Pointer:
		if err := d.chargeBudget(1, target.Type().Elem()); err != nil {
			return err
		}
		target.Set(reflect.New(target.Type().Elem()))
		return d.decodeValue(target.Elem(), targetLayout.element)
	}
	count, err := d.readArrayHead()
	if err != nil {
		return err
	}
	if target.Kind() == reflect.Struct {
		return d.decodeFields(target, targetLayout.fields, count)
	}
	return d.decodeElements(target, targetLayout.element, count)
}

func (d *decoder) decodeFields(target reflect.Value, fields []fieldLayout, count int) error {
	if count != len(fields) {
		return fmt.Errorf("%v has %d fields, expected %d", target.Type(), count, len(fields))
	}
	for _, field := range fields {
		if err := d.decodeValue(target.Field(field.index), field.layout); err != nil {
			return err
		}
	}
	return nil
}

func (d *decoder) decodeElements(target reflect.Value, element *layout, count int) error {
	if target.Kind() == reflect.Slice {
		if err := d.chargeBudget(count, target.Type().Elem()); err != nil {
			return err
		}
		target.Set(reflect.MakeSlice(target.Type(), count, count))
	}
	if count != target.Len() {
		return fmt.Errorf("%v has %d elements", target.Type(), count)
	}
	for index := range count {
		if err := d.decodeValue(target.Index(index), element); err != nil {
			return err
		}
	}
	return nil
}

func (d *decoder) chargeBudget(count int, elementType reflect.Type) error {
	size := uint64(count) * uint64(elementType.Size())
	if size > d.budgetBytes {
		return fmt.Errorf("%d elements of %v take %d bytes, and the size of the input allows %d", count, elementType, size, d.budgetBytes)
	}
	d.budgetBytes -= size
	return nil
}

// readArrayHead returns the element count of the array of definite length that starts d.data, which is not empty.
func (d *decoder) readArrayHead() (int, error) {
	const oneByteCount, eightByteCount = 24, 27
	count, remainder := uint64(d.data[0]&0x1f), d.data[1:]
	if d.data[0]>>5 != cborArrayType || count > eightByteCount {
		return 0, errors.New("expected an array of definite length")
	}
	if count >= oneByteCount {
		size := 1 << (count - oneByteCount)
		if len(remainder) < size {
			return 0, io.ErrUnexpectedEOF
		}
		for count = 0; size > 0; size, remainder = size-1, remainder[1:] {
			count = count<<8 | uint64(remainder[0])
		}
	}
	if count > uint64(len(remainder)) {
		return 0, fmt.Errorf("array has %d elements, but %d bytes remain", count, len(remainder))
	}
	d.data = remainder
	return int(count), nil
}

package codec

import (
	"bytes"
	"encoding"
	"fmt"
	"io"
	"math"
	"reflect"
	"unicode/utf8"

	"github.com/fenwick-commons/fenwick/internal/core/record"
)

// The lists of a value may take MaxExpansionFactor bytes of memory for each of its bytes, plus minBudgetBytes.
const (
	MaxExpansionFactor = 8
	minBudgetBytes     = 4096
)

// Decode parses data into target. For every Value type it allocates in proportion to data.
//
// cbor.Unmarshal does not: it allocates a whole element for each byte of a list, and an error for each invalid element.
// Decode reads the lists within a budget, and stops at the first error.
func Decode[Value any](data []byte, target *Value) error {
	var zero Value
	*target = zero
	d := decoder{data: data, budgetBytes: minBudgetBytes + MaxExpansionFactor*uint64(len(data))}
	err := d.decodeValue(reflect.ValueOf(target).Elem(), getLayout(reflect.TypeFor[Value]()))
	if err == nil && len(d.data) > 0 {
		err = fmt.Errorf("%d bytes follow the value", len(d.data))
	}
	if err != nil {
		return fmt.Errorf("decode %v: %w", reflect.TypeFor[Value](), err)
	}
	return nil
}

// decoder has the remaining input and the remaining budget of one value.
type decoder struct {
	data        []byte
	budgetBytes uint64
}

// decodeValue fills the zero value target, whose type has targetLayout.
func (d *decoder) decodeValue(target reflect.Value, targetLayout *layout) error {
	if len(d.data) == 0 {
		return io.ErrUnexpectedEOF
	}
	if d.data[0] == cborNull && (target.Kind() == reflect.Slice || target.Kind() == reflect.Pointer) {
		d.data = d.data[1:]
		return nil
	}
	switch targetLayout.kind {
	case layoutBool:
		return d.decodeBool(target)
	case layoutUnsigned:
		return d.decodeUnsigned(target)
	case layoutSigned:
		return d.decodeSigned(target)
	case layoutString:
		return d.decodeText(target)
	case layoutByteArray, layoutByteSlice, layoutBinary:
		return d.decodeBytes(target, targetLayout.kind)
	case layoutPointer:
		if err := d.chargeBudget(1, target.Type().Elem()); err != nil {
			return err
		}
		target.Set(reflect.New(target.Type().Elem()))
		return d.decodeValue(target.Elem(), targetLayout.element)
	case layoutList:
		return d.decodeElements(target, targetLayout.element)
	default:
		return d.decodeFields(target, targetLayout.fields)
	}
}

func (d *decoder) decodeBool(target reflect.Value) error {
	if d.data[0] != cborFalse && d.data[0] != cborTrue {
		return fmt.Errorf("item starts with %#x, expected a boolean", d.data[0])
	}
	target.SetBool(d.data[0] == cborTrue)
	d.data = d.data[1:]
	return nil
}

func (d *decoder) decodeUnsigned(target reflect.Value) error {
	value, err := d.readHead(cborUnsignedType)
	if target.OverflowUint(value) {
		return fmt.Errorf("integer %d overflows %v", value, target.Type())
	}
	target.SetUint(value)
	return err
}

func (d *decoder) decodeSigned(target reflect.Value) error {
	itemType, sign := cborUnsignedType, int64(0)
	if majorType(d.data[0]>>5) == cborNegativeType {
		itemType, sign = cborNegativeType, -1
	}
	argument, err := d.readHead(itemType)
	if argument > math.MaxInt64 || target.OverflowInt(int64(argument)) {
		return fmt.Errorf("integer with argument %d overflows %v", argument, target.Type())
	}
	target.SetInt(int64(argument) ^ sign)
	return err
}

func (d *decoder) decodeText(target reflect.Value) error {
	content, err := d.readString(cborTextStringType)
	if !utf8.Valid(content) {
		return fmt.Errorf("text of %d bytes is not valid UTF-8", len(content))
	}
	target.SetString(string(content))
	return err
}

func (d *decoder) decodeBytes(target reflect.Value, kind layoutKind) error {
	switch content, err := d.readString(cborByteStringType); {
	case err != nil:
		return err
	case kind == layoutBinary:
		return target.Addr().Interface().(encoding.BinaryUnmarshaler).UnmarshalBinary(content)
	case kind == layoutByteArray:
		return record.DecodeBinary("byte array", target.Bytes(), content)
	default:
		target.SetBytes(bytes.Clone(content))
		return nil
	}
}

// decodeFields leaves the fields that an older build has not sent at zero, and skips those that a newer one has added.
func (d *decoder) decodeFields(target reflect.Value, fields []fieldLayout) error {
	count, err := d.readLength(cborArrayType)
	if err != nil {
		return err
	}
	for _, field := range fields[:min(count, len(fields))] {
		if err := d.decodeValue(target.Field(field.index), field.layout); err != nil {
			return err
		}
	}
	return d.skipItems(count - len(fields))
}

// skipItems skips itemCount items of any type that Encode writes. It neither recurses nor allocates.
func (d *decoder) skipItems(itemCount int) (err error) {
	for ; itemCount > 0 && err == nil; itemCount-- {
		if itemCount > len(d.data) {
			return io.ErrUnexpectedEOF
		}
		switch itemType := majorType(d.data[0] >> 5); itemType {
		case cborUnsignedType, cborNegativeType, cborSimpleType:
			_, err = d.readHead(itemType)
		case cborByteStringType, cborTextStringType:
			_, err = d.readString(itemType)
		default:
			var elementCount int
			elementCount, err = d.readLength(cborArrayType)
			itemCount += elementCount
		}
	}
	return err
}

func (d *decoder) decodeElements(target reflect.Value, element *layout) error {
	count, err := d.readLength(cborArrayType)
	if err != nil {
		return err
	}
	if target.Kind() == reflect.Slice {
		if err := d.chargeBudget(count, target.Type().Elem()); err != nil {
			return err
		}
		if count == 0 { // Grow would leave it nil.
			target.Set(reflect.MakeSlice(target.Type(), 0, 0))
		}
		target.Grow(count)
		target.SetLen(count)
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

// readHead returns the argument of the item of expectedType that starts d.data, which is not empty.
func (d *decoder) readHead(expectedType majorType) (uint64, error) {
	argument, remainder := uint64(d.data[0]&0x1f), d.data[1:]
	if majorType(d.data[0]>>5) != expectedType || argument > cborEightByteArgument {
		return 0, fmt.Errorf("item starts with %#x, expected major type %d and a definite length", d.data[0], expectedType)
	}
	if argument >= cborOneByteArgument {
		size := 1 << (argument - cborOneByteArgument)
		if len(remainder) < size {
			return 0, io.ErrUnexpectedEOF
		}
		for argument = 0; size > 0; size, remainder = size-1, remainder[1:] {
			argument = argument<<8 | uint64(remainder[0])
		}
	}
	d.data = remainder
	return argument, nil
}

// readLength is readHead for an array or a string, whose length cannot exceed the remaining input.
func (d *decoder) readLength(expectedType majorType) (int, error) {
	length, err := d.readHead(expectedType)
	if length > uint64(len(d.data)) {
		return 0, fmt.Errorf("item has length %d, but %d bytes remain", length, len(d.data))
	}
	return int(length), err
}

// readString returns the content of a string of expectedType, without copying it.
func (d *decoder) readString(expectedType majorType) (content []byte, err error) {
	length, err := d.readLength(expectedType)
	content, d.data = d.data[:length], d.data[length:]
	return content, err
}

package codec

import (
	"bytes"
	"reflect"
	"slices"
	"testing"

	"github.com/fxamacker/cbor/v2"
)

type oldEntry struct {
	_    struct{} `cbor:",toarray"`
	Size int
}

// newEntry is oldEntry after a release has added a field of each kind.
type newEntry struct {
	_        struct{} `cbor:",toarray"`
	Size     int
	Negative int64
	IsSet    bool
	Text     string
	Bytes    []byte
	Pointer  *oldEntry
	Nested   [][]oldEntry
}

type entryList[Entry any] struct {
	_       struct{} `cbor:",toarray"`
	Entries []Entry
	Trailer string
}

func encodeNewEntries() []byte {
	return Encode(&entryList[newEntry]{Trailer: "end", Entries: []newEntry{
		{Size: 1, Negative: -1 << 40, IsSet: true, Text: "text", Bytes: make([]byte, 300), Pointer: &oldEntry{}, Nested: [][]oldEntry{{{}, {}}, nil}},
		{Size: 2},
	}})
}

func TestOlderBuildSkipsAddedFields(t *testing.T) {
	encoded, expected := encodeNewEntries(), entryList[oldEntry]{Entries: []oldEntry{{Size: 1}, {Size: 2}}, Trailer: "end"}
	var actual entryList[oldEntry]
	if err := Decode(encoded, &actual); err != nil || !reflect.DeepEqual(actual, expected) {
		t.Errorf("Decode() = %+v, %v, expected %+v", actual, err, expected)
	}
	for size := range len(encoded) {
		if err := Decode(encoded[:size], &actual); err == nil {
			t.Errorf("Decode accepted the first %d of %d bytes", size, len(encoded))
		}
	}
}

func TestNewerBuildReadsMissingFieldsAsZero(t *testing.T) {
	actual := newEntry{Text: "previous value"}
	if err := Decode(Encode(&oldEntry{Size: 1}), &actual); err != nil || !reflect.DeepEqual(actual, newEntry{Size: 1}) {
		t.Errorf("Decode() = %+v, %v, expected size 1 and no other field", actual, err)
	}
}

func TestSkippingDeepNestingAllocatesNothing(t *testing.T) {
	encoded := slices.Concat([]byte{0x82, 7}, bytes.Repeat([]byte{0x81}, 1<<20), []byte{0})
	var actual oldEntry
	var err error
	allocationCount := testing.AllocsPerRun(10, func() { err = Decode(encoded, &actual) })
	if err != nil || actual.Size != 7 || allocationCount > 0 {
		t.Errorf("Decode() = %+v, %v with %v allocations, expected size 7 and none", actual, err, allocationCount)
	}
}

// FuzzSkip checks that the decoder finds the end of each skipped item where the CBOR library does.
func FuzzSkip(f *testing.F) {
	f.Add(encodeNewEntries())
	f.Fuzz(func(t *testing.T, data []byte) {
		if Decode(data, &entryList[oldEntry]{}) != nil {
			return
		}
		remainder, err := cbor.UnmarshalFirst(data, &cbor.RawMessage{})
		if err == nil && len(remainder) > 0 {
			t.Errorf("Decode accepted %x, of which %d bytes follow the first item", data, len(remainder))
		}
	})
}

func TestUnboundedMessageTypesAreRefused(t *testing.T) {
	for _, valueType := range []reflect.Type{
		reflect.TypeFor[map[int]oldEntry](), reflect.TypeFor[[]any](), reflect.TypeFor[struct{ Entries []oldEntry }](),
	} {
		t.Run(valueType.String(), func(t *testing.T) {
			defer func() {
				if recover() == nil {
					t.Error("buildLayout accepted the type, expected a panic")
				}
			}()
			buildLayout(valueType)
		})
	}
}

package wire

import (
	"bytes"
	"encoding/binary"
	"math"
	"reflect"
	"runtime"
	"slices"
	"sync"
	"testing"

	"github.com/fxamacker/cbor/v2"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
)

const (
	cborArrayType = 4
	cborNull      = 0xf6
)

// everyListKind stands for the messages that do not exist yet: it has a list of each kind of type that Decode supports.
type everyListKind struct {
	_            struct{} `cbor:",toarray"`
	Integers     []int
	Booleans     []bool
	Strings      []string
	ByteStrings  [][]byte
	ByteArrays   [][64]byte
	Unmarshalers []record.Key
	FlatStructs  []Summary
	Structs      []identity.Member
	Pointers     []*identity.Member
	Lists        [][]record.Range
	Array        [2][]record.Range
}

func newEveryListKind() *everyListKind {
	member := identity.Member{Addresses: []string{"address"}, Evictions: []identity.EvictionVote{{}}}
	return &everyListKind{
		Integers: []int{-1}, Booleans: []bool{true}, Strings: []string{"text"}, ByteStrings: [][]byte{{1}}, ByteArrays: [][64]byte{{2}},
		Unmarshalers: []record.Key{{3}}, FlatStructs: make([]Summary, 1), Structs: []identity.Member{member}, Pointers: []*identity.Member{&member, nil},
		Lists: [][]record.Range{{record.FullRange}, {}, nil}, Array: [2][]record.Range{{record.FullRange}},
	}
}

// listSubstitutions returns copies of the CBOR item in which replacement takes the position of item or of one item within it.
func listSubstitutions(t *testing.T, item, replacement cbor.RawMessage) []cbor.RawMessage {
	substitutions := []cbor.RawMessage{replacement}
	var elements []cbor.RawMessage
	if item[0]>>5 != cborArrayType || cbor.Unmarshal(item, &elements) != nil {
		return substitutions
	}
	for index, element := range elements {
		for _, substitution := range listSubstitutions(t, element, replacement) {
			encoded, err := cbor.Marshal(slices.Replace(slices.Clone(elements), index, index+1, substitution))
			if err != nil {
				t.Fatal(err)
			}
			substitutions = append(substitutions, encoded)
		}
	}
	return substitutions
}

// measureAllocatedBytes returns what the deterministic function run allocates. The counter also includes the runtime's own
// allocations, such as new threads and garbage collector workers, so it returns the minimum of several calls on one processor.
func measureAllocatedBytes(run func()) uint64 {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	allocatedBytes := uint64(math.MaxUint64)
	for range 3 {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		run()
		runtime.ReadMemStats(&after)
		allocatedBytes = min(allocatedBytes, after.TotalAlloc-before.TotalAlloc)
	}
	return allocatedBytes
}

var allocationSink []byte

func TestMeasureAllocatedBytesExcludesSporadicAllocations(t *testing.T) {
	const expectedBytes = 64 << 10
	allocateSporadically := sync.OnceFunc(func() { allocationSink = make([]byte, expectedBytes) })
	actualBytes := measureAllocatedBytes(func() {
		allocateSporadically()
		allocationSink = make([]byte, expectedBytes)
	})
	if actualBytes != expectedBytes {
		t.Errorf("measured %d bytes, expected %d", actualBytes, expectedBytes)
	}
}

// checkAllocation replaces each value in header with long lists of short elements, and measures Decode.
func checkAllocation[Header any](t *testing.T, header *Header) {
	const elementCount, maxAllocationFactor = 4000, 16
	shortestMember := append([]byte{0x80 + byte(reflect.TypeFor[identity.Member]().NumField()-1)}, bytes.Repeat([]byte{cborNull}, reflect.TypeFor[identity.Member]().NumField()-1)...)
	for _, element := range [][]byte{{cborNull}, {0}, {0xf5}, {0x40}, {0x60}, {0x80}, {0x44, 1, 2, 3, 4}, {0x81, cborNull}, {0x82, 0x40, 0x40}, shortestMember} {
		list := append(binary.BigEndian.AppendUint32([]byte{0x9a}, elementCount), bytes.Repeat(element, elementCount)...)
		for index, input := range listSubstitutions(t, Encode(StatusOK, header).Header, list) {
			var err error
			allocatedBytes := measureAllocatedBytes(func() { _, err = Decode[Header](transport.Message{Header: input}) })
			if allocatedBytes > maxAllocationFactor*uint64(len(input)) {
				t.Errorf("%T with elements %x as value %d: %d bytes of input allocated %d bytes (error %v), expected at most %d times as many",
					header, element, index, len(input), allocatedBytes, err, maxAllocationFactor)
			}
		}
	}
}

func TestDecodeAllocatesInProportionToInput(t *testing.T) {
	checkAllocation(t, &Gossip{})
	checkAllocation(t, newEveryListKind())
}

func TestDecodeRestoresEveryListKind(t *testing.T) {
	expected := newEveryListKind()
	expected.Structs = slices.Repeat(expected.Structs, 300)
	if actual, err := Decode[everyListKind](Encode(StatusOK, expected)); err != nil || !reflect.DeepEqual(actual, expected) {
		t.Errorf("Decode() = %+v, %v, expected %+v", actual, err, expected)
	}
	encoded := Encode(StatusOK, newEveryListKind()).Header
	for size := range len(encoded) + 2 {
		if _, err := Decode[everyListKind](transport.Message{Header: append(encoded, 0)[:size]}); (err == nil) != (size == len(encoded)) {
			t.Errorf("Decode of %d bytes of a header of %d returned %v", size, len(encoded), err)
		}
	}
}

func BenchmarkDecodeHeartbeat(b *testing.B) {
	message := Encode(MethodHeartbeat, &Heartbeat{Sender: identity.Member{Addresses: []string{"/ip4/127.0.0.1/tcp/1"}, State: identity.StateActive}})
	for b.Loop() {
		if _, err := Decode[Heartbeat](message); err != nil {
			b.Fatal(err)
		}
	}
}

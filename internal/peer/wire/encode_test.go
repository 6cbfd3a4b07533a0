package wire

import (
	"bytes"
	"math"
	"reflect"
	"testing"

	"github.com/fxamacker/cbor/v2"

	"github.com/fenwick-commons/fenwick/internal/peer/transport"
)

// checkAgainstLibrary checks that the CBOR library gives header the same encoding, and decodes that as Decode does.
func checkAgainstLibrary[Header any](t *testing.T, header *Header) {
	t.Helper()
	message := Encode(StatusOK, header)
	if expected, err := cbor.Marshal(header); err != nil || !bytes.Equal(message.Header, expected) {
		t.Errorf("Encode(%+v) = %x, expected %x (error %v)", header, message.Header, expected, err)
	}
	var expected Header
	if err := cbor.Unmarshal(message.Header, &expected); err != nil {
		t.Fatal(err)
	}
	if actual, err := Decode[Header](message); err != nil || !reflect.DeepEqual(actual, &expected) {
		t.Errorf("Decode(%x) = %+v, %v, expected %+v", message.Header, actual, err, expected)
	}
}

func TestEncodingMatchesLibrary(t *testing.T) {
	checkAgainstLibrary(t, newEveryListKind())
	checkAgainstLibrary(t, &everyListKind{ByteStrings: [][]byte{nil, {}, make([]byte, 70000)}})
	checkAgainstLibrary(t, &SummarizeReply{Answers: []SummaryAnswer{{}, {Unfetchable: KeyList{{1}}}}})
	for _, limit := range []uint64{23, math.MaxUint8, math.MaxUint16, math.MaxUint32, math.MaxInt64, math.MaxUint64} {
		checkAgainstLibrary(t, &[]uint64{limit, limit + 1})
		checkAgainstLibrary(t, &[]int64{int64(limit), int64(limit + 1), ^int64(limit), ^int64(limit + 1)})
	}
}

func checkRefused[Header any](t *testing.T, header ...byte) {
	t.Helper()
	if decoded, err := Decode[Header](transport.Message{Header: header}); err == nil {
		t.Errorf("Decode(%x) = %T(%v), expected an error", header, *decoded, *decoded)
	}
}

func TestDecodeRefusesValuesOutsideType(t *testing.T) {
	checkRefused[uint8](t, 0x19, 1, 0)
	checkRefused[uint8](t, 0x20)
	checkRefused[uint8](t, cborNull)
	checkRefused[int8](t, 0x18, 0x80)
	checkRefused[int8](t, 0x38, 0x80)
	checkRefused[int64](t, 0x1b, 0x80, 0, 0, 0, 0, 0, 0, 0)
	checkRefused[bool](t, 1)
	checkRefused[string](t, 0x61, 0xff)
	checkRefused[[2]byte](t, 0x41, 0)
	checkRefused[[]byte](t, 0x5f, 0x41, 0, 0xff)
}

package wire

import (
	"reflect"
	"testing"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/core/receipt"
	"github.com/fenwick-commons/fenwick/internal/core/record"
)

func TestCountersignNamesEachSignerOnce(t *testing.T) {
	claims := make([]receipt.Claim, receipt.MaxKeyCount)
	for index := range claims {
		claims[index] = receipt.Claim{Key: record.Key{byte(index)}, Digest: record.Key{1, byte(index)}}
		for offset := range quorum.GroupSize {
			claims[index].Signers = append(claims[index].Signers, identity.PublicKey{byte((index + offset) % 20)})
		}
	}
	message := Encode(MethodCountersign, NewCountersign(claims))
	request, err := Decode[Countersign](message)
	if err != nil {
		t.Fatal(err)
	}
	if actual, isValid := request.ExpandClaims(); !isValid || !reflect.DeepEqual(actual, claims) || len(message.Header) > 100*len(claims) {
		t.Errorf("a request of %d bytes expands to %d claims, expected the original %d and at most 100 bytes for each", len(message.Header), len(actual), len(claims))
	}
	for name, malformed := range map[string]Countersign{
		"index out of range": {Signers: request.Signers[:1], Claims: request.Claims},
		"8 signers":          {Signers: request.Signers, Claims: []IndexedClaim{{SignerIndexes: make([]uint16, quorum.GroupSize+1)}}},
		"too many claims":    {Claims: make([]IndexedClaim, receipt.MaxKeyCount+1)},
	} {
		if _, isValid := malformed.ExpandClaims(); isValid {
			t.Errorf("%s: the request is valid", name)
		}
	}
}

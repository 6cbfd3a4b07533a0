package identity

import (
	"bytes"
	"errors"
	"math"
	"reflect"
	"slices"
	"testing"

	"github.com/fenwick-commons/fenwick/internal/core/placement"
)

var snapshotAuthority = DeriveKey(Seed{1})

func signTestSnapshot(t testing.TB) (SnapshotBody, []byte) {
	certificate := IssueCertificate(snapshotAuthority, DeriveKey(Seed{2}).Public(), placement.Position{1})
	body := SnapshotBody{
		Founders: []SnapshotFounder{{Record: Generation(7).NewFounder(snapshotAuthority, certificate, []string{"/ip4/127.0.0.1/tcp/1"}), ProcessID: 9}},
		Others:   []placement.Position{{2}}, AssumesStopped: true,
	}
	content, err := SignSnapshot(snapshotAuthority, 7, &body)
	if err != nil {
		t.Fatal(err)
	}
	return body, content
}

func TestSnapshotRoundTrip(t *testing.T) {
	body, content := signTestSnapshot(t)
	parsed, err := ParseSnapshot(content, snapshotAuthority.Public())
	if err != nil || parsed.Generation != 7 || !reflect.DeepEqual(parsed.SnapshotBody, body) {
		t.Fatalf("ParseSnapshot returned %+v and %v, expected generation 7 with %+v", parsed, err, body)
	}
	if err := parsed.Founders[0].Record.Verify(snapshotAuthority.Public()); err != nil {
		t.Errorf("the founder's record does not verify by itself: %v", err)
	}
}

func TestSnapshotRejectsEveryChangedOrMissingByte(t *testing.T) {
	_, content := signTestSnapshot(t)
	for index := range content {
		changed := slices.Clone(content)
		changed[index] ^= 1
		for _, invalid := range [][]byte{changed, content[:index]} {
			if _, err := ParseSnapshot(invalid, snapshotAuthority.Public()); !errors.Is(err, ErrInvalidSnapshot) {
				t.Fatalf("with damage at offset %d, ParseSnapshot returned %v, expected %v", index, err, ErrInvalidSnapshot)
			}
		}
	}
}

func TestNoSnapshotHasTheGenerationOfRevocations(t *testing.T) {
	if _, err := SignSnapshot(snapshotAuthority, ExtractGeneration(math.MaxUint64), &SnapshotBody{}); !errors.Is(err, ErrInvalidSnapshot) {
		t.Errorf("SignSnapshot returned %v, expected %v", err, ErrInvalidSnapshot)
	}
}

func FuzzParseSnapshot(f *testing.F) {
	_, signed := signTestSnapshot(f)
	f.Add(signed)
	f.Fuzz(func(t *testing.T, content []byte) {
		if _, err := ParseSnapshot(content, snapshotAuthority.Public()); (err == nil) != bytes.Equal(content, signed) {
			t.Errorf("ParseSnapshot(%x) returned %v", content, err)
		}
	})
}

package identity

import (
	"slices"
	"testing"
)

func TestSilentLossAppliesOnlyToItsSnapshot(t *testing.T) {
	header, expected := SnapshotHeader{Generation: 5, BodyDigest: [32]byte{1}}, []int{0, 7, 8, 20}
	statement := SilentLoss{Indexes: []int{20, 0, 8, 7, 8, 21}}.Sign(DeriveKey(Seed{}), &header)
	if loss, err := ParseSilentLoss(&statement, &header, 20); err != nil || !slices.Equal(loss.Indexes, expected) {
		t.Errorf("ParseSilentLoss() = %v, %v, expected %v", loss.Indexes, err, expected)
	}
	for _, other := range []SnapshotHeader{{Generation: 6, BodyDigest: header.BodyDigest}, {Generation: 5}} {
		if loss, err := ParseSilentLoss(&statement, &other, 20); err != nil || len(loss.Indexes) > 0 {
			t.Errorf("ParseSilentLoss() = %v, %v for another snapshot, expected nothing", loss.Indexes, err)
		}
	}
}

func FuzzParseSilentLoss(f *testing.F) {
	var header SnapshotHeader
	f.Add([]byte(SilentLoss{Indexes: []int{3, 100}}.Sign(DeriveKey(Seed{}), &header).Body), uint8(100))
	f.Fuzz(func(t *testing.T, body []byte, positionCount uint8) {
		loss, _ := ParseSilentLoss(&Statement{Body: body}, &header, int(positionCount))
		if len(loss.Indexes) > 0 && slices.Max(loss.Indexes) > int(positionCount) {
			t.Errorf("the indexes are %v, expected at most %d", loss.Indexes, positionCount)
		}
	})
}

package membership

import (
	"encoding/binary"
	"hash/crc32"
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership/statefile"
	"github.com/fenwick-commons/fenwick/internal/rules/voting"
)

func TestFormatVersion2KeepsItsPossibleHolders(t *testing.T) {
	n := startTestNetwork(t, 9)
	service, view := n.services[0], n.services[0].GetLocalState().View
	keys, absent, unsettled := view.Responsibility[0], n.certificates[1].Position, n.certificates[2].Position
	// The fields are those that version 2 wrote, among them the progress mark and the flags.
	encoded, err := cbor.Marshal(map[int]any{2: view.Responsibility, 4: []placement.Position{unsettled}, 7: []any{[]any{absent, record.RangeSet{keys}}}, 11: 5, 13: true})
	if err != nil {
		t.Fatal(err)
	}
	content := append([]byte{2}, encoded...)
	saved, err := statefile.DecodeState(binary.BigEndian.AppendUint32(content, crc32.ChecksumIEEE(content)))
	ledger := service.restoreLedger(saved, view, true)
	actual, expected := ledger.ListFormerHolders(record.FullRange), []voting.NamedHolder{
		{Tenure: voting.Tenure{Position: absent}, Keys: keys}, {Tenure: voting.Tenure{Position: unsettled}, Keys: record.Span(record.Key(unsettled))},
	}
	if err != nil || len(actual) != len(expected) || !ledger.HasFormerHolder(expected[0]) || !ledger.HasFormerHolder(expected[1]) ||
		len(ledger.SelectCoverable(keys, []voting.Tenure{{Position: n.certificates[3].Position}})) != 0 || !ledger.BuildReport(keys, false).HasHistory {
		t.Errorf("the former holders are %v with error %v, expected %v, a history, and no resolved keys", actual, err, expected)
	}
}

func TestRevocationInTheNetworkFileAddsAFormerHolder(t *testing.T) {
	for _, kind := range []identity.RevocationKind{identity.RevocationPlain, identity.RevocationLost} {
		n := startTestNetwork(t, 14)
		n.scheduler.RunFor(5 * time.Second)
		n.links.Partition(n.keys[:1], n.keys[1:])
		revoked := n.certificates[1]
		n.file.Revocations = append(n.file.Revocations, identity.NewRevocation(n.authority, revoked, kind))
		n.restartAfterPowerLoss(0)
		expected := voting.NamedHolder{Tenure: voting.Tenure{Position: revoked.Position}, Keys: record.Span(record.Key(revoked.Position))}
		if localState := n.services[0].GetLocalState(); localState.GetMember(revoked.Position) != nil || !localState.Ledger.HasFormerHolder(expected) {
			t.Errorf("after revocation %v, the former holders are %v, expected %v outside the view", kind, localState.Ledger.ListFormerHolders(record.FullRange), expected)
		}
	}
}

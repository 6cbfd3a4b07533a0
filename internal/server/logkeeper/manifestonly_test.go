package logkeeper

import (
	"slices"
	"testing"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
)

func TestManifestIsReplacedOnlyByOneThatIncludesIt(t *testing.T) {
	newManifestOffer := func() *wire.OfferLog {
		return &wire.OfferLog{Files: []api.PruneLogFile{{Name: testFileName, Size: 10, Digest: record.Key{1}}}, MissingCount: 1, Incarnation: new(uint64(2))}
	}
	for name, testCase := range map[string]struct {
		change     func(*wire.OfferLog)
		isReplaced bool
	}{
		"later leave":     {func(offer *wire.OfferLog) { *offer.Incarnation = 3 }, true},
		"longer file":     {func(offer *wire.OfferLog) { offer.Files[0].Size, offer.Files[0].Digest = 11, record.Key{2} }, true},
		"earlier leave":   {func(offer *wire.OfferLog) { *offer.Incarnation = 1 }, false},
		"no incarnation":  {func(offer *wire.OfferLog) { offer.Incarnation = nil }, false},
		"shorter file":    {func(offer *wire.OfferLog) { offer.Files[0].Size = 9 }, false},
		"other digest":    {func(offer *wire.OfferLog) { offer.Files[0].Digest = record.Key{2} }, false},
		"no file":         {func(offer *wire.OfferLog) { offer.Files, *offer.Incarnation = nil, 3 }, false},
		"no missing part": {func(offer *wire.OfferLog) { offer.MissingCount = 0 }, false},
	} {
		for _, hasAllowance := range []bool{false, true} {
			s, _ := startKeeper(t, 100<<20, 0)
			if !hasAllowance {
				s.CapacityBytes = 0
			}
			first, second := newManifestOffer(), newManifestOffer()
			testCase.change(second)
			s.HandleOffer(placement.Position{}, first)
			isAccepted := wire.Status(s.HandleOffer(placement.Position{}, second).Kind) == wire.StatusOK
			logs, err := s.listKeptLogs()
			hasFirst, hasSecond := slices.Contains(logs, api.KeptLog{ID: getOfferID(first)}), slices.Contains(logs, api.KeptLog{ID: getOfferID(second)})
			expectsFirst, expectsSecond := hasAllowance || !testCase.isReplaced, hasAllowance || testCase.isReplaced
			if err != nil || hasFirst != expectsFirst || hasSecond != expectsSecond || isAccepted != expectsSecond {
				t.Errorf("%s, hasAllowance %t: hasFirst = %t, hasSecond = %t, isAccepted = %t (error %v); expected %t, %t, %t",
					name, hasAllowance, hasFirst, hasSecond, isAccepted, err, expectsFirst, expectsSecond, expectsSecond)
			}
		}
	}
}

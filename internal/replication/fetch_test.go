package replication

import (
	"slices"
	"testing"

	"github.com/fenwick-commons/fenwick/internal/identity"
	"github.com/fenwick-commons/fenwick/internal/rpc"
	"github.com/fenwick-commons/fenwick/internal/sim/simsched"
	"github.com/fenwick-commons/fenwick/internal/transport"
	"github.com/fenwick-commons/fenwick/internal/wire"
)

func TestSlowSourceOccupiesOneSlotOfTheWindowAndSilentOneNone(t *testing.T) {
	scheduler := simsched.New(1)
	defer scheduler.Close()
	process := scheduler.NewProcess("newcomer")
	var sources []*identity.Member
	for index := range byte(4) {
		sources = append(sources, &identity.Member{Certificate: identity.Certificate{PublicKey: identity.PublicKey{index + 1}}})
	}
	service := &Service{Config: Config{Runtime: process, Client: rpc.NewClient(process, nil, identity.PublicKey{})}}
	fetcher := service.newFetcher(transport.ClassHandoff, sources)
	for _, source := range sources[1:] {
		fetcher.observeReply(rpc.Reply{Peer: source, Message: wire.StatusOK.NewReply()})
	}
	slowSource, batchCounts := fetcher.acquireSource(sources[0], true), map[*identity.Member]int{}
	for range 10 {
		source := fetcher.acquireSource(sources[0], true)
		batchCounts[source]++
		fetcher.releaseSource(source)
	}
	for index, source := range sources {
		expectedCount := 5
		if source == slowSource || index == 0 {
			expectedCount = 0
		}
		if batchCounts[source] != expectedCount {
			t.Errorf("source %d got %d of 10 further batches, expected %d", index, batchCounts[source], expectedCount)
		}
	}
}

func TestRespondersPrecedeSilentSourcesAsFallbacks(t *testing.T) {
	silent, responder, lister, outsider := &identity.Member{}, &identity.Member{}, &identity.Member{}, &identity.Member{}
	fetcher := &fetcher{sources: []*identity.Member{silent, responder, lister}}
	for _, member := range []*identity.Member{outsider, lister, responder} {
		fetcher.observeReply(rpc.Reply{Peer: member, Message: wire.StatusOK.NewReply()})
	}
	if order, expected := fetcher.orderSources(lister, lister), []*identity.Member{lister, responder, silent}; !slices.Equal(order, expected) {
		t.Errorf("the order of %d sources is not lister, responder and silent", len(order))
	}
}

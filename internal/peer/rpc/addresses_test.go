package rpc

import (
	"slices"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
)

type addressRecorder struct {
	transport.Transport
	addresses []string
}

func (r *addressRecorder) Call(peer transport.Peer, _ transport.Class, _ transport.Message, _ time.Duration, _ func(transport.Message, error)) {
	r.addresses = peer.Addresses
}

func TestStableAddressesAreDialedToo(t *testing.T) {
	recorder, certificate := &addressRecorder{}, identity.Certificate{PublicKey: identity.PublicKey{1}}
	client := NewClient(sched.System{}, recorder, identity.PublicKey{})
	client.SetStableAddresses(func(identity.PublicKey) *identity.Member {
		return &identity.Member{Certificate: certificate, Addresses: []string{"name", "shared"}}
	})
	peer := &identity.Member{Certificate: certificate, Addresses: []string{"shared", "detected"}, Sequence: 1}
	client.Send(peer, transport.ClassControl, wire.MethodPing.NewRequest(), time.Second, nil)
	if expected := []string{"shared", "detected", "name"}; !slices.Equal(recorder.addresses, expected) {
		t.Errorf("the call has addresses %q, expected %q", recorder.addresses, expected)
	}
}

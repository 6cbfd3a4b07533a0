// Package volunteer redeems an invitation for the credentials of a new node.
package volunteer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/invitation"
	"github.com/fenwick-commons/fenwick/internal/peer/p2p"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/server/datadir"
)

const (
	requestTimeout = 20 * time.Second
	retryDelay     = 500 * time.Millisecond
)

// Redeem presents code to its registrar, and returns verified credentials. It repeats the request until ctx ends while the
// registrar is unreachable or has no lease. It accepts no connection, so it works behind any router.
func Redeem(ctx context.Context, code invitation.Code, key identity.PrivateKey, capacityBytes int64) (datadir.Credentials, error) {
	dialer, err := p2p.New(p2p.Config{Key: key, Network: code.Authority})
	if err != nil {
		return datadir.Credentials{}, err
	}
	defer dialer.Close()
	registrar := transport.Peer{PublicKey: code.Registrar, Addresses: code.Addresses}
	request := wire.Encode(wire.MethodRedeemInvitation, &wire.RedeemInvitation{Ticket: code.Ticket, CapacityBytes: capacityBytes})
	for {
		reply, err := callRegistrar(ctx, dialer, registrar, request)
		if err == nil {
			return parseReply(reply, code.Authority, key)
		}
		if _, isPermanent := errors.AsType[*transport.IncompatibleError](err); isPermanent {
			return datadir.Credentials{}, fmt.Errorf("connect to the registrar: %w", err)
		}
		select {
		case <-time.After(retryDelay):
		case <-ctx.Done():
			return datadir.Credentials{}, fmt.Errorf("the registrar is not available, so repeat this command later: %w", err)
		}
	}
}

// callRegistrar returns a reply with wire.StatusOK, or an error.
func callRegistrar(ctx context.Context, dialer transport.Transport, peer transport.Peer, request transport.Message) (transport.Message, error) {
	var reply transport.Message
	finished := make(chan error, 1)
	dialer.Call(peer, transport.ClassControl, request, requestTimeout, func(message transport.Message, err error) {
		if err == nil && wire.Status(message.Kind) != wire.StatusOK {
			err = fmt.Errorf("its status is %q", wire.Status(message.Kind))
		}
		reply = message
		finished <- err
	})
	select {
	case err := <-finished:
		return reply, err
	case <-ctx.Done():
		return transport.Message{}, fmt.Errorf("no reply from %v: %w", peer.Addresses, context.Cause(ctx))
	}
}

func parseReply(message transport.Message, authority identity.PublicKey, key identity.PrivateKey) (datadir.Credentials, error) {
	reply, err := wire.Decode[wire.RedeemInvitationReply](message)
	if err != nil {
		return datadir.Credentials{}, err
	}
	if reply.Refusal != "" {
		return datadir.Credentials{}, fmt.Errorf("the registrar refused: %.500s", reply.Refusal)
	}
	network, err := identity.ParseNetwork(message.Body)
	if err != nil {
		return datadir.Credentials{}, err
	}
	if network.Authority != authority || reply.Certificate.PublicKey != key.Public() {
		return datadir.Credentials{}, fmt.Errorf("the registrar has admitted public key %s to network %s, expected %s and %s",
			reply.Certificate.PublicKey, network.Authority, key.Public(), authority)
	}
	credentials := datadir.Credentials{Key: key, Certificate: reply.Certificate, Contacts: reply.Contacts, Network: network}
	return credentials, cmp.Or(reply.Certificate.Verify(authority), network.CheckRingCount(reply.Certificate))
}

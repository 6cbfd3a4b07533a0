// Package volunteer redeems an invitation for the credentials of a new node.
package volunteer

import (
	"cmp"
	"context"
	"encoding/json"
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
	// maxFounderCount bounds the memory that a registrar can claim. A network file with more would exceed textfile.MaxSize.
	maxFounderCount = 1 << 17
)

// callFunc returns the header and the body of the registrar's reply to the request for the founders from founderIndex on.
type callFunc func(founderIndex uint32) (*wire.RedeemInvitationReply, []byte, error)

// Redeem presents code to its registrar, and returns verified credentials. It repeats each request for up to timeout while the
// registrar is unreachable or has no lease. It accepts no connection, so it works behind any router.
func Redeem(ctx context.Context, code invitation.Code, key identity.PrivateKey, capacityBytes int64, timeout time.Duration) (datadir.Credentials, error) {
	dialer, err := p2p.New(p2p.Config{Key: key, Network: code.Authority})
	if err != nil {
		return datadir.Credentials{}, err
	}
	defer dialer.Close()
	registrar := transport.Peer{PublicKey: code.Registrar, Addresses: code.Addresses}
	return fetchCredentials(code.Authority, key, func(founderIndex uint32) (*wire.RedeemInvitationReply, []byte, error) {
		ctx, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		message, err := callRegistrar(ctx, dialer, registrar, wire.Encode(wire.MethodRedeemInvitation, &wire.RedeemInvitation{
			Ticket: code.Ticket, CapacityBytes: capacityBytes, AcceptsPages: true, FounderIndex: founderIndex,
		}))
		if err != nil {
			return nil, nil, err
		}
		reply, err := wire.Decode[wire.RedeemInvitationReply](message)
		if err == nil && reply.Refusal != "" {
			err = fmt.Errorf("the registrar refused: %.500s", reply.Refusal)
		}
		return reply, message.Body, err
	})
}

// callRegistrar repeats request until its reply has wire.StatusOK, or ctx ends.
func callRegistrar(ctx context.Context, dialer transport.Transport, registrar transport.Peer, request transport.Message) (transport.Message, error) {
	for {
		reply, err := wire.Call(ctx, dialer, registrar, transport.ClassControl, request, requestTimeout)
		if err == nil {
			return reply, nil
		}
		if _, isPermanent := errors.AsType[*transport.IncompatibleError](err); isPermanent {
			return reply, fmt.Errorf("connect to the registrar: %w", err)
		}
		select {
		case <-time.After(retryDelay):
		case <-ctx.Done():
			return reply, fmt.Errorf("the registrar is not available, so repeat this command later: %w", err)
		}
	}
}

func fetchCredentials(authority identity.PublicKey, key identity.PrivateKey, call callFunc) (datadir.Credentials, error) {
	reply, networkFile, err := call(0)
	if err != nil {
		return datadir.Credentials{}, err
	}
	network := new(identity.Network)
	if err := json.Unmarshal(networkFile, network); err != nil {
		return datadir.Credentials{}, fmt.Errorf("parse the registrar's network file: %w", err)
	}
	if network.Authority != authority || reply.Certificate.PublicKey != key.Public() {
		return datadir.Credentials{}, fmt.Errorf("the registrar has admitted public key %s to network %s, expected %s and %s",
			reply.Certificate.PublicKey, network.Authority, key.Public(), authority)
	}
	if network.Founders, err = appendFounders(network.Founders, reply.RemainingFounderCount, call); err != nil {
		return datadir.Credentials{}, err
	}
	credentials := datadir.Credentials{Key: key, Certificate: reply.Certificate, Contacts: reply.Contacts, Network: network}
	return credentials, cmp.Or(network.Verify(), reply.Certificate.Verify(authority), network.CheckRingCount(reply.Certificate))
}

// appendFounders appends the remainingCount founders that did not fit the registrar's first reply.
func appendFounders(founders []identity.Member, remainingCount uint32, call callFunc) ([]identity.Member, error) {
	if remainingCount > maxFounderCount {
		return nil, fmt.Errorf("the registrar has %d further founders, expected at most %d", remainingCount, maxFounderCount)
	}
	for remainingCount > 0 {
		page, _, err := call(uint32(len(founders)))
		if err != nil {
			return nil, err
		}
		expectedCount := min(remainingCount, wire.FounderPageCount)
		if len(page.Founders) != int(expectedCount) {
			return nil, fmt.Errorf("the registrar has sent %d founders from index %d, expected %d", len(page.Founders), len(founders), expectedCount)
		}
		founders, remainingCount = append(founders, page.Founders...), remainingCount-expectedCount
	}
	return founders, nil
}

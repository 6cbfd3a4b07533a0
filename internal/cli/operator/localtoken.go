package operator

import (
	"bufio"
	"context"
	"crypto/hmac"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fenwick-commons/fenwick/client"
	"github.com/fenwick-commons/fenwick/internal/core/schema"
	"github.com/fenwick-commons/fenwick/internal/server/datadir"
	"github.com/fenwick-commons/fenwick/internal/server/node"
	"github.com/fenwick-commons/fenwick/internal/server/tokens"
)

const (
	proofTimeout = 30 * time.Second
	// maxProofResponseBytes bounds what a listener that is not the node can make a command read.
	maxProofResponseBytes = 64 << 10
)

// ErrUnprovenListener means that the process at a gateway's address has not shown that it has the node's administration token.
var ErrUnprovenListener = errors.New("the listener has not proved that it is the node, so it gets no token: " +
	"it is another program, or a node that has run since before an upgrade or a change of " + datadir.AdminTokenFile)

var errBusyListener = fmt.Errorf("%w: it is at its limit of requests", client.ErrBusy)

// verifyListener fails unless the server of the new connection has token.
func verifyListener(ctx context.Context, connection net.Conn, token string) error {
	ctx, cancel := context.WithTimeout(ctx, proofTimeout)
	defer cancel()
	defer context.AfterFunc(ctx, func() { connection.Close() })()
	challenge, serverAddress := rand.Text(), connection.RemoteAddr().String()
	request := &http.Request{URL: &url.URL{Host: serverAddress, Path: "/healthz"}, Header: http.Header{tokens.ChallengeHeader: {challenge}}}
	if err := request.Write(connection); err != nil {
		return err
	}
	response, err := http.ReadResponse(bufio.NewReader(io.LimitReader(connection, maxProofResponseBytes)), request)
	if err == nil {
		err = response.Body.Close() // It reads the body to its end.
	}
	if err != nil {
		return fmt.Errorf("verify the listener at %s: %w", serverAddress, err)
	}
	if response.StatusCode == http.StatusTooManyRequests {
		return fmt.Errorf("verify the listener at %s: %w", serverAddress, errBusyListener)
	}
	expected := tokens.ComputeProof(token, challenge, connection.LocalAddr().String(), serverAddress)
	if !hmac.Equal([]byte(response.Header.Get(tokens.ProofHeader)), []byte(expected)) {
		return fmt.Errorf("%s: %w", serverAddress, ErrUnprovenListener)
	}
	return nil
}

// tokenTransport adds token to each request, and has only connections that verifyListener has accepted.
type tokenTransport struct {
	*http.Transport
	token string
}

func newTokenTransport(base *http.Transport, token string) *tokenTransport {
	verified := base.Clone()
	verified.Proxy = nil
	verified.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		connection, err := base.DialContext(ctx, network, address)
		if err != nil {
			return nil, err
		}
		if err := verifyListener(ctx, connection, token); err != nil {
			connection.Close()
			return nil, err
		}
		return connection, nil
	}
	return &tokenTransport{verified, token}
}

// RoundTrip implements http.RoundTripper.
func (t *tokenTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	request = request.Clone(request.Context())
	request.Header.Set("Authorization", "Bearer "+t.token)
	return t.Transport.RoundTrip(request)
}

// WithLocalToken makes a client of gatewayURL without a token use the administration token of a node on this machine,
// from the first response that a token could change. dataDirectory is that node's, or empty if the gateway should name it.
func WithLocalToken(gatewayURL, dataDirectory string) client.Option {
	return client.WithTransportWrapper(func(base *http.Transport) http.RoundTripper {
		return &localTokenTransport{anonymous: base, gatewayURL: gatewayURL, dataDirectory: dataDirectory}
	})
}

type localTokenTransport struct {
	anonymous                 *http.Transport
	gatewayURL, dataDirectory string
	// authorized is nil until a token has been found.
	authorized atomic.Pointer[tokenTransport]

	mutex sync.Mutex // protects hasNoToken, and is held during a search
	// hasNoToken is set by a search that a repetition would not change.
	hasNoToken bool
}

// RoundTrip implements http.RoundTripper.
func (t *localTokenTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if authorized := t.authorized.Load(); authorized != nil {
		return authorized.RoundTrip(request)
	}
	response, err := t.anonymous.RoundTrip(request)
	if err != nil || !dependsOnToken(response) {
		return response, err
	}
	authorized, err := t.findTransport(request.Context())
	if authorized == nil && (err == nil || response.StatusCode == http.StatusTooManyRequests) {
		return response, nil
	}
	response.Body.Close()
	repeated := request.Clone(request.Context())
	if err == nil && request.GetBody != nil {
		repeated.Body, err = request.GetBody()
	}
	if err != nil {
		return nil, err
	}
	return authorized.RoundTrip(repeated)
}

// dependsOnToken reports whether a request with the administration token could get another response.
func dependsOnToken(response *http.Response) bool {
	return response.StatusCode == http.StatusUnauthorized || response.StatusCode == http.StatusTooManyRequests || response.Header.Get(schema.WithheldHeader) != ""
}

// findTransport returns nil if this user has no token for the gateway, and an error only if the gateway has not answered or is busy.
func (t *localTokenTransport) findTransport(ctx context.Context) (*tokenTransport, error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.authorized.Load() == nil && !t.hasNoToken {
		found, err := t.openTransport(ctx)
		if _, isTemporary := errors.AsType[*url.Error](err); isTemporary && !errors.Is(err, ErrUnprovenListener) || errors.Is(err, client.ErrBusy) {
			return nil, err
		}
		if t.hasNoToken = err != nil; err == nil {
			t.authorized.Store(found)
		}
	}
	return t.authorized.Load(), nil
}

func (t *localTokenTransport) openTransport(ctx context.Context) (*tokenTransport, error) {
	gateway, err := client.New(t.gatewayURL, client.WithRetries(0)) // The caller repeats its request, and so the search.
	if err != nil {
		return nil, err
	}
	defer gateway.Close()
	dataDirectory := t.dataDirectory
	if dataDirectory == "" {
		if dataDirectory, err = FindDataDirectory(ctx, gateway); err != nil {
			return nil, err
		}
	}
	config, _, err := datadir.ReadConfig[node.Tuning](filepath.Join(dataDirectory, datadir.ConfigFile))
	if err != nil {
		return nil, err
	} else if config.Gateway.TrustLocalUsers {
		return nil, errors.New("gateway.trust_local_users treats the node's user like any other")
	}
	token, err := datadir.ReadAdminToken(dataDirectory)
	if err != nil {
		return nil, err
	}
	found := newTokenTransport(t.anonymous, token)
	request, err := http.NewRequestWithContext(ctx, http.MethodHead, gateway.URL()+"/healthz", nil)
	if err != nil {
		return nil, err
	}
	response, err := (&http.Client{Transport: found}).Do(request)
	if err != nil {
		return nil, err
	}
	return found, response.Body.Close()
}

// CloseIdleConnections is called by http.Client.
func (t *localTokenTransport) CloseIdleConnections() {
	t.anonymous.CloseIdleConnections()
	if authorized := t.authorized.Load(); authorized != nil {
		authorized.CloseIdleConnections()
	}
}

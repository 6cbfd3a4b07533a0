package gateway

import (
	"context"
	"crypto/subtle"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"slices"
	"strings"

	"github.com/fenwick-commons/fenwick/internal/core/schema"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/server/tokens"
)

// anonymousPaths are those to which anyone may POST. Their handlers limit an anonymous caller.
var anonymousPaths = []string{"/v1/check"}

// caller is the sender of a request. The zero value is the operator.
type caller struct {
	// token is nil unless the request has a named token.
	token *tokens.Token
	// isAnonymous is true if the request may not write.
	isAnonymous bool
}

type callerContextKey struct{}

func getCaller(r *http.Request) caller {
	sender, _ := r.Context().Value(callerContextKey{}).(caller)
	return sender
}

// accessPolicy decides which requests a gateway serves.
type accessPolicy struct {
	token, adminToken string
	tokens            *tokens.Registry
	tokenCalls        *sched.CallLimiter
	tokenList         *fileHealth
	// isExposed is true if the configuration exposes the gateway: by its listen address, or by a token for use behind a proxy.
	isExposed   bool
	crossOrigin *http.CrossOriginProtection
	// Unless trustsLocalUsers is set, no client writes without a token: nothing in a request distinguishes a tunnel from a local client.
	trustsLocalUsers bool
}

func newAccessPolicy(config Config, tokenList *fileHealth) accessPolicy {
	return accessPolicy{
		token:       config.Token,
		adminToken:  config.AdminToken,
		tokens:      config.Tokens,
		tokenCalls:  newDiskCalls(defaultDiskCallTimeout),
		tokenList:   tokenList,
		isExposed:   config.Token != "" || config.ListenAddress != "" && !isLoopback(config.ListenAddress),
		crossOrigin: http.NewCrossOriginProtection(),

		trustsLocalUsers: config.TrustsLocalUsers,
	}
}

// authorize returns r with its caller, or an error if the gateway refuses it.
func (p *accessPolicy) authorize(r *http.Request) (*http.Request, error) {
	if r.Method == http.MethodGet || r.Method == http.MethodHead {
		return r, p.authorizeRead(r)
	}
	if err := p.crossOrigin.Check(r); err != nil {
		return r, newError(schema.CodeForbidden, "%s is refused: %v", r.Method, err)
	}
	sender, err := p.identifyWriter(r)
	if err != nil && getBearerToken(r) == "" && slices.Contains(anonymousPaths, r.URL.Path) {
		sender, err = caller{isAnonymous: true}, p.authorizeRead(r)
	}
	if sender != (caller{}) {
		r = r.WithContext(context.WithValue(r.Context(), callerContextKey{}, sender))
	}
	return r, err
}

func (p *accessPolicy) authorizeRead(r *http.Request) error {
	if p.isExposed {
		return nil
	}
	hostErr := checkHost(r)
	if hostErr != nil {
		if _, hasNamedTokens, err := p.tokens.FindToken(""); err == nil && hasNamedTokens {
			return nil
		}
	}
	return hostErr
}

// identifySender returns the caller of the authorized request r. Reads need no caller, so authorize finds none for them.
func (p *accessPolicy) identifySender(r *http.Request) caller {
	if r.Method != http.MethodGet && r.Method != http.MethodHead {
		return getCaller(r)
	}
	sender, err := p.identifyWriter(r)
	if err != nil {
		return caller{isAnonymous: true}
	}
	return sender
}

// identifyWriter returns an error unless the sender of r may write.
func (p *accessPolicy) identifyWriter(r *http.Request) (caller, error) {
	if hasToken(r, p.adminToken) || hasToken(r, p.token) {
		return caller{}, nil
	}
	// Only the node's own process can call ServeHTTP without a connection.
	needsToken := p.token != "" || !p.trustsLocalUsers && r.Context().Value(http.LocalAddrContextKey) != nil
	secret := getBearerToken(r)
	if needsToken && secret == "" {
		return caller{}, errNoToken
	}
	token, hasNamedTokens, err := p.findToken(secret)
	switch {
	case err != nil:
		return caller{}, fmt.Errorf("read the gateway's tokens: %w", err)
	case token != nil:
		return caller{token: token}, nil
	case hasNamedTokens || needsToken:
		return caller{}, errNoToken
	case isForwarded(r):
		return caller{}, newError(schema.CodeForbidden,
			"%s through a proxy or over HTTP/1.0 needs a token, and this gateway has none: see \"fenwick token create\"", r.Method)
	case !isLoopback(r.RemoteAddr):
		return caller{}, newError(schema.CodeForbidden, "%s from %s needs a token, and this gateway has none configured", r.Method, r.RemoteAddr)
	}
	return caller{}, checkHost(r)
}

// findToken is tokens.Registry.FindToken with a timeout, which that has itself for an empty secret.
func (p *accessPolicy) findToken(secret string) (token *tokens.Token, hasNamedTokens bool, err error) {
	if secret == "" {
		return p.tokens.FindToken("")
	}
	var found *tokens.Token // The call can outlive this function.
	var isRequired bool
	err = p.tokenCalls.RunCall(func() (err error) {
		found, isRequired, err = p.tokens.FindToken(secret)
		return err
	}, nil)
	if p.tokenList.setOutcome(err); err != nil {
		return nil, true, err
	}
	return found, isRequired, nil
}

var errNoToken = newError(schema.CodeUnauthorized, "missing, wrong or revoked token: send \"Authorization: Bearer TOKEN\", or set FENWICK_TOKEN for the CLI; "+
	"the operator has one in the file admin.token of the node's data directory, and makes others with \"fenwick token create\"")

// addProof answers the challenge of a client on this machine, which sends the administration token only to a listener that has it.
func (p *accessPolicy) addProof(w http.ResponseWriter, r *http.Request) {
	challenge := r.Header.Get(tokens.ChallengeHeader)
	server, hasSocket := r.Context().Value(http.LocalAddrContextKey).(net.Addr)
	if challenge != "" && p.adminToken != "" && hasSocket && (isLoopback(r.RemoteAddr) || stripPort(r.RemoteAddr) == stripPort(server.String())) {
		w.Header().Set(tokens.ProofHeader, tokens.ComputeProof(p.adminToken, challenge, r.RemoteAddr, server.String()))
	}
}

var proxyHeaders = []string{"Forwarded", "Via", "X-Forwarded-For", "X-Forwarded-Host", "X-Forwarded-Proto", "X-Real-Ip"}

// isForwarded reports whether r may be from a proxy, whose address is not the client's.
// By default nginx adds no header, but before version 1.29.7 it uses HTTP/1.0, which hardly any client does.
func isForwarded(r *http.Request) bool {
	return !r.ProtoAtLeast(1, 1) || slices.ContainsFunc(proxyHeaders, func(name string) bool { return r.Header[name] != nil })
}

// getClientAddress returns the address of the connection or, on loopback, the last one in X-Forwarded-For.
// That is the only one that the operator's proxy has written.
func getClientAddress(r *http.Request) netip.Addr {
	address, _ := netip.ParseAddr(stripPort(r.RemoteAddr)) // The listener is TCP.
	if address.IsLoopback() {
		chain := strings.Join(r.Header["X-Forwarded-For"], ",")
		last := strings.TrimSpace(chain[strings.LastIndex(chain, ",")+1:])
		if forwarded, err := netip.ParseAddr(last); err == nil {
			address = forwarded
		} else if forwarded, err := netip.ParseAddr(stripPort(last)); err == nil { // Some proxies write ADDRESS:PORT or [ADDRESS].
			address = forwarded
		}
	}
	return address.Unmap().WithZone("")
}

// requireOperator refuses a named token, which only deposits.
func requireOperator(serve handler) handler {
	return func(w http.ResponseWriter, r *http.Request) error {
		if getCaller(r) != (caller{}) {
			discardBody(w, r)
			return newError(schema.CodeForbidden, "a named token only deposits; this request needs gateway.token or the file admin.token")
		}
		return serve(w, r)
	}
}

// requireAdmin restricts serve to requests with the administration token.
func (p *accessPolicy) requireAdmin(serve handler) handler {
	return func(w http.ResponseWriter, r *http.Request) error {
		if !hasToken(r, p.adminToken) {
			return newError(schema.CodeUnauthorized, "missing or wrong administration token: it is in the file admin.token of the node's data directory")
		}
		return serve(w, r)
	}
}

// getBearerToken returns the token of r, or "".
func getBearerToken(r *http.Request) string {
	scheme, token, _ := strings.Cut(r.Header.Get("Authorization"), " ")
	if !strings.EqualFold(scheme, "Bearer") {
		return ""
	}
	return token
}

// hasToken reports whether r has the bearer token expected. No request has an empty one.
func hasToken(r *http.Request, expected string) bool {
	return expected != "" && subtle.ConstantTimeCompare([]byte(getBearerToken(r)), []byte(expected)) == 1
}

// checkHost refuses DNS rebinding, in which a browser sends the attacker's domain name as the Host.
// An IP address involves no DNS, and a browser never omits the Host.
func checkHost(r *http.Request) error {
	host := stripPort(r.Host)
	if _, err := netip.ParseAddr(host); err == nil || host == "" || strings.EqualFold(host, "localhost") {
		return nil
	}
	return newError(schema.CodeForbidden, "Host %q is refused: use localhost or an IP address, or configure a token", r.Host)
}

func isLoopback(hostPort string) bool {
	host := stripPort(hostPort)
	if address, err := netip.ParseAddr(host); err == nil {
		return address.IsLoopback()
	}
	return strings.EqualFold(host, "localhost")
}

func stripPort(hostPort string) string { return (&url.URL{Host: hostPort}).Hostname() }

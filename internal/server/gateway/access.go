package gateway

import (
	"crypto/subtle"
	"net/http"
	"net/netip"
	"net/url"
	"slices"
	"strings"

	"github.com/fenwick-commons/fenwick/internal/core/schema"
)

// accessPolicy decides which requests a gateway serves.
type accessPolicy struct {
	token, adminToken string
	// isPublic is true if the operator has exposed the gateway: by its listen address, or by a token for use behind a proxy.
	isPublic    bool
	crossOrigin *http.CrossOriginProtection
}

func newAccessPolicy(listenAddress, token, adminToken string) accessPolicy {
	return accessPolicy{
		token:       token,
		adminToken:  adminToken,
		isPublic:    token != "" || listenAddress != "" && !isLoopback(listenAddress),
		crossOrigin: http.NewCrossOriginProtection(),
	}
}

func (p *accessPolicy) authorize(r *http.Request) error {
	if r.Method != http.MethodGet && r.Method != http.MethodHead {
		return p.authorizeWrite(r)
	}
	if p.isPublic {
		return nil
	}
	return checkHost(r)
}

func (p *accessPolicy) authorizeWrite(r *http.Request) error {
	if err := p.crossOrigin.Check(r); err != nil {
		return newError(schema.CodeForbidden, "%s is refused: %v", r.Method, err)
	}
	if hasToken(r, p.adminToken) {
		return nil
	}
	if p.token != "" {
		if !hasToken(r, p.token) {
			return newError(schema.CodeUnauthorized, "missing or wrong token: send \"Authorization: Bearer TOKEN\", or set FENWICK_TOKEN for the CLI")
		}
		return nil
	}
	if isForwarded(r) {
		return newError(schema.CodeForbidden, "%s through a proxy needs a token, and this gateway has none configured", r.Method)
	}
	if !isLoopback(r.RemoteAddr) {
		return newError(schema.CodeForbidden, "%s from %s needs a token, and this gateway has none configured", r.Method, r.RemoteAddr)
	}
	return checkHost(r)
}

// isForwarded reports whether a proxy has marked r, whose address is then the proxy's and not the client's.
func isForwarded(r *http.Request) bool {
	return slices.ContainsFunc([]string{"Forwarded", "Via", "X-Forwarded-For", "X-Forwarded-Host", "X-Forwarded-Proto", "X-Real-Ip"}, func(name string) bool { return r.Header[name] != nil })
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

// hasToken reports whether r has the bearer token expected. No request has an empty one.
func hasToken(r *http.Request, expected string) bool {
	scheme, token, _ := strings.Cut(r.Header.Get("Authorization"), " ")
	return expected != "" && strings.EqualFold(scheme, "Bearer") && subtle.ConstantTimeCompare([]byte(token), []byte(expected)) == 1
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

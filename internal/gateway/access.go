package gateway

import (
	"crypto/subtle"
	"net/http"
	"net/netip"
	"net/url"
	"strings"

	"github.com/fenwick-commons/fenwick/internal/gateway/schema"
)

// accessPolicy decides which requests a gateway serves.
type accessPolicy struct {
	token []byte
	// isPublic is true if the operator has exposed the gateway: by its listen address, or by a token for use behind a proxy.
	isPublic    bool
	crossOrigin *http.CrossOriginProtection
}

func newAccessPolicy(listenAddress, token string) accessPolicy {
	return accessPolicy{
		token:       []byte(token),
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
	if len(p.token) > 0 {
		scheme, token, _ := strings.Cut(r.Header.Get("Authorization"), " ")
		if !strings.EqualFold(scheme, "Bearer") || subtle.ConstantTimeCompare([]byte(token), p.token) != 1 {
			return newError(schema.CodeUnauthorized, "missing or wrong token: send \"Authorization: Bearer TOKEN\", or set FENWICK_TOKEN for the CLI")
		}
		return nil
	}
	if !isLoopback(r.RemoteAddr) {
		return newError(schema.CodeForbidden, "%s from %s needs a token, and this gateway has none configured", r.Method, r.RemoteAddr)
	}
	return checkHost(r)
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

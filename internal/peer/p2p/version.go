package p2p

import (
	"crypto/tls"
	"fmt"
	"strconv"
	"strings"

	"github.com/fenwick-commons/fenwick/internal/peer/transport"
)

// explainIncompatibility returns why a peer has selected none of this node's protocols in the TLS handshake. The name of
// a protocol has the version and the network. From version 6 on, a node's TLS certificate also states its version.
func explainIncompatibility(state tls.ConnectionState) *transport.IncompatibleError {
	peerVersion := "5 or older"
	if version, err := strconv.Atoi(strings.Join(state.PeerCertificates[0].Subject.OrganizationalUnit, " ")); err == nil {
		peerVersion = strconv.Itoa(version)
	}
	if peerVersion == strconv.Itoa(wireVersion) {
		return &transport.IncompatibleError{Reason: "a peer belongs to another network than this node's network file"}
	}
	return &transport.IncompatibleError{
		Reason: fmt.Sprintf("a peer has protocol version %s, and this node has version %d", peerVersion, wireVersion),
	}
}

package p2p

import (
	"crypto/tls"
	"errors"
	"fmt"
	"strconv"
	"strings"

	"github.com/fenwick-commons/fenwick/internal/peer/transport"
)

// explainHandshakeError recognizes a peer of version 5 or older, which starts with multistream-select instead of TLS.
func explainHandshakeError(err error) error {
	headerError, isHeaderError := errors.AsType[tls.RecordHeaderError](err)
	if isHeaderError && strings.HasPrefix(multistreamHeader, string(headerError.RecordHeader[:])) {
		return newVersionError("5 or older")
	}
	return err
}

// explainIncompatibility returns why a peer has selected none of this node's protocols in the TLS handshake. The name of
// a protocol has the version and the network, and a node's TLS certificate also states its version.
func explainIncompatibility(state tls.ConnectionState) *transport.IncompatibleError {
	version, err := strconv.Atoi(strings.Join(state.PeerCertificates[0].Subject.OrganizationalUnit, " "))
	switch {
	case err != nil:
		return newVersionError("unknown")
	case version != wireVersion:
		return newVersionError(strconv.Itoa(version))
	}
	return &transport.IncompatibleError{Reason: "a peer belongs to another network than this node's network file"}
}

func newVersionError(peerVersion string) *transport.IncompatibleError {
	return &transport.IncompatibleError{
		Reason: fmt.Sprintf("a peer has protocol version %s, and this node has version %d", peerVersion, wireVersion),
	}
}

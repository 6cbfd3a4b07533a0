package p2p

import (
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/fenwick-commons/fenwick/internal/peer/transport"
)

func TestParsePeerInvertsFormatPeer(t *testing.T) {
	key := deriveTestKey(1).Public()
	relayAddress := "/ip4/192.0.2.1/tcp/1/p2p/" + derivePeerID(deriveTestKey(2).Public()).String() + "/p2p-circuit"
	for _, address := range []string{"/ip4/192.0.2.1/tcp/1", "/dns4/node.example/tcp/1", relayAddress} {
		expected := transport.Peer{PublicKey: key, Addresses: []string{address}}
		if actual, err := ParsePeer(" " + FormatPeer(expected)[0] + "\r\n"); err != nil || !reflect.DeepEqual(actual, expected) {
			t.Errorf("ParsePeer returned %v and error %v, expected %v", actual, err, expected)
		}
	}
}

func TestParsePeerNamesTheDefect(t *testing.T) {
	for text, expected := range map[string]string{
		"192.0.2.1:1":          "must begin with /",
		"/ip4/192.0.2.1/tcp/1": "expected the form",
		"/ip4/192.0.2.1/tcp/1/p2p/QmYyQSo1c1Ym7orWxLYvCrM2EmxFTANf8wXmmE7DWjhx5N": "Ed25519",
	} {
		if _, err := ParsePeer(text); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("ParsePeer(%q) returned error %v, expected it to contain %q", text, err, expected)
		}
	}
}

func TestLoopbackIsAdvertisedOnlyWithoutAlternative(t *testing.T) {
	const loopback, private, public = "/ip4/127.0.0.1/tcp/1", "/ip4/10.0.0.1/tcp/1", "/dns4/example.org/tcp/1"
	for _, testCase := range []struct{ texts, expected []string }{
		{[]string{loopback}, []string{loopback}},
		{[]string{loopback, private, "/ip6/fe80::1/tcp/1", public}, []string{public, private}},
	} {
		addresses, _ := parseAddresses(testCase.texts)
		if actual := selectAdvertisedAddresses(addresses); !slices.Equal(actual, testCase.expected) {
			t.Errorf("advertised addresses are %v, expected %v", actual, testCase.expected)
		}
	}
}

func TestHostNameIsResolved(t *testing.T) {
	peer := getPeer(startNode(t, 2, Config{}))
	peer.Addresses[0] = strings.Replace(peer.Addresses[0], "/ip4/127.0.0.1", "/dns4/localhost", 1)
	expectError(t, callPeer(startNode(t, 1, Config{}), peer, testTimeout), nil)
}

package p2p

import (
	"errors"
	"fmt"
	"testing"

	"github.com/libp2p/go-libp2p/core/network"
	"github.com/multiformats/go-multiaddr"

	"github.com/fenwick-commons/fenwick/test/knownbug"
)

// The test only calls the resource manager. It opens no socket to these addresses.
func TestKnownBugManyHostsUseAllInboundSockets(t *testing.T) {
	const hostCount = 100
	resources := &startNode(t, 1, Config{}).resources
	reserveSocket := func(host string) error {
		_, err := resources.OpenConnection(network.DirInbound, true, multiaddr.StringCast("/ip4/"+host+"/tcp/1"))
		if err != nil && !errors.Is(err, network.ErrResourceLimitExceeded) {
			t.Fatal(err)
		}
		return err
	}
	expectError(t, reserveSocket("198.51.100.1"), nil)
	for index := range hostCount {
		for range resources.sockets.limit {
			if reserveSocket(fmt.Sprintf("192.0.2.%d", index)) != nil {
				break
			}
		}
	}
	var symptom error
	if err := reserveSocket("198.51.100.2"); err != nil {
		symptom = fmt.Errorf("after %d hosts have opened sockets, another gets none: %w", hostCount, err)
	}
	knownbug.Expect(t, "K76", symptom)
}

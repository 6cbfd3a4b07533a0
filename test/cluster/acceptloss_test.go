package cluster_test

import (
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"github.com/fenwick-commons/fenwick/client"
	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/server/datadir"
)

func TestMissingKeysAreUnavailableUntilTheLossIsAccepted(t *testing.T) {
	t.Parallel()
	cluster, key := startCluster(t, groupSize+3, "1h"), record.ComputeKey([]byte("unwritten"))
	lost := findCloseGroup(key, cluster.listNodes())[:3]
	entry := excludeNodes(cluster.listNodes(), lost...)[0]
	revoke := func(flags ...string) {
		runCommand(t, append(cluster.buildRevokeArguments(entry.Gateway, lost...), flags...)...)
	}
	cluster.runDevnet(append([]string{"kill"}, listNames(lost)...)...)
	revoke()
	connection := connectClient(t, entry, client.WithRetries(0))
	if _, err := connection.Get(t.Context(), key); !errors.Is(err, client.ErrUnavailable) || !strings.Contains(err.Error(), "fenwick revoke --accept-loss") {
		t.Fatalf("the read returned %v, expected %v with the command that ends it", err, client.ErrUnavailable)
	}
	revoke("--accept-loss")
	revoke("--stolen")
	revoke()
	waitUntil(t, func() error {
		if _, err := connection.Get(t.Context(), key); !errors.Is(err, client.ErrNotFound) {
			return fmt.Errorf("expected %w, but the read returned: %w", client.ErrNotFound, err)
		}
		return nil
	})
	network, err := datadir.ReadNetwork(filepath.Join(cluster.GetAuthorityDirectory(), datadir.NetworkFile))
	requireNoError(t, err)
	if len(network.Revocations) != len(lost) || network.Revocations[0].GetRevocationKind() != identity.RevocationStolenAndLost {
		t.Errorf("the network file has the revocations %+v, expected %d that keep both flags", network.Revocations, len(lost))
	}
}

package devnet

import (
	"runtime"
	"strings"
	"testing"

	"github.com/fenwick-commons/fenwick/internal/server/datadir"
)

func TestConfigForAnotherBinaryOmitsTrustLocalUsers(t *testing.T) {
	for binary, expected := range map[string]bool{"": true, "/releases/fenwick": runtime.GOOS != "linux"} {
		var node entry
		node.Binary, node.Host, node.PeerPort, node.CapacityBytes = binary, "127.0.0.1", 7420, DefaultCapacityBytes
		content, err := (&manifest{LocalHost: node.Host}).buildConfig(&node).Format("")
		if actual := strings.Contains(string(content), "\ntrust_local_users"); err != nil || actual != expected {
			t.Errorf("binary %q: trust_local_users is present: %t, expected %t; error %v", binary, actual, expected, err)
		}
	}
}

func TestRestartWithANewCapacityKeepsAllowCachedProofs(t *testing.T) {
	cluster := createSleepingCluster(t)
	err := cluster.runLocked(func(state *manifest) error {
		state.Entries[0].AllowsCachedProofs = true
		return cluster.prepareRestart(state, state.Entries[0], RestartOptions{CapacityBytes: 2 * DefaultCapacityBytes})
	})
	config, _, readErr := datadir.ReadConfig[map[string]any](cluster.getPath("node-0", datadir.ConfigFile))
	if err != nil || readErr != nil || !config.Debug.AllowCachedProofs || config.Capacity != 2*DefaultCapacityBytes {
		t.Errorf("the configuration is %+v with errors %v and %v, expected allow_cached_proofs and twice the capacity", config, err, readErr)
	}
}

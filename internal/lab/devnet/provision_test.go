package devnet

import (
	"bytes"
	"errors"
	"os"
	"testing"

	"github.com/fenwick-commons/fenwick/internal/server/datadir"
)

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

func TestOnlyANodeOfAnEarlierReleaseGetsTrustLocalUsersAtItsStart(t *testing.T) {
	cluster := createSleepingCluster(t)
	path := cluster.getPath("node-0", datadir.ConfigFile)
	for _, hasTrustSetting := range []bool{true, false} {
		content, readErr := os.ReadFile(path)
		writeErr := os.WriteFile(path, bytes.ReplaceAll(content, []byte(trustSettingName+" = true"), nil), 0o600)
		before, _ := os.Stat(path)
		addErr := cluster.addTrustSetting(&entry{Name: "node-0", HasTrustSetting: hasTrustSetting})
		if after, _ := os.Stat(path); !os.SameFile(before, after) {
			t.Error("the configuration is a new file, which a full disk cannot create")
		}
		config, _, err := datadir.ReadConfig[map[string]any](path)
		if err = errors.Join(readErr, writeErr, addErr, err); err != nil || config.Gateway.TrustLocalUsers == hasTrustSetting {
			t.Errorf("with HasTrustSetting = %t, the configuration is %+v with the error %v", hasTrustSetting, config.Gateway, err)
		}
	}
}

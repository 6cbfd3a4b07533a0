package devnet

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/fenwick-commons/fenwick/internal/server/datadir"
)

func TestConfigOmitsTrustLocalUsersOnlyForAReleaseWithoutIt(t *testing.T) {
	executable, _ := os.Executable()
	content, err := os.ReadFile(executable)
	earlierRelease, script := filepath.Join(t.TempDir(), "fenwick"), filepath.Join(t.TempDir(), "wrapper")
	content = bytes.ReplaceAll(content, []byte(trustSettingName), bytes.ToUpper([]byte(trustSettingName)))
	if err = errors.Join(err, os.WriteFile(earlierRelease, content, 0o600), os.WriteFile(script, []byte("#!/bin/sh\n"), 0o600)); err != nil {
		t.Fatal(err)
	}
	for binary, expected := range map[string]bool{"": true, executable: true, script: true, earlierRelease: false} {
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

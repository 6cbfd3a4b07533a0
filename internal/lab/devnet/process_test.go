package devnet

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"
)

// createSleepingCluster returns a started cluster whose processes only sleep.
func createSleepingCluster(t *testing.T) *Cluster {
	binary := filepath.Join(t.TempDir(), "sleeper")
	if err := os.WriteFile(binary, []byte("#!/bin/sh\nexec sleep 60\n"), 0o755); err != nil {
		t.Fatal(err)
	}
	cluster, err := Create(t.Context(), Options{Directory: t.TempDir(), NodeCount: 7, NodeOptions: NodeOptions{Binary: binary}}, Distribution{Hosts: []string{"a.invalid", "b.invalid"}, SpareCount: 2})
	if err != nil {
		t.Fatal(err)
	}
	if err := cluster.runLocked(func(state *manifest) error {
		state.LocalHost = "a.invalid"
		return errors.Join(cluster.writeManifest(state), cluster.spawnNodes(t.Context(), state, state.listLocalEntries(false), 0))
	}); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if err := cluster.Discard(); err != nil {
			t.Error(err)
		}
	})
	return cluster
}

func requireStates(t *testing.T, cluster *Cluster, expected string) {
	t.Helper()
	nodes, err := cluster.ListNodes()
	actual := ""
	for _, node := range nodes {
		actual += fmt.Sprintf("%s:%s ", node.Name, node.Process)
	}
	if err != nil || actual != expected {
		t.Fatalf("states are %q with error %v, expected %q", actual, err, expected)
	}
}

func TestStateFollowsTheProcess(t *testing.T) {
	cluster := createSleepingCluster(t)
	if err := errors.Join(cluster.Kill("node-0"), cluster.Pause("node-2", "node-4"), cluster.Resume("node-4")); err != nil {
		t.Fatal(err)
	}
	requireStates(t, cluster, "node-0:stopped node-2:paused node-4:running node-6:running ")
	for name, err := range map[string]error{"stopped": cluster.Pause("node-0"), "remote": cluster.Kill("node-1"), "unknown": cluster.Kill("node-9")} {
		if err == nil {
			t.Errorf("signal to a %s node succeeded, expected an error", name)
		}
	}
	if err := cluster.Down(); err != nil {
		t.Fatal(err)
	}
	requireStates(t, cluster, "node-0:stopped node-2:stopped node-4:stopped node-6:stopped ")
}

func TestReusedProcessIDIsNotSignalled(t *testing.T) {
	cluster := createSleepingCluster(t)
	if err := cluster.Kill("node-0"); err != nil {
		t.Fatal(err)
	}
	otherPID, _ := cluster.inspectProcess("node-2")
	if err := errors.Join(os.WriteFile(cluster.getPIDPath("node-0"), fmt.Appendln(nil, otherPID), 0o600), cluster.Kill("node-0")); err != nil {
		t.Fatal(err)
	}
	requireStates(t, cluster, "node-0:stopped node-2:running node-4:running node-6:running ")
}

package cluster_test

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/fenwick-commons/fenwick/client"
	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/lab/devnet"
	"github.com/fenwick-commons/fenwick/internal/server/health"
)

const nextFeatureLevel = identity.MaxFeatureLevel + 1

// nextReleaseEdits turn the source into that of a later release. It has a further feature level, a further field in every
// struct of every message, and a further signed field in the member records that nodes sign.
var nextReleaseEdits = []struct{ path, old, replacement string }{
	{"core/identity/statementset.go", "MaxFeatureLevel FeatureLevel = ", "MaxFeatureLevel FeatureLevel = 1 + "},
	{"core/identity/member.go", "m.Evictions = nil\n", "m.Evictions = nil\nif signer.Public() != authority { m.Extension = []byte(\"added\") }\n"},
	{
		"core/codec/encode.go", "case layoutStruct:\n", `case layoutStruct:
		data = appendHead(data, cborArrayType, uint64(len(valueLayout.fields)+1))
		for _, field := range valueLayout.fields {
			data = appendValue(data, value.Field(field.index), field.layout)
		}
		return append(data, 0x82, 0x41, 'a', cborTrue)
	case math.MaxUint8:
`,
	},
}

// nextRelease is the path of a binary with nextReleaseEdits.
type nextRelease string

func buildNextRelease(t *testing.T) nextRelease {
	directory, replacements := t.TempDir(), map[string]string{}
	for _, edit := range nextReleaseEdits {
		path := filepath.Join("../../internal", edit.path)
		source, err := os.ReadFile(path)
		requireNoError(t, err)
		if matchCount := bytes.Count(source, []byte(edit.old)); matchCount != 1 {
			t.Fatalf("%s has %q %d times, expected once", path, edit.old, matchCount)
		}
		replacements[path] = filepath.Join(directory, filepath.Base(path))
		requireNoError(t, os.WriteFile(replacements[path], bytes.Replace(source, []byte(edit.old), []byte(edit.replacement), 1), 0o644))
	}
	overlay, err := json.Marshal(map[string]map[string]string{"Replace": replacements})
	requireNoError(t, err)
	overlayPath, path := filepath.Join(directory, "overlay.json"), filepath.Join(directory, "fenwick")
	requireNoError(t, os.WriteFile(overlayPath, overlay, 0o644))
	build := exec.Command("go", "build", "-overlay", overlayPath, "-ldflags", "-X main.version=next", "-o", path, "../../cmd/fenwick")
	if output, err := build.CombinedOutput(); err != nil {
		t.Fatalf("build the next release: %v\n%s", err, output)
	}
	return nextRelease(path)
}

// requireOutput runs the binary, and requires expectedExitCode and expectedText.
func (r nextRelease) requireOutput(t *testing.T, expectedExitCode int, expectedText string, arguments ...string) {
	t.Helper()
	command := exec.CommandContext(createContext(t), string(r), arguments...)
	output, err := command.CombinedOutput()
	if command.ProcessState.ExitCode() != expectedExitCode || !strings.Contains(string(output), expectedText) {
		t.Fatalf("fenwick %v: error %v and output %q, expected exit code %d and %q", arguments, err, output, expectedExitCode, expectedText)
	}
}

// clientLoad uploads new records and reads saved ones, without retries.
type clientLoad struct{ saved []record.Record }

// runDuring sends requests to entry while action runs, and fails the test if any fails.
func (l *clientLoad) runDuring(t *testing.T, entry devnet.Node, action func()) {
	t.Helper()
	connection, startCount := connectClient(t, entry), len(l.saved)
	running, stop := context.WithCancel(t.Context())
	defer stop()
	var group errgroup.Group
	group.Go(func() error {
		for ; running.Err() == nil || len(l.saved) == startCount; time.Sleep(5 * time.Millisecond) {
			item := record.New(fmt.Appendf(nil, "record %d", len(l.saved)))
			if _, err := connection.Put(t.Context(), item.Data); err != nil {
				return fmt.Errorf("upload through %s: %w", entry.Name, err)
			}
			l.saved = append(l.saved, item)
			if _, err := connection.Get(t.Context(), l.saved[rand.IntN(len(l.saved))].Key); err != nil {
				return fmt.Errorf("read through %s: %w", entry.Name, err)
			}
		}
		return nil
	})
	action()
	stop()
	requireNoError(t, group.Wait())
}

// waitForNodeStatus waits until each of nodes has a status for which isExpected is true.
func waitForNodeStatus(t *testing.T, isExpected func(client.Status) bool, nodes ...devnet.Node) {
	t.Helper()
	for _, node := range nodes {
		connection := connectClient(t, node)
		waitUntil(t, func() error {
			status, err := connection.GetStatus(t.Context())
			if err == nil && !isExpected(status) {
				return fmt.Errorf("%s has the unexpected status %+v", node.Name, status)
			}
			return err
		})
	}
}

func TestRollingUpgradeUnderLoad(t *testing.T) {
	t.Parallel()
	next := buildNextRelease(t)
	cluster := startCluster(t, 9, "2m")
	nodes, load := cluster.listNodes(), &clientLoad{}
	straggler, others := nodes[8], nodes[:8]
	isSynchronized := func(status client.Status) bool { return status.Synchronized }
	isAtNextLevel := func(status client.Status) bool { return status.Voting && status.FeatureLevel == nextFeatureLevel }
	isOutdated := func(status client.Status) bool {
		return status.LacksLease && strings.Contains(status.NotVotingReason, "version is too old") &&
			len(status.Problems) > 0 && status.Problems[0].Code == health.CodeWrongVersion
	}
	upgradeNode := func(node devnet.Node) {
		next.requireOutput(t, 0, "", "devnet", "restart", "--dir", cluster.directory, node.Name)
		waitForNodeStatus(t, isSynchronized, node)
	}
	for index, node := range others {
		load.runDuring(t, nodes[(index+5)%len(nodes)], func() { upgradeNode(node) }) // Entry nodes of both releases.
		if index == 3 {                                                              // Nodes of both releases relay the newcomer's record, hand records off and prove to each other.
			load.runDuring(t, straggler, func() { next.requireOutput(t, 0, "node-9", "devnet", "add", "--dir", cluster.directory) })
			waitForPlacement(t, listKeys(load.saved), cluster.listNodes())
		}
	}
	nodes = cluster.listNodes()
	others = excludeNodes(nodes, straggler)

	load.runDuring(t, nodes[0], func() {
		arguments := []string{"network", "upgrade", "--authority-dir", cluster.GetAuthorityDirectory(), "--gateway", nodes[1].Gateway}
		next.requireOutput(t, 0, "next (9)", "network", "status", "--gateway", straggler.Gateway)
		next.requireOutput(t, 1, "1 of 10 members run a version that is too old", arguments...)
		cluster.runDevnet("kill", straggler.Name)
		next.requireOutput(t, 0, "Raised the feature level", arguments...)
		waitForNodeStatus(t, isAtNextLevel, others...)

		cluster.runDevnet("restart", straggler.Name)
		waitForNodeStatus(t, isOutdated, straggler)
		waitForNodeStatus(t, func(status client.Status) bool { return status.ActiveMemberCount == len(others) }, others...)

		cluster.runDevnet("partition", straggler.Name) // Only its own disk can now tell it the level.
		cluster.runDevnet("restart", straggler.Name)
		waitForNodeStatus(t, isOutdated, straggler)
		cluster.runDevnet("heal")
		upgradeNode(straggler)
		waitForNodeStatus(t, isAtNextLevel, nodes...)
	})
	waitForPlacement(t, listKeys(load.saved), nodes)
	readRecords(t, straggler, load.saved)
	t.Logf("%d uploads and as many reads succeeded", len(load.saved))
}

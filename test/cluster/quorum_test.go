package cluster_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/client"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/lab/devnet"
)

// requireUnavailable requires that a write of item through node gets 503 with Retry-After within 30 seconds.
func requireUnavailable(t *testing.T, node devnet.Node, item record.Record) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	_, err := connectClient(t, node).Put(ctx, item.Data)
	if statusError, ok := errors.AsType[*client.StatusError](err); !ok || statusError.StatusCode != http.StatusServiceUnavailable || statusError.RetryAfter == 0 || statusError.Message == "" {
		t.Fatalf("write through %s returned %v, expected status 503 with a message and Retry-After", node.Name, err)
	}
}

func TestGroupToleratesTwoFailuresButNotThree(t *testing.T) {
	t.Parallel()
	for _, fault := range []string{"kill", "pause"} {
		t.Run(fault, func(t *testing.T) {
			t.Parallel()
			cluster := startCluster(t, 10, "1h")
			nodes, records := cluster.listNodes(), generateRecords(3, 201)
			writeRecords(t, nodes[0], records[:100])

			// The nearest members fail, because those are the first that a request goes to.
			group := findCloseGroup(records[200].Key, nodes)
			entryNodes := []devnet.Node{group[6], excludeNodes(nodes, group...)[0]}
			cluster.runDevnet(fault, group[0].Name, group[1].Name)
			for index, node := range entryNodes {
				readRecords(t, node, records[:100])
				writeRecords(t, node, records[100+50*index:150+50*index])
			}
			readRecords(t, group[5], records[:200])

			cluster.runDevnet(fault, group[2].Name)
			requireUnavailable(t, entryNodes[1], records[200])
		})
	}
}

func TestFiveProversDeleteNothing(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 7, "20m")
	founders, records := cluster.listNodes(), generateRecords(4, 300)
	keys := listKeys(records)
	writeRecords(t, founders[0], records)
	waitForPlacement(t, keys, founders)

	// With 8 members, the close group of a surplus copy is all other members, of which 5 are running.
	cluster.runDevnet("kill", founders[0].Name, founders[1].Name)
	cluster.runDevnet("add")
	nodes := cluster.listNodes()
	requireNoError(t, cluster.WaitUntilVoting(createContext(t), nodes[7:]))
	expected, blockedCount := computePlacement(keys, nodes), 0
	for _, node := range founders[2:] {
		surplusCount := int64(len(keys) - len(expected[node.Name]))
		if surplusCount == 0 {
			continue
		}
		blockedCount++
		waitUntil(t, func() error {
			status, err := node.FetchStatus(t.Context())
			if err != nil {
				return err
			}
			var blockedRecordCount int64
			for _, cell := range status.BlockedCells {
				blockedRecordCount += cell.RecordCount
			}
			if status.SurplusCount != surplusCount || blockedRecordCount != surplusCount {
				return fmt.Errorf("%s: expected %d surplus records, all of them blocked; status %+v", node.Name, surplusCount, status)
			}
			return nil
		})
		if output := runCommand(t, "status", "--gateway", node.Gateway); !strings.Contains(output, fmt.Sprintf("member %.12s", founders[0].Position)) {
			t.Errorf("the status of %s does not name %s as a reason for its surplus:\n%s", node.Name, founders[0].Position, output)
		}
	}
	if blockedCount == 0 {
		t.Fatal("no running founder has surplus, expected at least one")
	}
	for _, node := range founders[2:] {
		actual, err := connectClient(t, node).ListLocalKeys(t.Context())
		requireNoError(t, err)
		if !slices.Equal(actual, slices.SortedFunc(slices.Values(keys), record.Key.Compare)) {
			t.Errorf("%s holds %d records with 5 provers running, expected all %d", node.Name, len(actual), len(keys))
		}
	}

	cluster.runDevnet("restart", founders[0].Name, founders[1].Name)
	waitForPlacement(t, keys, nodes)
}

// TestFailedAuditsDeleteNothing covers the count of proofs per key. In TestFiveProversDeleteNothing no audit need start,
// because 2 members do not respond. Here all 7 respond, and 2 have no space for any record.
func TestFailedAuditsDeleteNothing(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 7, "20m")
	founders, records, source := cluster.listNodes(), make([]record.Record, 8), rand.NewChaCha8([32]byte{7})
	for index := range records {
		data := make([]byte, 1<<20+1)
		_, _ = source.Read(data) // ChaCha8.Read never returns an error.
		records[index] = record.New(data)
	}
	keys := listKeys(records)
	writeRecords(t, founders[0], records)
	waitForPlacement(t, keys, founders)

	cluster.runDevnet("restart", "--empty", "--capacity", "1MiB", founders[0].Name, founders[1].Name)
	requireNoError(t, cluster.WaitUntilVoting(createContext(t), founders))
	cluster.runDevnet("add")
	nodes := cluster.listNodes()
	requireNoError(t, cluster.WaitUntilVoting(createContext(t), nodes[7:]))
	expected := computePlacement(keys, nodes)
	pruners := slices.DeleteFunc(slices.Clone(founders[2:]), func(node devnet.Node) bool { return len(expected[node.Name]) == len(keys) })
	if len(pruners) == 0 {
		t.Fatal("no founder with records has surplus, expected at least one")
	}
	for _, node := range pruners {
		initial, err := node.FetchStatus(t.Context())
		requireNoError(t, err)
		expectedAttemptCount := initial.Counters.FailedAuditCount + initial.Counters.AuditWaitCount + 2
		waitUntil(t, func() error {
			status, err := node.FetchStatus(t.Context())
			if err != nil {
				return err
			}
			if status.RecordCount != int64(len(keys)) {
				t.Fatalf("%s holds %d records while 5 members can prove them, expected all %d", node.Name, status.RecordCount, len(keys))
			}
			if failedCount, waitCount := status.Counters.FailedAuditCount, status.Counters.AuditWaitCount; failedCount == 0 || failedCount+waitCount < expectedAttemptCount {
				return fmt.Errorf("%s has %d failed audits and %d waits, expected at least 1 failed audit and %d in all", node.Name, failedCount, waitCount, expectedAttemptCount)
			}
			return nil
		})
	}

	cluster.runDevnet("restart", "--capacity", "1GiB", founders[0].Name, founders[1].Name)
	waitForPlacement(t, keys, nodes)
}

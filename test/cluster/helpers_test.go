// Package cluster_test runs the fenwick binary as real node processes, with sockets and disks.
package cluster_test

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"log"
	"math/big"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/fenwick-commons/fenwick/client"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/lab/devnet"
	_ "github.com/fenwick-commons/fenwick/internal/server/daemon" // A change to the node's code must invalidate cached test results.
	"github.com/fenwick-commons/fenwick/internal/server/datadir"
)

const (
	groupSize   = 7
	waitTimeout = 90 * time.Second
)

var binaryPath string

// crashPattern matches the Go runtime's reports. The nodes detect data races if GOFLAGS contains -race.
var crashPattern = regexp.MustCompile(`(?m)^(panic:|fatal error:|WARNING: DATA RACE)`)

func TestMain(m *testing.M) {
	// Package devnet starts its own executable by default. Each such process would run the tests and start more.
	if flag.Parse(); flag.NArg() > 0 {
		log.Fatalf("the test binary was started with the arguments %q; start nodes with runDevnet", flag.Args())
	}
	directory, err := os.MkdirTemp("", "fenwick-test-")
	if err != nil {
		log.Fatal(err)
	}
	defer os.RemoveAll(directory)
	binaryPath = filepath.Join(directory, "fenwick")
	if output, err := exec.Command("go", "build", "-o", binaryPath, "../../cmd/fenwick").CombinedOutput(); err != nil {
		log.Panicf("build fenwick: %v\n%s", err, output)
	}
	m.Run()
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// createContext returns a context that ends with the test or after waitTimeout.
func createContext(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	t.Cleanup(cancel)
	return ctx
}

// waitUntil polls until check returns nil, and fails the test with its last error after waitTimeout.
func waitUntil(t *testing.T, check func() error) {
	t.Helper()
	deadline := time.Now().Add(waitTimeout)
	for err := check(); err != nil; err = check() {
		if time.Now().After(deadline) {
			t.Fatalf("after %v: %v", waitTimeout, err)
		}
		time.Sleep(100 * time.Millisecond)
	}
}

func executeCommand(t *testing.T, arguments ...string) (stdout, stderr string, err error) {
	if index := slices.Index(arguments, "--data-dir"); index > 0 && (arguments[0] == "init" || arguments[0] == "join") {
		t.Cleanup(func() { datadir.RemoveBootMarkers(arguments[index+1]) })
	}
	// A command that outlasts a stall of minutes would hide it.
	if slices.Contains([]string{"put", "import", "rm", "export", "restore", "check", "ls", "diff"}, arguments[0]) {
		arguments = slices.Insert(slices.Clone(arguments), 1, "--retry-timeout=0")
	}
	var output, errorOutput bytes.Buffer
	command := exec.CommandContext(createContext(t), binaryPath, arguments...)
	command.Cancel = func() error { return command.Process.Signal(os.Interrupt) }
	command.Stdout, command.Stderr = &output, &errorOutput
	err = command.Run()
	return output.String(), errorOutput.String(), err
}

// runCommand runs fenwick, requires success, and returns its trimmed standard output.
func runCommand(t *testing.T, arguments ...string) string {
	t.Helper()
	stdout, stderr, err := executeCommand(t, arguments...)
	if err != nil {
		t.Fatalf("fenwick %s: %v\n%s%s", strings.Join(arguments, " "), err, stdout, stderr)
	}
	return strings.TrimSpace(stdout)
}

// requireFailure runs fenwick, and requires a non-zero exit code with expectedMessage on standard error.
func requireFailure(t *testing.T, expectedMessage string, arguments ...string) {
	t.Helper()
	if _, stderr, err := executeCommand(t, arguments...); err == nil || !strings.Contains(stderr, expectedMessage) {
		t.Fatalf("fenwick %s: error %v, stderr %q, expected a failure with %q", strings.Join(arguments, " "), err, stderr, expectedMessage)
	}
}

// testCluster is a devnet that the test controls through the command line.
type testCluster struct {
	*devnet.Cluster
	t         *testing.T
	directory string
}

// startCluster starts nodeCount nodes. With an hour of "1h", no node is evicted during a test.
func startCluster(t *testing.T, nodeCount int, hour string) *testCluster {
	directory := t.TempDir()
	runCommand(t, "devnet", "up", "--dir", directory, "--nodes", fmt.Sprint(nodeCount), "--hour", hour)
	return openCluster(t, directory)
}

// openCluster stops the devnet in directory when the test ends, and prints the ends of its logs after a failure.
func openCluster(t *testing.T, directory string) *testCluster {
	opened, err := devnet.Open(directory)
	requireNoError(t, err)
	cluster := &testCluster{Cluster: opened, t: t, directory: directory}
	t.Cleanup(func() {
		requireNoError(t, cluster.Discard())
		for _, node := range cluster.listNodes() {
			content, _ := os.ReadFile(node.LogFile)
			if location := crashPattern.FindIndex(content); location != nil {
				t.Errorf("the log of %s reports a crash or a data race:\n%.8000s", node.Name, content[location[0]:])
			} else if t.Failed() {
				t.Logf("log of %s (%.8s):\n%s", node.Name, node.Position, content[max(0, len(content)-2000):])
			}
		}
	})
	return cluster
}

func (c *testCluster) runDevnet(arguments ...string) string {
	c.t.Helper()
	return runCommand(c.t, append([]string{"devnet", "--dir", c.directory}, arguments...)...)
}

func (c *testCluster) listNodes() []devnet.Node {
	nodes, err := c.ListNodes()
	requireNoError(c.t, err)
	return nodes
}

// excludeNodes returns nodes without those that have the names of excluded.
func excludeNodes(nodes []devnet.Node, excluded ...devnet.Node) []devnet.Node {
	return slices.DeleteFunc(slices.Clone(nodes), func(node devnet.Node) bool { return slices.Contains(listNames(excluded), node.Name) })
}

func listNames(nodes []devnet.Node) (names []string) {
	for _, node := range nodes {
		names = append(names, node.Name)
	}
	return names
}

func connectClient(t *testing.T, node devnet.Node, options ...client.Option) *client.Client {
	connection, err := node.NewClient(options...)
	requireNoError(t, err)
	t.Cleanup(connection.Close)
	return connection
}

// findCloseGroup returns the groupSize nodes nearest to key. It does not use package placement, which it checks.
func findCloseGroup(key record.Key, nodes []devnet.Node) []devnet.Node {
	ringSize := new(big.Int).Lsh(big.NewInt(1), 256)
	point := new(big.Int).SetBytes(key[:])
	ringIndex, _ := new(big.Int).DivMod(new(big.Int).Mul(point, big.NewInt(int64(nodes[0].RingPositions.GetPrefixes().GetRingCount()))), ringSize, point)
	nodes = slices.DeleteFunc(slices.Clone(nodes), func(node devnet.Node) bool { return !node.RingPositions.GetPrefixes().HasRing(int(ringIndex.Int64())) })
	distances := map[string]*big.Int{}
	for _, node := range nodes {
		position, _ := node.RingPositions.GetPosition(int(ringIndex.Int64()))
		distance := new(big.Int).SetBytes(position[:])
		distance.Abs(distance.Sub(distance, point))
		distances[node.Name] = slices.MinFunc([]*big.Int{distance, new(big.Int).Sub(ringSize, distance)}, (*big.Int).Cmp)
	}
	return slices.SortedFunc(slices.Values(nodes), func(a, b devnet.Node) int { return distances[a.Name].Cmp(distances[b.Name]) })[:groupSize]
}

// computePlacement returns, by node name, the ascending keys that each of nodes is expected to hold.
func computePlacement(keys []record.Key, nodes []devnet.Node) map[string][]record.Key {
	placement := map[string][]record.Key{}
	for _, key := range slices.Compact(slices.SortedFunc(slices.Values(keys), record.Key.Compare)) {
		for _, node := range findCloseGroup(key, nodes) {
			placement[node.Name] = append(placement[node.Name], key)
		}
	}
	return placement
}

// waitForPlacement waits until each of keys is on exactly its nearest nodes, all of which vote and have freed their surplus.
func waitForPlacement(t *testing.T, keys []record.Key, nodes []devnet.Node) {
	t.Helper()
	expected := computePlacement(keys, nodes)
	for _, node := range nodes {
		connection := connectClient(t, node)
		waitUntil(t, func() error {
			actual, err := connection.ListLocalKeys(t.Context())
			if err != nil {
				return err
			}
			status, err := connection.GetStatus(t.Context())
			if err != nil {
				return err
			}
			if !slices.Equal(actual, expected[node.Name]) || !status.Voting || status.SurplusCount != 0 || status.UnreclaimedBytes != 0 {
				return fmt.Errorf("%s holds %d keys, expected %d; status %+v", node.Name, len(actual), len(expected[node.Name]), status)
			}
			return nil
		})
	}
}

// generateRecords returns count records of up to 4 KiB, which seed determines.
func generateRecords(seed byte, count int) []record.Record {
	source := rand.NewChaCha8([32]byte{seed})
	records := make([]record.Record, count)
	for index := range records {
		data := make([]byte, 16+source.Uint64()%4080)
		_, _ = source.Read(data) // ChaCha8.Read never returns an error.
		records[index] = record.New(data)
	}
	return records
}

func listKeys(records []record.Record) (keys []record.Key) {
	for _, item := range records {
		keys = append(keys, item.Key)
	}
	return keys
}

// requestEach calls request concurrently for each of records with a client of node that never retries.
func requestEach(t *testing.T, node devnet.Node, records []record.Record, request func(context.Context, *client.Client, record.Record) error) {
	t.Helper()
	connection := connectClient(t, node)
	group, ctx := errgroup.WithContext(createContext(t))
	group.SetLimit(16)
	for _, item := range records {
		group.Go(func() error { return request(ctx, connection, item) })
	}
	if err := group.Wait(); err != nil {
		t.Fatalf("through %s: %v", node.Name, err)
	}
}

func writeRecords(t *testing.T, node devnet.Node, records []record.Record) {
	t.Helper()
	requestEach(t, node, records, func(ctx context.Context, connection *client.Client, item record.Record) error {
		_, err := connection.Put(ctx, item.Data)
		return err
	})
}

func readRecords(t *testing.T, node devnet.Node, records []record.Record) {
	t.Helper()
	requestEach(t, node, records, func(ctx context.Context, connection *client.Client, item record.Record) error {
		data, err := connection.Get(ctx, item.Key)
		if err == nil && !bytes.Equal(data, item.Data) {
			return fmt.Errorf("record %s has other bytes than were written", item.Key)
		}
		return err
	})
}

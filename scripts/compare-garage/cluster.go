package main

import (
	"context"
	"crypto/rand"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"github.com/fenwick-commons/fenwick/internal/lab/bench/load"
)

// configFormat has 7 replicas and an fsync of each block. Garage's index is not synced, which favors Garage.
const configFormat = `metadata_dir = "%[1]s/metadata"
data_dir = "%[1]s/data"
db_engine = "lmdb"
lmdb_map_size = "8G"
replication_factor = 7
consistency_mode = "consistent"
data_fsync = true
metadata_fsync = false
compression_level = "none"
bootstrap_peers = []
rpc_secret = "%[2]s"
rpc_bind_addr = "127.0.0.1:%[3]d"
rpc_public_addr = "127.0.0.1:%[3]d"

[s3_api]
s3_region = "%[6]s"
api_bind_addr = "127.0.0.1:%[4]d"

[admin]
api_bind_addr = "127.0.0.1:%[5]d"
`

type garageNode struct {
	directory, s3URL, adminURL string
	// peerAddress is the node's public key, "@" and its RPC address.
	peerAddress string
	process     *exec.Cmd
}

type garageCluster struct {
	executable, directory, rpcSecret string
	basePort, layoutVersion          int
	nodes                            []*garageNode
	connections                      load.ConnectionPool
}

func generateHex(byteCount int) string {
	value := make([]byte, byteCount)
	rand.Read(value)
	return hex.EncodeToString(value)
}

func (c *garageCluster) newCommand(ctx context.Context, node *garageNode, arguments ...string) *exec.Cmd {
	command := exec.CommandContext(ctx, c.executable, arguments...)
	command.Env = append(os.Environ(), "GARAGE_CONFIG_FILE="+filepath.Join(node.directory, "garage.toml"), "RUST_LOG=warn")
	return command
}

// runCommands runs each of lines, which are arguments separated by spaces, against node. It returns the last one's output.
func (c *garageCluster) runCommands(ctx context.Context, node *garageNode, lines ...string) (string, error) {
	var output []byte
	for _, line := range lines {
		var err error
		if output, err = c.newCommand(ctx, node, strings.Fields(line)...).CombinedOutput(); err != nil {
			return "", fmt.Errorf("garage %s: %w: %s", line, err, output)
		}
	}
	return strings.TrimSpace(string(output)), nil
}

// addNodes starts nodeCount nodes, connects them to all others and applies a layout that includes them.
func (c *garageCluster) addNodes(ctx context.Context, nodeCount int) ([]*garageNode, error) {
	firstIndex := len(c.nodes)
	for range nodeCount {
		node, err := c.startNode(ctx)
		if err != nil {
			return nil, err
		}
		var lines []string
		for _, other := range c.nodes[:len(c.nodes)-1] {
			lines = append(lines, "node connect "+other.peerAddress)
		}
		if _, err := c.runCommands(ctx, node, lines...); err != nil {
			return nil, err
		}
	}
	assignment := "layout assign -z z -c 10G"
	for _, node := range c.nodes[firstIndex:] {
		assignment += " " + node.peerAddress[:16]
	}
	c.layoutVersion++
	_, err := c.runCommands(ctx, c.nodes[0], assignment, fmt.Sprintf("layout apply --version %d", c.layoutVersion),
		"worker set -a resync-worker-count 8", "worker set -a resync-tranquility 0")
	return c.nodes[firstIndex:], err
}

func (c *garageCluster) startNode(ctx context.Context) (*garageNode, error) {
	port := c.basePort + 3*len(c.nodes)
	node := &garageNode{
		directory: filepath.Join(c.directory, strconv.Itoa(len(c.nodes))),
		s3URL:     fmt.Sprintf("http://127.0.0.1:%d", port+1), adminURL: fmt.Sprintf("http://127.0.0.1:%d", port+2),
	}
	config := fmt.Appendf(nil, configFormat, node.directory, c.rpcSecret, port, port+1, port+2, regionName)
	if err := errors.Join(os.Mkdir(node.directory, 0o700), os.WriteFile(filepath.Join(node.directory, "garage.toml"), config, 0o600)); err != nil {
		return nil, err
	}
	logFile, err := os.Create(filepath.Join(node.directory, "output.log"))
	if err != nil {
		return nil, err
	}
	defer logFile.Close()
	node.process = c.newCommand(ctx, node, "server")
	node.process.Stdout, node.process.Stderr = logFile, logFile
	if err := node.process.Start(); err != nil {
		return nil, err
	}
	c.nodes = append(c.nodes, node)
	if err := retryUntilSuccess(ctx, 30*time.Second, func() error {
		_, err := c.runCommands(ctx, node, "status")
		return err
	}); err != nil {
		output, _ := os.ReadFile(logFile.Name())
		return nil, fmt.Errorf("%w; the server printed: %s", err, output)
	}
	node.peerAddress, err = c.runCommands(ctx, node, "node id -q")
	return node, err
}

func (c *garageCluster) stopNodes() {
	for _, node := range c.nodes {
		_ = node.process.Process.Kill() // the process may have exited already
		_ = node.process.Wait()         // always reports the signal
	}
}

func (c *garageCluster) listPIDs() (pids []int) {
	for _, node := range c.nodes {
		pids = append(pids, node.process.Process.Pid)
	}
	return pids
}

// fetchDeletionCount sums block_delete_counter, which is absent until a node's first deletion.
func (c *garageCluster) fetchDeletionCount() (total int, err error) {
	for _, node := range c.nodes {
		metrics, err := c.connections.Send(load.Request{Method: http.MethodGet, BaseURL: node.adminURL, Path: "/metrics"}, nil)
		if err != nil {
			return 0, err
		}
		if _, remainder, isFound := strings.Cut(string(metrics), "\nblock_delete_counter "); isFound {
			var count int
			if _, err := fmt.Sscan(remainder, &count); err != nil {
				return 0, fmt.Errorf("parse block_delete_counter of %s: %w", node.adminURL, err)
			}
			total += count
		}
	}
	return total, nil
}

// countBlockFiles returns the number of stored copies. A block's file is named after its hash.
func (c *garageCluster) countBlockFiles() (fileCount int, err error) {
	for _, node := range c.nodes {
		err = errors.Join(err, filepath.WalkDir(filepath.Join(node.directory, "data"), func(_ string, entry fs.DirEntry, err error) error {
			if err == nil && len(entry.Name()) == 64 {
				fileCount++
			}
			return err
		}))
	}
	return fileCount, err
}

// retryUntilSuccess calls attempt ten times a second, and returns its last error after timeout.
func retryUntilSuccess(ctx context.Context, timeout time.Duration, attempt func() error) error {
	for deadline := time.Now().Add(timeout); ; time.Sleep(100 * time.Millisecond) {
		if err := attempt(); err == nil || ctx.Err() != nil || time.Now().After(deadline) {
			return err
		}
	}
}

package cluster_test

import (
	"bytes"
	"encoding/hex"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/fenwick-commons/fenwick/internal/server/datadir"
)

func TestAnonymousVisitorGetsNoAddress(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 8, "1h")
	nodes := cluster.listNodes()
	node := nodes[0]
	writeRecords(t, node, generateRecords(1, 50))
	cluster.runDevnet("add")
	configPath := filepath.Join(node.DataDirectory, datadir.ConfigFile)
	config, err := os.ReadFile(configPath)
	requireNoError(t, err)
	requireNoError(t, os.WriteFile(configPath, bytes.Replace(config, []byte("trust_local_users = true"), nil, 1), 0o600))
	cluster.restartNode(node)
	cluster.runDevnet("kill", nodes[7].Name)

	logDirectory, paths := t.TempDir(), []string{"/v1/members", "/v1/status", "/v1/dashboard", "/v1/network", "/v1/statements", "/v1/prune-log", "/metrics", "/readyz"}
	_, _, _ = executeCommand(t, "prune-log", "fetch", "--all", "--gateway", node.Gateway, logDirectory) // It fails for the killed member.
	contents := map[string][]byte{}
	requireNoError(t, filepath.WalkDir(logDirectory, func(path string, entry os.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			contents[path], err = os.ReadFile(path)
		}
		return err
	}))
	if len(contents) == 0 {
		t.Fatal("the audit has fetched no file")
	}
	for _, member := range nodes {
		paths = append(paths, fmt.Sprintf("/v1/members/%s/prune-log", member.Position))
	}
	for _, path := range paths {
		request, err := http.NewRequestWithContext(createContext(t), http.MethodGet, node.Gateway+path, nil)
		requireNoError(t, err)
		response, err := http.DefaultClient.Do(request)
		requireNoError(t, err)
		contents[path], err = io.ReadAll(response.Body)
		requireNoError(t, err)
		requireNoError(t, response.Body.Close())
	}
	host, _, _ := strings.Cut(strings.TrimPrefix(node.Gateway, "http://"), ":") // All nodes of a devnet have it.
	for name, content := range contents {
		if slices.ContainsFunc([]string{host, hex.EncodeToString([]byte(host))}, func(host string) bool { return bytes.Contains(content, []byte(host)) }) {
			t.Errorf("%s has an address: %.500q", name, content)
		}
	}

	// A command of the node's user finds the token, and any other is told what it lacks.
	publicKey := runCommand(t, "init", "--data-dir", filepath.Join(t.TempDir(), "node"), "--capacity", "1GiB", "--nat-traversal=false")
	arguments := []string{"admit", "--authority-dir", cluster.GetAuthorityDirectory(), "--gateway", node.Gateway, publicKey}
	for token, expectsWarning := range map[string]bool{"": false, "wrong": true} {
		_, stderr, err := executeCommand(t, append(arguments, "--token="+token)...)
		if err != nil || strings.Contains(stderr, "only to its operator") != expectsWarning {
			t.Errorf("admit with token %q = %v and %q, expected a warning: %v", token, err, stderr, expectsWarning)
		}
	}
}

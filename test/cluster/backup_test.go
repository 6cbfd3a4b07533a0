package cluster_test

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/fenwick-commons/fenwick/client"
	"github.com/fenwick-commons/fenwick/internal/lab/devnet"
)

// readBackupTable returns whether the operator's guide says to restore the entries of a data directory that match each pattern.
func readBackupTable(t *testing.T) map[string]bool {
	guide, err := os.ReadFile("../../docs/operating.md")
	requireNoError(t, err)
	_, section, _ := strings.Cut(string(guide), "## The data directory\n")
	section, _, _ = strings.Cut(section, "\n## ")
	isRestored := map[string]bool{}
	for _, row := range regexp.MustCompile(`(?m)^\|(.*)\|.*\| (.*) \|$`).FindAllStringSubmatch(section, -1) {
		for _, name := range regexp.MustCompile("`([^`]+?)/?`").FindAllStringSubmatch(row[1], -1) {
			isRestored[name[1]] = strings.HasPrefix(row[2], "Restore")
		}
	}
	return isRestored
}

// replaceDisk keeps only the entries of the stopped node that the guide says to restore. The guide must list every entry.
func replaceDisk(t *testing.T, node devnet.Node) {
	entries, err := os.ReadDir(node.DataDirectory)
	requireNoError(t, err)
	table := readBackupTable(t)
	for _, entry := range entries {
		isListed, isRestored := strings.HasSuffix(entry.Name(), ".tmp"), false
		for pattern, isPatternRestored := range table {
			if isMatch, _ := filepath.Match(pattern, entry.Name()); isMatch {
				isListed, isRestored = true, isPatternRestored
			}
		}
		if !isListed {
			t.Errorf("docs/operating.md does not say whether to restore %q", entry.Name())
		} else if !isRestored {
			requireNoError(t, os.RemoveAll(filepath.Join(node.DataDirectory, entry.Name())))
		}
	}
}

func TestDocumentedBackupRestoresANode(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 8, "5m")
	records := generateRecords(1, 40)
	writeRecords(t, cluster.listNodes()[0], records)
	cluster.runDevnet("add", "--upload-allowance", "5MB")
	nodes := cluster.listNodes()
	registrar, limited := nodes[0], nodes[8]
	isVoting := func(status client.Status) bool { return status.Voting }
	waitForNodeStatus(t, isVoting, limited)
	waitForPlacement(t, listKeys(records), nodes)
	writeRecords(t, limited, generateRecords(2, 10))
	code := cluster.runDevnet("invite")
	runCommand(t, "token", "create", "--data-dir", registrar.DataDirectory, "town-hall")

	cluster.runDevnet("kill", registrar.Name, limited.Name)
	replaceDisk(t, registrar)
	replaceDisk(t, limited)
	cluster.runDevnet("restart", registrar.Name, limited.Name)
	waitForNodeStatus(t, isVoting, registrar, limited)

	runCommand(t, cluster.newInvitee(0).buildJoinArguments(code)...)
	if tokens := runCommand(t, "token", "list", "--data-dir", registrar.DataDirectory); !strings.Contains(tokens, "town-hall") {
		t.Errorf("the restored node has the tokens %q, expected town-hall", tokens)
	}
	if status, err := connectClient(t, limited).GetStatus(t.Context()); err != nil || status.UploadedBytes == 0 {
		t.Errorf("the restored node counts %d uploaded bytes, with the error %v; expected its earlier uploads", status.UploadedBytes, err)
	}
}

package cluster_test

import (
	"bufio"
	"bytes"
	"errors"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/client"
	"github.com/fenwick-commons/fenwick/internal/lab/devnet"
	"github.com/fenwick-commons/fenwick/internal/server/datadir"
	"github.com/fenwick-commons/fenwick/internal/server/founderfile"
)

// startClusterWithBase starts 9 founders, of which the network file lists only the notaries.
func startClusterWithBase(t *testing.T, hour time.Duration) *testCluster {
	directory := t.TempDir()
	_, err := devnet.Up(createContext(t), devnet.Options{
		Directory: directory, NodeCount: 9, Hour: hour, MaxListedFounderCount: 3, NodeOptions: devnet.NodeOptions{Binary: binaryPath},
	})
	requireNoError(t, err)
	return openCluster(t, directory)
}

func TestNetworkThatNamesItsFoundersByAHash(t *testing.T) {
	t.Parallel()
	cluster := startClusterWithBase(t, time.Minute)
	founders, records := cluster.listNodes(), generateRecords(1, 50)
	getPath := func(node devnet.Node) string { return filepath.Join(node.DataDirectory, founderfile.Name) }
	first, firstErr := os.Stat(getPath(founders[0]))
	last, lastErr := os.Stat(getPath(founders[8]))
	if err := errors.Join(firstErr, lastErr); err != nil || !os.SameFile(first, last) {
		t.Fatalf("two founders do not share their file; error %v", err)
	}
	expected, err := os.ReadFile(getPath(founders[0]))
	requireNoError(t, err)
	writeRecords(t, founders[8], records)

	cluster.runDevnet("kill", founders[7].Name)
	requireNoError(t, errors.Join(os.Remove(getPath(founders[7])), os.WriteFile(getPath(founders[7]), expected[:100], 0o644)))
	cluster.runDevnet("restart", founders[7].Name)
	invited := cluster.newInvitee(0)
	runCommand(t, invited.buildJoinArguments(cluster.runDevnet("invite"))...)
	invited.startNode()
	waitForPlacement(t, listKeys(records), append(founders, invited.Node))
	for _, node := range []devnet.Node{founders[7], invited.Node} {
		if actual, err := os.ReadFile(getPath(node)); err != nil || !bytes.Equal(actual, expected) {
			t.Errorf("%s has %d bytes and error %v, expected the founders' file", node.Name, len(actual), err)
		}
		readRecords(t, node, records)
	}

	// An auditor has only the network file.
	auditor, logs := t.TempDir(), t.TempDir()
	networkPath, receiptPath, filePath := filepath.Join(auditor, datadir.NetworkFile), filepath.Join(auditor, "receipt"), filepath.Join(auditor, "file")
	requireNoError(t, errors.Join(os.Link(cluster.GetNetworkPath(), networkPath), os.WriteFile(filePath, []byte("content"), 0o644)))
	runCommand(t, "put", "--gateway", founders[8].Gateway, "--receipt", receiptPath, filePath)
	runCommand(t, "receipt", "verify", "--network", networkPath, receiptPath)
	document, err := connectClient(t, founders[8]).GetReceipt(createContext(t), records[0].Key)
	networkFile, readErr := os.ReadFile(networkPath)
	requireNoError(t, errors.Join(err, readErr))
	if verdicts, err := client.VerifyReceipt(networkFile, document); err != nil || verdicts[0].NotaryCount == 0 {
		t.Errorf("VerifyReceipt returned %+v and error %v, expected a notarized record", verdicts, err)
	}
	runCommand(t, "prune-log", "fetch", "--all", "--gateway", founders[8].Gateway, logs)
	verify := []string{"prune-log", "verify", "--network", networkPath, logs}
	runCommand(t, verify...)
	checkSecondVerifier(t, verify, true, "")
}

func TestEmptiedFoundersOfABaseStartNoNetwork(t *testing.T) {
	t.Parallel()
	cluster := startClusterWithBase(t, 24*time.Second)
	founders, records := cluster.listNodes(), generateRecords(1, 1)
	writeRecords(t, founders[0], records)
	cluster.runDevnet("down")
	requireNoError(t, os.Remove(filepath.Join(founders[8].DataDirectory, founderfile.Name)))
	requireFailure(t, "copy it from the authority or any member", "node", "--data-dir", founders[8].DataDirectory)
	for _, node := range founders { // The last one fetches the base from the others.
		cluster.runDevnet("restart", "--empty", node.Name)
	}
	cluster.runDevnet(append([]string{"restart"}, listNames(founders)...)...) // A saved table that names the base is still provisional.
	for deadline := time.Now().Add(3 * time.Second); time.Now().Before(deadline); {
		_, err := connectClient(t, founders[8], client.WithRetries(0)).Get(createContext(t), records[0].Key)
		if err == nil || errors.Is(err, client.ErrNotFound) {
			t.Fatalf("a read among emptied founders returned error %v, expected %d", err, http.StatusServiceUnavailable)
		}
		time.Sleep(200 * time.Millisecond)
	}
	for _, node := range founders {
		status, err := connectClient(t, node).GetStatus(createContext(t))
		if requireNoError(t, err); status.Voting {
			t.Errorf("%s votes without a member table", node.Name)
		}
	}
}

func TestSignalDuringTheFetchOfTheFoundersIsNoFailure(t *testing.T) {
	t.Parallel()
	cluster := startClusterWithBase(t, time.Hour)
	founders := cluster.listNodes()
	cluster.runDevnet(append([]string{"pause"}, listNames(founders[:3])...)...)
	cluster.runDevnet("kill", founders[8].Name)
	requireNoError(t, os.Remove(filepath.Join(founders[8].DataDirectory, founderfile.Name)))
	process := exec.CommandContext(createContext(t), binaryPath, "node", "--data-dir", founders[8].DataDirectory)
	output, err := process.StderrPipe()
	requireNoError(t, errors.Join(err, process.Start()))
	var log strings.Builder
	for lines := bufio.NewScanner(output); lines.Scan(); log.WriteString(lines.Text()) {
		if strings.Contains(lines.Text(), "fetching the founders' file") {
			requireNoError(t, process.Process.Signal(syscall.SIGTERM))
		}
	}
	if err := process.Wait(); err != nil || !strings.Contains(log.String(), "fetching") {
		t.Errorf("the node has ended with error %v, expected exit code 0 during the fetch; its log is %s", err, &log)
	}
}

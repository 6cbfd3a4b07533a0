package cluster_test

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/fenwick-commons/fenwick/client"
	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/lab/devnet"
	"github.com/fenwick-commons/fenwick/internal/platform/textfile"
)

func TestVolunteerJoinsAndIsRevoked(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 8, "5m")
	founders, records := cluster.listNodes(), generateRecords(9, 100)
	writeRecords(t, founders[0], records)

	// The cluster's loopback address with a port that the cluster does not assign.
	host, _, _ := strings.Cut(strings.TrimPrefix(founders[0].Gateway, "http://"), ":")
	volunteer := devnet.Node{Name: "volunteer", Gateway: "http://" + host + ":16383", DataDirectory: t.TempDir()}
	publicKey := runCommand(t, "init", "--data-dir", volunteer.DataDirectory, "--capacity", "1 GB",
		"--listen", "/ip4/"+host+"/tcp/0", "--gateway-listen", host+":16383", "--nat-traversal=false")
	requireFailure(t, publicKey, "node", "--data-dir", volunteer.DataDirectory)
	certificatePath := filepath.Join(t.TempDir(), "certificate.json")
	admitted := runCommand(t, "admit", "--authority-dir", cluster.GetAuthorityDirectory(), "--gateway", founders[0].Gateway, strings.ToUpper(publicKey))
	requireNoError(t, os.WriteFile(certificatePath, []byte(admitted), 0o644))
	var certificate identity.Certificate
	requireNoError(t, textfile.ReadJSON(certificatePath, &certificate))
	volunteer.Position, volunteer.RingPositions = certificate.Position, certificate.GetRingPositions()

	var output bytes.Buffer
	process := exec.CommandContext(t.Context(), binaryPath, "node", "--data-dir", volunteer.DataDirectory, "--network", cluster.GetNetworkPath(), "--certificate", certificatePath)
	process.Stderr = &output
	requireNoError(t, process.Start())
	waitForPlacement(t, listKeys(records), append(founders, volunteer))
	requireNoError(t, process.Process.Signal(syscall.SIGTERM))
	if err := process.Wait(); err != nil {
		t.Fatalf("node exited with %v after SIGTERM, expected success:\n%s", err, &output)
	}

	runCommand(t, "revoke", "--authority-dir", cluster.GetAuthorityDirectory(), "--gateway", founders[0].Gateway, publicKey)
	observer := connectClient(t, founders[5])
	waitUntil(t, func() error {
		members, err := observer.ListMembers(t.Context())
		if err == nil && !slices.ContainsFunc(members, func(member client.Member) bool {
			return member.Position == volunteer.Position && member.State == client.StateRevoked
		}) {
			return fmt.Errorf("the volunteer is not revoked in %+v", members)
		}
		return err
	})
	waitForPlacement(t, listKeys(records), founders)
	requireFailure(t, "revoked", "node", "--data-dir", volunteer.DataDirectory, "--network", filepath.Join(cluster.GetAuthorityDirectory(), "network.json"))
}

package cluster_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/fenwick-commons/fenwick/client"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/lab/devnet"
)

// The steps are those of docs/recovery.md.
func TestRecoverAfterTheLossOfEveryTable(t *testing.T) {
	t.Parallel()
	t.Run("declared loss", func(t *testing.T) { runRecoveryOfEveryTable(t, false) })
	t.Run("revocation", func(t *testing.T) { runRecoveryOfEveryTable(t, true) })
}

// runRecoveryOfEveryTable ends the wait for 2 silent members by their revocation if usesRevocation is set, and otherwise by "network accept-loss".
func runRecoveryOfEveryTable(t *testing.T, usesRevocation bool) {
	t.Parallel()
	cluster, backup := startCluster(t, groupSize+3, "1m"), t.TempDir()
	requireNoError(t, os.CopyFS(backup, os.DirFS(cluster.GetAuthorityDirectory())))
	nodes, records := cluster.listNodes(), generateRecords(1, 50)
	entry, late, lost := nodes[0], nodes[groupSize], nodes[groupSize+1:]
	writeRecords(t, entry, records)
	flags := []string{"--authority-dir", cluster.GetAuthorityDirectory(), "--gateway", entry.Gateway}
	recoverArguments := append([]string{"network", "recover"}, flags...)
	requireFailure(t, "the network is running", recoverArguments...)
	runCommand(t, append([]string{"network", "delegate", "--role", "notary", late.PublicKey.String()}, flags...)...)
	statements, err := connectClient(t, entry).ListStatements(t.Context())
	requireNoError(t, err)

	cluster.runDevnet(append([]string{"kill"}, listNames(nodes)...)...)
	for _, node := range nodes {
		requireNoError(t, os.RemoveAll(filepath.Join(node.DataDirectory, "membership")))
		requireNoError(t, os.RemoveAll(filepath.Join(node.DataDirectory, "statements-1")))
	}
	cluster.runDevnet(append([]string{"restart"}, listNames(nodes[:groupSize])...)...)
	for _, node := range nodes[:groupSize] {
		waitUntil(t, func() error {
			_, err := connectClient(t, node).GetStatus(t.Context())
			return err
		})
	}
	if usesRevocation { // No revocation ends the wait for members that the ledger may lack.
		recoverArguments = append(recoverArguments, "--assume-current-ledger")
	}
	silent := strings.Fields(runCommand(t, recoverArguments...))
	if expected := listPositionTexts(nodes[groupSize:]); !slices.Equal(silent, expected) {
		t.Fatalf("the command printed %v, expected %v", silent, expected)
	}
	connection := connectClient(t, entry)
	if actual, err := connection.ListStatements(t.Context()); err != nil || len(actual) != len(statements) {
		t.Errorf("after the recovery, ListStatements returned %d statements and %v, expected %d", len(actual), err, len(statements))
	}
	requireMissingKey := func(expected error) {
		t.Helper()
		waitUntil(t, func() error {
			if _, err := connection.Get(t.Context(), record.Key{1}); !errors.Is(err, expected) {
				return fmt.Errorf("the read of a missing key returned %w, expected %w", err, expected)
			}
			return nil
		})
	}
	cluster.runDevnet("restart", late.Name)
	waitForPlacement(t, listKeys(records), nodes[:groupSize+1])
	requireMissingKey(client.ErrUnavailable)
	if !usesRevocation {
		silentFile := filepath.Join(t.TempDir(), "silent.txt")
		requireNoError(t, os.WriteFile(silentFile, []byte(strings.Join(silent, "\r\n")), 0o600))
		if output := runCommand(t, append([]string{"network", "accept-loss", "--silent", silentFile, "--unlisted"}, flags...)...); !strings.Contains(output, "2 silent members") {
			t.Errorf("the command printed %q, expected the 2 members that have not started", output)
		}
		requireMissingKey(client.ErrNotFound)
	}
	runCommand(t, slices.Concat([]string{"revoke", "--accept-loss"}, flags, listPositionTexts(lost))...)
	requireMissingKey(client.ErrNotFound)

	// The backup has neither that generation nor the revocations.
	if output := runCommand(t, "network", "recover", "--force", "--assume-current-ledger", "--authority-dir", backup, "--gateway", entry.Gateway); output != "" {
		t.Errorf("the restored authority waits for %q, expected nobody", output)
	}
	waitForPlacement(t, listKeys(records), nodes[:groupSize+1])
	requireMissingKey(client.ErrNotFound)
}

// No running member's table has the late member, and neither has the backup.
func TestRecoverRefusesALedgerThatLacksALoggedMember(t *testing.T) {
	t.Parallel()
	cluster, backup := startCluster(t, groupSize, "1m"), t.TempDir()
	requireNoError(t, os.CopyFS(backup, os.DirFS(cluster.GetAuthorityDirectory())))
	founders := cluster.listNodes()
	cluster.runDevnet("add")
	late := excludeNodes(cluster.listNodes(), founders...)
	requireNoError(t, cluster.WaitUntilVoting(createContext(t), late))
	for _, founder := range founders { // A notary signs what it has recorded before it lists its logs.
		_, err := connectClient(t, founder).ListMemberPruneLog(t.Context(), client.PruneLogAddress{Member: founder.Position})
		requireNoError(t, err)
	}

	cluster.runDevnet(append([]string{"kill"}, listNames(cluster.listNodes())...)...)
	for _, node := range founders {
		requireNoError(t, os.RemoveAll(filepath.Join(node.DataDirectory, "membership")))
	}
	cluster.runDevnet(append([]string{"restart"}, listNames(founders)...)...)
	for _, node := range founders {
		waitUntil(t, func() error {
			_, err := connectClient(t, node).GetStatus(t.Context())
			return err
		})
	}
	arguments := []string{"network", "recover", "--gateway", founders[0].Gateway, "--authority-dir"}
	requireFailure(t, "lacks member "+late[0].Position.String(), append(arguments, backup)...)
	runCommand(t, append(arguments, cluster.GetAuthorityDirectory())...)
}

func listPositionTexts(nodes []devnet.Node) (positions []string) {
	for _, node := range nodes {
		positions = append(positions, node.Position.String())
	}
	return positions
}

package cluster_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/client"
	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/platform/textfile"
	"github.com/fenwick-commons/fenwick/internal/server/datadir"
)

func (c *testCluster) fetchNetworkStatus() (status api.NetworkStatus) {
	output, _, _ := executeCommand(c.t, "network", "status", "--json", "--gateway", c.listNodes()[0].Gateway)
	requireNoError(c.t, json.Unmarshal([]byte(output), &status))
	return status
}

func TestMemberCannotFillTheDisks(t *testing.T) {
	t.Parallel()
	const recordSize, allowedCount = 1_000_000, 5
	cluster := startCluster(t, 8, "5m")
	cluster.runDevnet("add", "--upload-allowance", "5MB")
	nodes := cluster.listNodes()
	limited, records := nodes[8], make([]record.Record, allowedCount+1)
	for index := range records {
		records[index] = record.New(bytes.Repeat([]byte{byte(index)}, recordSize))
	}
	waitForNodeStatus(t, func(status client.Status) bool { return status.Voting }, limited)
	writeRecords(t, limited, records[:allowedCount])
	requireRefusal := func() {
		t.Helper()
		_, err := connectClient(t, limited).Put(t.Context(), records[allowedCount].Data)
		refusal, _ := errors.AsType[*client.StatusError](err)
		if !errors.Is(err, client.ErrQuotaExceeded) || refusal.StatusCode != 429 || refusal.RetryAfter < time.Hour || refusal.RetryAfter > 2*time.Hour {
			t.Fatalf("an upload past the allowance returned %#v, expected quota_exceeded for nearly 24 hours of 5 minutes", err)
		}
	}
	requireRefusal()
	cluster.runDevnet("kill", limited.Name)
	cluster.runDevnet("restart", limited.Name)
	waitForNodeStatus(t, func(status client.Status) bool { return status.Voting }, limited)
	requireRefusal()
	tree := t.TempDir()
	for index := range 20 {
		requireNoError(t, os.WriteFile(filepath.Join(tree, fmt.Sprint(index)), []byte{byte(index)}, 0o644))
	}
	requireFailure(t, "upload allowance", "import", "--gateway", limited.Gateway, tree)

	waitForPlacement(t, listKeys(records[:allowedCount]), nodes)
	writeRecords(t, limited, records[:allowedCount]) // They are not new.
	writeRecords(t, nodes[0], records[allowedCount:])
	uploads := cluster.fetchNetworkStatus().Uploads
	expected := api.Uploader{Position: limited.Position, UploadedBytes: allowedCount * recordSize, AllowanceBytes: allowedCount * recordSize}
	if len(uploads.TopUploaders) != 2 || uploads.TopUploaders[0] != expected {
		t.Fatalf("top uploaders are %+v, expected %+v and one more", uploads.TopUploaders, expected)
	}
	// 9 GiB last for 230 days of 42 MB, and each takes 2 hours. The nodes' common filesystem may have less room.
	_, freeBytes := readFilesystemSpace(t, cluster.directory)
	lackingDayCount := max(9<<30-freeBytes, 0) / 42_000_000
	if dayCount := *uploads.FullInSeconds/(2*3600) + lackingDayCount; dayCount < 220 || dayCount > 230 {
		t.Errorf("the archive is full in %d scaled days, expected 220 to 230", dayCount)
	}
	if output := runCommand(t, "network", "status", "--gateway", nodes[0].Gateway); !strings.Contains(output, "4.8 MiB of 4.8 MiB") {
		t.Errorf("network status lacks the top uploader:\n%s", output)
	}
}

func TestCertificatesHaveTheirGrants(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 7, "5m")
	registrar := cluster.listNodes()[0]
	admit := []string{"admit", "--authority-dir", cluster.GetAuthorityDirectory()}
	for index, testCase := range []struct {
		flags    []string
		expected identity.Grant
	}{
		{nil, identity.Grant{UploadAllowanceBytes: 10_000_000_000}},
		{[]string{"--upload-allowance", "2 GiB", "--domain", "Site A&B"}, identity.Grant{UploadAllowanceBytes: 2 << 30, Domain: "Site A&B"}},
		{[]string{"--upload-allowance", "unlimited"}, identity.Grant{}},
	} {
		var admitted, invited identity.Certificate
		publicKey, volunteer := identity.GenerateKey().Public().String(), cluster.newInvitee(index)
		requireNoError(t, json.Unmarshal([]byte(runCommand(t, append(append(admit, publicKey), testCase.flags...)...)), &admitted))
		runCommand(t, volunteer.buildJoinArguments(runCommand(t, append([]string{"invite", "--data-dir", registrar.DataDirectory}, testCase.flags...)...))...)
		requireNoError(t, textfile.ReadJSON(filepath.Join(volunteer.DataDirectory, datadir.CertificateFile), &invited))
		for _, certificate := range []identity.Certificate{admitted, invited} {
			if actual := (identity.Grant{UploadAllowanceBytes: uint64(certificate.GetUploadAllowance()), Domain: certificate.GetDomain()}); actual != testCase.expected {
				t.Errorf("the flags %q gave %+v, expected %+v", testCase.flags, actual, testCase.expected)
			}
		}
		runCommand(t, append(admit, publicKey)...)
		requireFailure(t, "cannot be changed", append(admit, publicKey, "--upload-allowance", "1MB")...)
		requireFailure(t, "cannot be changed", append(admit, publicKey, "--domain", "other")...)
	}
	requireFailure(t, "ambiguous", append(admit, registrar.PublicKey.String(), "--upload-allowance", "0")...)
	requireFailure(t, "printable", append(admit, registrar.PublicKey.String(), "--domain", "a\nb")...)
	if status, err := connectClient(t, registrar).GetStatus(t.Context()); err != nil || status.UploadAllowanceBytes != 0 {
		t.Errorf("a founder has an allowance of %d bytes and the error %v, expected neither", status.UploadAllowanceBytes, err)
	}
}

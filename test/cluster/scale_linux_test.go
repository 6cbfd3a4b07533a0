package cluster_test

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/lab/devnet"
)

func TestScaleDrivesHostsThatDeriveTheirNodesAndFindsALostRecord(t *testing.T) {
	t.Parallel()
	directory, prefix := t.TempDir(), fmt.Sprintf("127.%d.%d.", 1+rand.IntN(254), rand.IntN(256))
	hosts, template, output := []string{prefix + "1", prefix + "2"}, filepath.Join(directory, "template"), filepath.Join(directory, "results")
	runCommand(t, "devnet", "create", "--dir", template, "--hosts", strings.Join(hosts, ","), "--nodes", "10", "--spares", "2", "--rings", "2", "--derive", "--base-port", "17000")
	for _, host := range hosts {
		requireNoError(t, os.CopyFS(filepath.Join(directory, host), os.DirFS(template)))
		share, err := devnet.Open(filepath.Join(directory, host))
		requireNoError(t, err)
		t.Cleanup(func() { requireNoError(t, share.Discard()) })
	}
	listArguments := func(host string, arguments ...string) []string {
		return append([]string{"scale", arguments[0], "--dir", filepath.Join(directory, host), "--host", host, "--output", output}, arguments[1:]...)
	}
	runOnEachHost := func(arguments ...string) {
		t.Helper()
		var commands sync.WaitGroup
		for _, host := range hosts {
			commands.Go(func() {
				if _, stderr, err := executeCommand(t, listArguments(host, arguments...)...); err != nil {
					t.Errorf("scale %v on %s: %v: %s", arguments, host, err, stderr)
				}
			})
		}
		if commands.Wait(); t.Failed() {
			t.FailNow()
		}
	}
	runOnEachHost("start", "--start-at", fmt.Sprint(time.Now().Unix()))
	runOnEachHost("preload", "--records", "200", "--sizes", "mixed")
	runOnEachHost("run", "--start-at", fmt.Sprint(time.Now().Unix()+3), "--duration", "8s", "--read-rate", "20", "--upload-rate", "4", "--missing-rate", "4",
		"--paused", "0.1", "--max-pause", "500ms", "--loss", "at=0s,for=1s,fraction=0.1", "--join", "at=2s,count=2")
	runOnEachHost("start", "--start-at", fmt.Sprint(time.Now().Unix()+1))
	runOnEachHost("verify")
	runOnEachHost("audit")
	// A slow machine may make the run void for its times, but not for its records.
	report, _, _ := executeCommand(t, "scale", "report", "--dir", template, output)
	for _, expected := range []string{
		`\*\*Synchronized\*\* \| 10 \|`, `### 1 nodes return at 1 s`, `Arrivals active \| 2 \|`, `Each read that succeeded`, `\| 2[0-3]\d saved records`,
		`\| [1-9]\d* deletions; \d+ earlier copies are held or logged, on 12 running`, `saved records, 0 have under 7 copies`,
	} {
		if !regexp.MustCompile(expected).MatchString(report) {
			t.Errorf("the report lacks %q:\n%s", expected, report)
		}
	}

	// The first host now believes that a record was saved, and held by its first node.
	key := record.ComputeKey([]byte("never uploaded"))
	for _, keyDirectory := range []string{"saved", "held/node-0"} {
		path := filepath.Join(directory, hosts[0], "scale", keyDirectory)
		requireNoError(t, os.MkdirAll(path, 0o755))
		requireNoError(t, os.WriteFile(filepath.Join(path, record.ComputeKey(key[:]).String()), key[:], 0o644))
	}
	requireFailure(t, "wrong answer", listArguments(hosts[0], "verify")...)
	requireFailure(t, "vanished without a log entry", listArguments(hosts[0], "audit")...)
	if report, _, err := executeCommand(t, "scale", "report", "--dir", template, output); err == nil || !strings.Contains(report, "1 of 2") || !strings.Contains(report, "lack a replica") {
		t.Errorf("got the error %v, expected a void run with a missing replica:\n%s", err, report)
	}

	// No command of the driver runs while this node exits.
	runCommand(t, "devnet", "kill", "--dir", filepath.Join(directory, hosts[1]), "node-1")
	requireFailure(t, "node-1 has exited by itself", listArguments(hosts[1], "audit", "--timeout", "1s")...)
	requireFailure(t, "the run is void", listArguments(hosts[1], "start", "--start-at", fmt.Sprint(time.Now().Unix()))...)
}

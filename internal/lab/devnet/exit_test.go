package devnet

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestDescribeExitQuotesThePanicAfterTheLastRecord(t *testing.T) {
	node := Node{Name: "node-5", LogFile: filepath.Join(t.TempDir(), "node-5.log")}
	content := "time=1 msg=earlier\ntime=2 msg=last\npanic: index out of range\n" + strings.Repeat("stack frame\n", 10_000)
	if err := os.WriteFile(node.LogFile, []byte(content), 0o600); err != nil {
		t.Fatal(err)
	}
	text := node.DescribeExit().Error()
	if !strings.Contains(text, "ends with: time=2 msg=last\npanic: index out of range\nstack frame") || len(text) > 8<<10 {
		t.Errorf("the error has %d bytes and begins with %.300q, expected the last record, the panic and at most 8 KiB", len(text), text)
	}
}

func TestDescribeExitHasTheExitStatus(t *testing.T) {
	cluster := createSleepingCluster(t)
	if err := cluster.Kill("node-0"); err != nil {
		t.Fatal(err)
	}
	nodes, err := cluster.FindNodes("node-0")
	if err != nil {
		t.Fatal(err)
	}
	if text := nodes[0].DescribeExit().Error(); !strings.HasPrefix(text, "node-0 has exited (signal: killed)") {
		t.Errorf("the error is %q, expected the signal", text)
	}
}

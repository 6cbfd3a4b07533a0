package gateway

import (
	"bytes"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/fenwick-commons/fenwick/internal/gateway/fakenode"
)

func TestDocumentedRcloneCommandCopiesEveryName(t *testing.T) {
	command := string(regexp.MustCompile(`(?m)^rclone .*$`).Find(must(os.ReadFile("../../docs/archiving.md"))))
	if !strings.Contains(command, " --no-unicode-normalization ") {
		t.Errorf("the documented command is %q, expected --no-unicode-normalization in it", command)
	}
	rclone, err := exec.LookPath("rclone")
	if err != nil {
		t.Skip("rclone is not installed")
	}
	files := map[string][]byte{}
	for _, name := range []string{"Z\u00fcrich", "Zu\u0308rich", "z\u00fcrich"} {
		files[name+".txt"], files[name+"/file"] = []byte(name), []byte(name)
	}
	node, workingDirectory := fakenode.New(), t.TempDir()
	root := importFiles(t, node, files)
	server := httptest.NewServer(New(Config{Node: node}))
	defer server.Close()
	arguments := strings.Fields(strings.Replace(command, "$FENWICK_GATEWAY/ipfs/CID", server.URL+root, 1))[1:]
	process := exec.CommandContext(t.Context(), rclone, arguments...)
	process.Dir, process.Env = workingDirectory, []string{"HOME=" + workingDirectory}
	if output, err := process.CombinedOutput(); err != nil {
		t.Fatalf("rclone failed with %v:\n%s", err, output)
	}
	for name, expected := range files {
		if actual, err := os.ReadFile(filepath.Join(workingDirectory, "copied", name)); err != nil || !bytes.Equal(actual, expected) {
			t.Errorf("file %+q has %+q and error %v, expected %+q", name, actual, err, expected)
		}
	}
}

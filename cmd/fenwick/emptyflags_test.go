package main

import (
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// runRootCommand runs in an empty directory, and with a gateway that no client accepts, so that a missing check reaches no node.
func runRootCommand(t *testing.T, arguments ...string) error {
	t.Chdir(t.TempDir())
	t.Setenv("FENWICK_GATEWAY", "invalid://")
	command := newRootCommand()
	command.SetOut(io.Discard)
	command.SetErr(io.Discard)
	command.SetArgs(arguments)
	return command.ExecuteContext(t.Context())
}

func TestEmptyFlagValueIsRefused(t *testing.T) {
	for _, line := range []string{
		"leave --data-dir", "leave --gateway", "devnet down --dir", "devnet partition node-1 --from", "token revoke clerk --data-dir",
		"revoke --except", "revoke --registrar-dir", "put file --receipt", "import file --allow-secret", "prune-log show log --key",
	} {
		arguments := strings.Fields(line)
		if err, expected := runRootCommand(t, append(arguments, "")...), arguments[len(arguments)-1]+" is empty"; err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%s \"\" returned %v, expected %q", line, err, expected)
		}
	}
	if err := runRootCommand(t, "import", "file", "--token", "", "--parent", ""); err == nil || strings.Contains(err.Error(), "is empty") {
		t.Errorf("import with an empty token and parent returned %v, expected the gateway's error", err)
	}
}

func TestExceptFileWithoutEntriesIsRefused(t *testing.T) {
	path := filepath.Join(t.TempDir(), "trusted.txt")
	for _, content := range []string{"", "\ufeff\r\n \n", "# exported members\n"} {
		if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
			t.Fatal(err)
		}
		if err := runRootCommand(t, "revoke", "--admitted-by", strings.Repeat("ab", 32), "--except", path); err == nil || !strings.Contains(err.Error(), "lists no member") {
			t.Errorf("with the content %q, revoke returned %v", content, err)
		}
	}
}

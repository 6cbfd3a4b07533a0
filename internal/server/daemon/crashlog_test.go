package daemon

import (
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

func TestCrashOutputSurvivesLaterStarts(t *testing.T) {
	const directoryVariable, panicVariable = "FENWICK_TEST_CRASH_DIRECTORY", "FENWICK_TEST_PANIC"
	if directory := os.Getenv(directoryVariable); directory != "" {
		if err := redirectCrashOutput(directory, slog.Default()); err != nil {
			t.Fatal(err)
		}
		if message := os.Getenv(panicVariable); message != "" {
			panic(message)
		}
		return
	}
	directory := t.TempDir()
	for _, message := range []string{"first crash", "second crash", "", ""} {
		child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
		child.Env = append(os.Environ(), directoryVariable+"="+directory, panicVariable+"="+message)
		if output, err := child.CombinedOutput(); (err != nil) != (message != "") {
			t.Fatalf("the process with the panic %q ended with %v: %s", message, err, output)
		}
	}
	output, err := os.ReadFile(filepath.Join(directory, previousCrashFile))
	if err != nil || !strings.Contains(string(output), "second crash") || strings.Contains(string(output), "first crash") {
		t.Errorf("%s has %q and error %v, expected only the second crash", previousCrashFile, output, err)
	}
}

package layers

import (
	"bytes"
	"os"
	"path/filepath"
	"regexp"
	"testing"
)

func readSources(t *testing.T, pattern string) (sources []byte) {
	t.Helper()
	paths, err := filepath.Glob(filepath.Join(moduleRoot, pattern))
	if err != nil {
		t.Fatal(err)
	}
	for _, path := range paths {
		content, err := os.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		sources = append(sources, content...)
	}
	return sources
}

func TestInvariantsNameExistingFunctionsAndTests(t *testing.T) {
	rowPattern := regexp.MustCompile("(?m)^\\| (\\d+) \\| .* \\| `([a-z/]+)\\.(\\w+)` \\| (.*) \\|$")
	rows := rowPattern.FindAllStringSubmatch(string(readSources(t, "docs/protocol.md")), -1)
	if len(rows) == 0 {
		t.Fatal("docs/protocol.md has no table of invariants")
	}
	tests := readSources(t, "internal/*/*/*_test.go")
	for _, row := range rows {
		number, packagePath, functionName := row[1], row[2], row[3]
		if !regexp.MustCompile(`func (\(.*\) )?` + functionName + `\(`).Match(readSources(t, "internal/"+packagePath+"/*.go")) {
			t.Errorf("invariant %s: package %s has no function %s", number, packagePath, functionName)
		}
		for _, testName := range regexp.MustCompile(`Test\w+`).FindAllString(row[4], -1) {
			if !bytes.Contains(tests, []byte("func "+testName+"(")) {
				t.Errorf("invariant %s: no package has the test %s", number, testName)
			}
		}
	}
}

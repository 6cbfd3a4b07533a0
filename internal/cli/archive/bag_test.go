package archive

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/fenwick-commons/fenwick/client"
	"github.com/fenwick-commons/fenwick/internal/cli/manifest"
	"github.com/fenwick-commons/fenwick/internal/platform/outputfile"
	"github.com/fenwick-commons/fenwick/internal/storage/tree"
)

const bagDeclaration = "BagIt-Version: 0.97\nTag-File-Character-Encoding: UTF-8\n"

func TestBagWithUnlistedPayloadFails(t *testing.T) {
	const composedName, decomposedName = "data/\u00e9", "data/e\u0301"
	for _, testCase := range []struct {
		name, content string
		expected      error
	}{
		{decomposedName, "a", nil},
		{"data/" + outputfile.TemporaryPrefix + "0-A", "a", nil},
		{"data/sub/b", "b", manifest.ErrIncompleteBag},
		{"manifest-md5.txt", "0A  ./" + composedName + "\r\n", nil},
		{"manifest-md5.txt", "0A  data/b\r\n", manifest.ErrIncompleteBag},
		{"fetch.txt", "file:///a 1 " + composedName, nil},
		{"fetch.txt", "file:///b - data/b", manifest.ErrIncompleteBag},
		{"bag-info.txt", "Payload-Oxum: 1.1\n", nil},
		{"bag-info.txt", "Payload-Oxum: 2.2\n", manifest.ErrIncompleteBag},
	} {
		f := newFixture(t)
		writeFile("bag/bagit.txt", bagDeclaration)
		writeFile("bag/manifest-sha256.txt", fmt.Sprintf("%s  %s\n", f.node.Store([]byte("a"), client.GroupSize), composedName))
		writeFile("bag/"+testCase.name, testCase.content)
		checkErr := Check(t.Context(), f.gateway, f.resetConsole(), "bag", CheckOptions{MinCopies: 5})
		expectContains(t, f.stdout.String(), "ok      7/7")
		restoreErr := Restore(t.Context(), f.gateway, f.resetConsole(), "bag", restoreOptions)
		expectFile(t, "output/"+composedName, "a")
		if !errors.Is(checkErr, testCase.expected) || !errors.Is(restoreErr, testCase.expected) {
			t.Errorf("%s with %q: Check returned %v and Restore %v, expected %v", testCase.name, testCase.content, checkErr, restoreErr, testCase.expected)
		}
	}
}

func TestCheckPassesOnlyWhatRestoreCanWrite(t *testing.T) {
	f, large := newFixture(t), strings.Repeat("a", tree.ChunkBytes+1)
	writeFile("bag/bagit.txt", bagDeclaration)
	writeFile("bag/manifest-sha256.txt", client.ComputeKey([]byte(large)).String()+"  data/large\n")
	writeFile("bag/data/large", large+"other")
	otherRoot := f.importPath(t, "bag", ImportOptions{})
	writeFile("bag/data/large", large)
	root := f.importPath(t, "bag", ImportOptions{})
	for range 2 { // With and without the local payload.
		for source, isSuccessExpected := range map[string]bool{"": false, otherRoot: false, root: true, root + "/data": true} {
			options := RestoreOptions{OutputDirectory: t.TempDir(), Parallelism: 1, CID: source}
			checkErr := Check(t.Context(), f.gateway, f.resetConsole(), "bag", CheckOptions{MinCopies: 5, CID: source})
			restoreErr := Restore(t.Context(), f.gateway, f.resetConsole(), "bag", options)
			content, readErr := os.ReadFile(options.OutputDirectory + "/data/large")
			if (checkErr == nil) != isSuccessExpected || (restoreErr == nil) != isSuccessExpected || (readErr == nil) != isSuccessExpected {
				t.Errorf("CID %q: Check returned %v, Restore %v and ReadFile %v, expected success = %t", source, checkErr, restoreErr, readErr, isSuccessExpected)
			}
			if readErr == nil && string(content) != large {
				t.Errorf("CID %q: the restored file differs from the imported one", source)
			}
		}
		must(0, os.RemoveAll("bag/data"))
	}
}

func TestImportTreatsInputAsPutDoes(t *testing.T) {
	f := newFixture(t)
	writeFile("input/file", "content")
	expectedRoot, expectedFile := f.importPath(t, "input", ImportOptions{}), f.importPath(t, "input/file", ImportOptions{})
	must(0, syscall.Mkfifo("input/pipe", 0o600))
	output := must(os.Create("input/cid"))
	defer output.Close()
	options := ImportOptions{UploadOptions: uploadOptions, SkipSpecial: true, ManifestPath: "input/blocks"}
	must(0, Import(t.Context(), f.gateway, Console{Stdout: output, Stderr: &f.stderr}, "input", options))
	// The second import finds the first one's manifest in its input.
	must(0, Import(t.Context(), f.gateway, Console{Stdout: output, Stderr: &f.stderr}, "input", options))
	expectFile(t, "input/cid", expectedRoot+"\n"+expectedRoot+"\n")

	defer func(original *os.File) { os.Stdin = original }(os.Stdin)
	os.Stdin = must(os.Open("input/file"))
	defer os.Stdin.Close()
	if actual := f.importPath(t, stdinPath, ImportOptions{}); actual != expectedFile {
		t.Errorf("the CID of stdin is %s, expected %s", actual, expectedFile)
	}
}

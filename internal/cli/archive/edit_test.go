package archive

import (
	"bytes"
	"errors"
	"fmt"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ipfs/go-cid"

	"github.com/fenwick-commons/fenwick/client"
	"github.com/fenwick-commons/fenwick/internal/core/receipt"
	"github.com/fenwick-commons/fenwick/internal/platform/outputfile"
	"github.com/fenwick-commons/fenwick/internal/server/denylist"
	"github.com/fenwick-commons/fenwick/internal/server/gateway"
	"github.com/fenwick-commons/fenwick/internal/storage/tree"
	"github.com/fenwick-commons/fenwick/internal/testing/fakenode"
	"github.com/fenwick-commons/fenwick/test/knownbug"
)

// depositWithReceipt returns the root that deposit prints.
func (f *fixture) depositWithReceipt(t *testing.T, path, parentPath string, deposit func(Console) error) string {
	must(0, DepositWithReceipt(t.Context(), f.gateway, f.resetConsole(), ReceiptOptions{Path: path, ParentPath: parentPath}, deposit))
	return strings.TrimSpace(f.stdout.String())
}

func TestNightlyEditsWithReceiptsAndMirror(t *testing.T) {
	f := newFixture(t)
	writeNumberedFiles(100)
	writeFile("input/2027/draft", "draft")
	writeFile("tonight/line\nfeed", "filing")
	must(0, os.Mkdir("receipts", 0o700))
	first := f.depositWithReceipt(t, "receipts/1", "", func(console Console) error {
		return Import(t.Context(), f.gateway, console, "input", ImportOptions{UploadOptions: uploadOptions})
	})
	second := f.depositWithReceipt(t, "receipts/2", "receipts/1", func(console Console) error {
		return Import(t.Context(), f.gateway, console, "tonight", ImportOptions{UploadOptions: uploadOptions, Into: first + "/2027/01"})
	})
	third := f.depositWithReceipt(t, "receipts/3", "receipts/2", func(console Console) error {
		return Remove(t.Context(), f.gateway, console, []string{second + "/2027/draft", second + "/0007"}, uploadOptions)
	})
	must(0, Diff(t.Context(), f.gateway, f.resetConsole(), first, third, DiffOptions{}))
	if expected := "D\t0007\nA\t\"2027/01/line\\nfeed\"\nD\t2027/draft\n"; f.stdout.String() != expected {
		t.Errorf("Diff printed %q, expected %q", &f.stdout, expected)
	}
	must(0, UpdateExport(t.Context(), f.gateway, f.resetConsole(), third, "input", UpdateOptions{OldSource: first}))
	if actual := f.importPath(t, "input", ImportOptions{}); actual != third {
		t.Errorf("the updated mirror has the CID %s, expected %s", actual, third)
	}

	for path, expected := range map[string]int{"receipts/2": 4, "receipts/3": 2} {
		if actual := bytes.Count(must(os.ReadFile(path)), []byte(`"key":`)); actual != expected {
			t.Errorf("%s has %d records, expected %d", path, actual, expected)
		}
	}
	verify := func(path string, parentPaths ...string) error {
		return VerifyReceipt(t.Context(), f.resetConsole(), path, VerifyReceiptOptions{Network: fakenode.Network, ParentPaths: parentPaths, LocalPaths: []string{"input", "tonight"}})
	}
	if err := verify("receipts/3", "receipts"); err != nil || !strings.Contains(f.stdout.String(), third+"  ") || !strings.Contains(f.stdout.String(), "input equals the tree") {
		t.Errorf("the verification with all ancestors returned %v and printed %q", err, &f.stdout)
	}
	for missingRoot, parentPaths := range map[string][]string{second: {"receipts/1"}, first: {"receipts/2"}} {
		if err := verify("receipts/3", parentPaths...); !errors.Is(err, receipt.ErrMissingParent) || !strings.Contains(err.Error(), fmt.Sprintf("%q", missingRoot)) {
			t.Errorf("the verification with %q returned %v, expected ErrMissingParent for %s", parentPaths, err, missingRoot)
		}
	}
	// A parent that names the right tree, but lacks its blocks, proves nothing.
	writeFile("forged", strings.Replace(string(must(os.ReadFile("receipts/3"))), third, first, 1))
	if err := verify("receipts/3", "receipts/2", "forged"); !errors.Is(err, receipt.ErrInvalid) {
		t.Errorf("the verification with a forged parent returned %v, expected ErrInvalid", err)
	}
}

func TestReceiptOfAnUnchangedTreeCoversItsRoot(t *testing.T) {
	f := newFixture(t)
	writeNumberedFiles(3)
	deposit := func(console Console) error {
		return Import(t.Context(), f.gateway, console, "input", ImportOptions{UploadOptions: uploadOptions})
	}
	f.depositWithReceipt(t, "1", "", deposit)
	root := f.depositWithReceipt(t, "2", "1", deposit)
	options := VerifyReceiptOptions{Network: fakenode.Network}
	if err := VerifyReceipt(t.Context(), f.resetConsole(), "2", options); !errors.Is(err, receipt.ErrMissingParent) || !strings.Contains(err.Error(), root) {
		t.Errorf("the verification without the parent returned %v, expected ErrMissingParent", err)
	}
	options.ParentPaths = []string{"1"}
	must(0, VerifyReceipt(t.Context(), f.resetConsole(), "2", options))
}

func TestUnusableParentReceiptPreventsTheDeposit(t *testing.T) {
	f := newFixture(t)
	writeFile("empty", "")
	writeFile("text", "text")
	writeFile("list", `{"fenwick_receipt":1}`)
	for _, parentPath := range []string{"absent", "empty", "text", "list", "."} {
		err := DepositWithReceipt(t.Context(), f.gateway, f.resetConsole(), ReceiptOptions{Path: "receipt", ParentPath: parentPath}, func(Console) error { return errors.New("deposited") })
		if err == nil || !strings.HasPrefix(err.Error(), "--parent-receipt") {
			t.Errorf("with the parent %q, DepositWithReceipt returned %v, expected a refusal before the deposit", parentPath, err)
		}
	}
}

func TestParentReceiptMustBeAbleToSupportTheNewOne(t *testing.T) {
	f := newFixture(t)
	writeNumberedFiles(receipt.MaxKeyCount + 1)
	deposit := func(console Console) error {
		return Import(t.Context(), f.gateway, console, "input", ImportOptions{UploadOptions: uploadOptions})
	}
	f.depositWithReceipt(t, "whole", "", deposit)
	whole := string(must(os.ReadFile("whole")))
	firstLine, _, _ := strings.Cut(whole, "\n")
	for expected, content := range map[string]string{
		"unexpected EOF":  whole[:len(whole)-10],
		"is incomplete":   firstLine,
		"not notarized":   strings.ReplaceAll(whole, `"countersignatures"`, `"unknown"`),
		"is from network": strings.ReplaceAll(whole, fakenode.Network.Authority.String(), strings.Repeat("ab", 32)),
	} {
		writeFile("parent", content)
		err := DepositWithReceipt(t.Context(), f.gateway, f.resetConsole(), ReceiptOptions{Path: "new", ParentPath: "parent"}, deposit)
		if expectContains(t, fmt.Sprint(err), expected); os.Remove("new") == nil {
			t.Errorf("a receipt was written, expected the error %q", expected)
		}
	}

	writeFile("receipts/whole", whole)
	writeFile("receipts/"+outputfile.TemporaryPrefix+"1", whole[:100])
	f.depositWithReceipt(t, "new", "whole", deposit)
	must(0, VerifyReceipt(t.Context(), f.resetConsole(), "new", VerifyReceiptOptions{Network: fakenode.Network, ParentPaths: []string{"receipts"}}))
}

func TestKnownBugTruncatedParentWithAnAncestorIsAccepted(t *testing.T) {
	f := newFixture(t)
	deposit := func(console Console) error {
		return Import(t.Context(), f.gateway, console, "input", ImportOptions{UploadOptions: uploadOptions})
	}
	writeNumberedFiles(1)
	f.depositWithReceipt(t, "1", "", deposit)
	writeNumberedFiles(receipt.MaxKeyCount + 1)
	f.depositWithReceipt(t, "2", "1", deposit)
	firstLine, _, _ := strings.Cut(string(must(os.ReadFile("2"))), "\n")
	writeFile("2", firstLine)
	var symptom error
	if DepositWithReceipt(t.Context(), f.gateway, f.resetConsole(), ReceiptOptions{Path: "3", ParentPath: "2"}, deposit) == nil {
		symptom = VerifyReceipt(t.Context(), f.resetConsole(), "3", VerifyReceiptOptions{Network: fakenode.Network, ParentPaths: []string{"1", "2"}})
	}
	knownbug.Expect(t, "truncated parent", symptom)
}

func TestWithheldEntriesLeaveTheReceiptAndTheMirror(t *testing.T) {
	f := newFixture(t)
	large := strings.Repeat("a", tree.ChunkBytes)
	rules := ""
	for _, name := range []string{"removed", "replaced", "edited", "directory/file"} {
		writeFile("input/"+name, large+name)
		topName, _, _ := strings.Cut(name, "/")
		rules += "/ipfs/" + f.importPath(t, "input/"+topName, ImportOptions{}) + "\n"
	}
	writeFile("denylist", rules)
	writeFile("next/replaced", "redacted")
	importWithReceipt := func(inputPath, path, parentPath string) string {
		return f.depositWithReceipt(t, path, parentPath, func(console Console) error {
			return Import(t.Context(), f.gateway, console, inputPath, ImportOptions{UploadOptions: uploadOptions})
		})
	}
	oldRoot := importWithReceipt("input", "1", "")
	server := httptest.NewServer(gateway.New(gateway.Config{Node: f.node, TrustsLocalUsers: true, Denylist: must(denylist.OpenFile("denylist"))}))
	defer server.Close()
	f.gateway = must(client.New(server.URL, client.WithRetries(0)))
	newRoot := importWithReceipt("next", "2", "1")
	must(0, VerifyReceipt(t.Context(), f.resetConsole(), "2", VerifyReceiptOptions{Network: fakenode.Network, ParentPaths: []string{"1"}}))

	writeFile("input/edited", "local")
	update := func() error {
		return UpdateExport(t.Context(), f.gateway, f.resetConsole(), newRoot, "input", UpdateOptions{OldSource: oldRoot})
	}
	expectContains(t, fmt.Sprint(update()), `1 entries were left out, first: "edited"`)
	must(0, os.Remove("input/edited"))
	if err := update(); err != nil || f.importPath(t, "input", ImportOptions{}) != newRoot {
		t.Errorf("the second update returned %v and left %v, expected the new tree", err, must(os.ReadDir("input")))
	}
}

func TestUpdateKeepsAFileThatTheNetworkHasLost(t *testing.T) {
	source := newFixture(t)
	writeFile("input/lost", strings.Repeat("a", tree.ChunkBytes+1))
	oldRoot := source.importPath(t, "input", ImportOptions{})
	rootBlock := must(source.gateway.Get(t.Context(), must(tree.ExtractKey(cid.MustParse(oldRoot)))))
	mirror := must(filepath.Abs("input"))
	f := newFixture(t)
	writeFile("root", string(rootBlock))
	writeFile("next/other", "other")
	must(0, Put(t.Context(), f.gateway, f.resetConsole(), []string{"root"}, putOptions))
	err := UpdateExport(t.Context(), f.gateway, f.resetConsole(), f.importPath(t, "next", ImportOptions{}), mirror, UpdateOptions{OldSource: oldRoot})
	if _, statErr := os.Stat(mirror + "/lost"); !errors.Is(err, client.ErrNotFound) || statErr != nil {
		t.Errorf("UpdateExport returned %v, and Stat %v; expected ErrNotFound and the last copy", err, statErr)
	}
}

func TestUpdateDoesNotReplaceAMirrorByOneFile(t *testing.T) {
	f := newFixture(t)
	writeNumberedFiles(3)
	root := f.importPath(t, "input", ImportOptions{})
	err := UpdateExport(t.Context(), f.gateway, f.resetConsole(), root+"/0001", "input", UpdateOptions{OldSource: root})
	if entries, _ := os.ReadDir("input"); err == nil || len(entries) != 3 {
		t.Errorf("UpdateExport returned %v and left %d entries, expected an error and 3", err, len(entries))
	}
}

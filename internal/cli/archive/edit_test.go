package archive

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/fenwick-commons/fenwick/internal/core/receipt"
	"github.com/fenwick-commons/fenwick/internal/testing/fakenode"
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

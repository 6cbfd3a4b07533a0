package archive

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/fenwick-commons/fenwick/internal/core/receipt"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/storage/tree"
	"github.com/fenwick-commons/fenwick/internal/testing/fakenode"
)

// expectVerification verifies the receipt at path, and expects expectedText in the output or in the error.
func (f *fixture) expectVerification(t *testing.T, path string, isValid bool, expectedText string, localPaths ...string) {
	t.Helper()
	err := VerifyReceipt(t.Context(), f.resetConsole(), path, VerifyReceiptOptions{Network: fakenode.Network, LocalPaths: localPaths})
	if actual := f.stdout.String() + fmt.Sprint(err); (err == nil) != isValid || !strings.Contains(actual, expectedText) {
		t.Errorf("VerifyReceipt(%q, %q) gave %.500q, expected validity %t and %q", path, localPaths, actual, isValid, expectedText)
	}
}

func TestReceiptOfPut(t *testing.T) {
	f := newFixture(t)
	writeFile("files/a\nb", "first")
	writeFile("files/empty", "")
	writeFile("files/copy", "first")
	writeFile("other", "second")
	put := func(console Console) error {
		return Put(t.Context(), f.gateway, console, []string{"files"}, putOptions)
	}
	must(0, DepositWithReceipt(t.Context(), f.gateway, f.resetConsole(), ReceiptOptions{Path: "receipt"}, put))
	f.expectVerification(t, "receipt", true, fmt.Sprintf("on 5 holders: %s  5 bytes  \"files/a\\nb\"", record.ComputeKey([]byte("first"))))
	if expected := "only one notary has countersigned"; !strings.Contains(f.stderr.String(), expected) {
		t.Errorf("the verification printed %q, expected the notice %q", &f.stderr, expected)
	}
	f.expectVerification(t, "receipt", true, "0 bytes  files/empty", "files")
	f.expectVerification(t, "receipt", false, "does not cover", "files", "other")

	content := must(os.ReadFile("receipt"))
	var indented bytes.Buffer
	must(0, json.Indent(&indented, content, "", "  "))
	writeFile("edited", "\ufeff"+strings.ReplaceAll(indented.String(), "\n", "\r\n"))
	f.expectVerification(t, "edited", true, "files/copy")
	writeFile("response", `{"size":5,"receipt":`+string(content)+"}")
	f.expectVerification(t, "response", true, "files/copy")
	for _, invalid := range []string{"", "{}", "null", "text", string(content[:len(content)/2])} {
		writeFile("invalid", invalid)
		f.expectVerification(t, "invalid", false, "invalid receipt")
	}

	err := DepositWithReceipt(t.Context(), f.gateway, f.resetConsole(), ReceiptOptions{Path: "receipt"}, put)
	if err == nil || f.stdout.Len() > 0 || !bytes.Equal(must(os.ReadFile("receipt")), content) {
		t.Errorf("a second deposit returned %v and printed %q, expected a refusal that keeps the receipt", err, &f.stdout)
	}
}

func TestReceiptInsideItsDirectoryCoversThatDirectory(t *testing.T) {
	f := newFixture(t)
	for directory, deposit := range map[string]func(Console) error{
		"put": func(console Console) error { return Put(t.Context(), f.gateway, console, []string{"put"}, putOptions) },
		"import": func(console Console) error {
			return Import(t.Context(), f.gateway, console, "import", ImportOptions{UploadOptions: uploadOptions})
		},
	} {
		writeFile(directory+"/file", "content")
		path := directory + "/receipt"
		must(0, DepositWithReceipt(t.Context(), f.gateway, f.resetConsole(), ReceiptOptions{Path: path}, deposit))
		f.expectVerification(t, path, true, "saved by", directory)
		f.expectVerification(t, path, false, "does not cover", directory+"/file", path)
		if err := DepositWithReceipt(t.Context(), f.gateway, f.resetConsole(), ReceiptOptions{Path: stdoutPath}, deposit); err == nil {
			t.Errorf("%s: a receipt was written to a file named %q", directory, stdoutPath)
		}
	}
}

func TestUnsavedRecordGetsNoReceipt(t *testing.T) {
	f := newFixture(t)
	writeFile("manifest", f.node.Store([]byte("saved"), 7).String()+"\n"+f.node.Store([]byte("unsaved"), 4).String()+"\n")
	err := CreateReceipt(t.Context(), f.gateway, f.resetConsole(), "manifest", ReceiptOptions{Path: "receipt"})
	if entries := must(os.ReadDir(".")); err == nil || len(entries) != 1 {
		t.Errorf("CreateReceipt() = %v and left %v, expected an error and only the manifest", err, entries)
	}
}

func TestReceiptOfTreeCoversEveryBlock(t *testing.T) {
	f := newFixture(t)
	writeFile("root/large", strings.Repeat("a", tree.ChunkBytes)+"tail")
	for index := range receipt.MaxKeyCount + 10 {
		writeFile(fmt.Sprintf("root/small/%d", index), fmt.Sprint(index))
	}
	must(0, DepositWithReceipt(t.Context(), f.gateway, f.resetConsole(), ReceiptOptions{Path: "receipt"}, func(console Console) error {
		return Import(t.Context(), f.gateway, console, "root", ImportOptions{UploadOptions: uploadOptions})
	}))
	root := strings.TrimSpace(f.stdout.String())
	f.expectVerification(t, "receipt", true, "all 271 blocks")
	f.expectVerification(t, "receipt", true, "root equals the tree", "root")
	f.expectVerification(t, "receipt", true, "which is in the tree", "root/large")
	must(0, CreateReceipt(t.Context(), f.gateway, f.resetConsole(), root+"/large", ReceiptOptions{Path: "part"}))
	f.expectVerification(t, "part", true, "all 3 blocks", "root/large")
	writeFile("root/small/0", "changed")
	f.expectVerification(t, "receipt", false, "does not cover", "root")

	for expectedText, edit := range map[string]func([]receipt.Document) []receipt.Document{
		"has no signatures": func(documents []receipt.Document) []receipt.Document { return documents[:1] },
		"links are unknown": func(documents []receipt.Document) []receipt.Document {
			documents[0].Records[0].Block = nil
			return documents
		},
		"has another SHA-256": func(documents []receipt.Document) []receipt.Document {
			documents[0].Records[0].Block = documents[0].Records[2].Block
			return documents
		},
		"first document only": func(documents []receipt.Document) []receipt.Document { return slices.Repeat(documents, 2) },
	} {
		var documents []receipt.Document
		for line := range bytes.Lines(must(os.ReadFile("receipt"))) {
			documents = append(documents, receipt.Document{})
			must(0, json.Unmarshal(line, &documents[len(documents)-1]))
		}
		var edited []byte
		for _, document := range edit(documents) {
			edited = append(edited, must(json.Marshal(document))...)
		}
		writeFile("edited", string(edited))
		f.expectVerification(t, "edited", false, expectedText)
	}
}

func FuzzReadReceipt(f *testing.F) {
	node := fakenode.New()
	document := node.CollectReceipts([]record.Key{node.Store([]byte("data"), 7)})
	f.Add(must(json.Marshal(document)))
	f.Fuzz(func(t *testing.T, content []byte) {
		verified, err := receipt.VerifyFile(fakenode.Network, readDocuments(t.Context(), bytes.NewReader(content)))
		if verified == nil && !errors.Is(err, receipt.ErrInvalid) {
			t.Fatalf("VerifyFile() = %v, expected %v", err, receipt.ErrInvalid)
		}
		if verified != nil && (verified.Records[0].Key != document.Records[0].Key || verified.Records[0].Size != 4) {
			t.Fatalf("VerifyFile() accepts %+v, which nobody has signed", verified.Records[0])
		}
	})
}

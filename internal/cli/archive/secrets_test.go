package archive

import (
	"errors"
	"os"
	"strings"
	"testing"

	"github.com/ipfs/go-cid"

	"github.com/fenwick-commons/fenwick/client"
	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/platform/secrets"
	"github.com/fenwick-commons/fenwick/internal/server/datadir"
	"github.com/fenwick-commons/fenwick/internal/storage/tree"
)

var secretKey = string(datadir.FormatKey(identity.DeriveKey(identity.Seed{1})))

// secretFiles has a key alone, and one that spans two chunks.
var secretFiles = map[string]string{
	"small": secretKey,
	"large": strings.Repeat("a", tree.ChunkBytes-60) + secretKey + strings.Repeat("b", 1000),
}

// expectRefusal fails the test unless err refuses a secret, and no chunk of content is stored.
func (f *fixture) expectRefusal(t *testing.T, err error, content string) {
	t.Helper()
	if !errors.Is(err, secrets.ErrSecret) || !strings.Contains(err.Error(), "--allow-secret") {
		t.Errorf("the deposit returned %v, expected ErrSecret with advice", err)
	}
	boundary := min(len(content), tree.ChunkBytes)
	for _, part := range []string{content, content[:boundary], content[boundary:]} {
		if _, err := f.gateway.Get(t.Context(), record.ComputeKey([]byte(part))); part != "" && !errors.Is(err, client.ErrNotFound) {
			t.Errorf("reading %d bytes of the secret file returned %v, expected ErrNotFound", len(part), err)
		}
	}
}

func TestDepositsRefuseSecrets(t *testing.T) {
	defer func(original *os.File) { os.Stdin = original }(os.Stdin)
	for size, content := range secretFiles {
		for _, command := range []string{"put", "import"} {
			for _, path := range []string{"input", "input/copy", stdinPath} {
				t.Run(size+" "+command+" "+path, func(t *testing.T) {
					f := newFixture(t)
					writeFile("input/copy", content)
					writeFile("input/minutes", "minutes")
					deposit := func(guard secrets.Guard) error {
						os.Stdin = must(os.Open("input/copy"))
						defer os.Stdin.Close()
						if command == "put" {
							return Put(t.Context(), f.gateway, f.resetConsole(), []string{path}, PutOptions{UploadOptions: uploadOptions, Secrets: guard})
						}
						return Import(t.Context(), f.gateway, f.resetConsole(), path, ImportOptions{UploadOptions: uploadOptions, Secrets: guard})
					}
					f.expectRefusal(t, deposit(secrets.Guard{AllowedPaths: []string{"input/minutes"}}), content)
					if err := deposit(secrets.Guard{AllowedPaths: []string{path}}); err != nil {
						t.Errorf("with its path allowed, the deposit returned %v", err)
					}
				})
			}
		}
	}
}

func TestImportListsEverySecret(t *testing.T) {
	f := newFixture(t)
	for _, path := range []string{"input/a", "input/b/c", "input/.hidden/d"} {
		writeFile(path, secretKey)
	}
	f.expectRefusal(t, Import(t.Context(), f.gateway, f.resetConsole(), "input", ImportOptions{UploadOptions: uploadOptions, SkipHidden: true}), secretKey)
	if expectContains(t, f.stderr.String(), `"input/a"`, `"input/b/c"`); strings.Contains(f.stderr.String(), ".hidden") {
		t.Errorf("Import listed a skipped file: %s", &f.stderr)
	}
}

func TestCARImportRefusesSecrets(t *testing.T) {
	for size, content := range secretFiles {
		t.Run(size, func(t *testing.T) {
			source, allowed := newFixture(t), secrets.Guard{AllowedPaths: []string{"."}}
			writeFile("input/copy", content)
			carPath := t.TempDir() + "/input.car"
			root := source.importPath(t, "input", ImportOptions{Secrets: allowed})
			must(0, ExportCAR(t.Context(), source.gateway, source.resetConsole(), root, carPath))
			f := newFixture(t)
			f.expectRefusal(t, Import(t.Context(), f.gateway, f.resetConsole(), carPath, ImportOptions{UploadOptions: uploadOptions, IsCAR: true}), content)
			f.importPath(t, carPath, ImportOptions{IsCAR: true, Secrets: secrets.Guard{AllowedPaths: []string{carPath}}})
			must(0, Export(t.Context(), f.gateway, f.resetConsole(), root, "output"))
			expectFile(t, "output/copy", content)
		})
	}
}

func TestCARFilterHoldsBackTheStartOfASecret(t *testing.T) {
	t.Chdir(t.TempDir())
	writeFile("large", secretFiles["large"])
	storedCount := 0
	filter := filterCARBlocks(tree.Importer{Secrets: &secrets.Guard{}, Store: func(cid.Cid, record.Record) error { storedCount++; return nil }}, "input.car")
	if _, err := (tree.Importer{Store: filter.Store}).Import(t.Context(), "large"); !errors.Is(err, secrets.ErrSecret) || storedCount > 0 {
		t.Errorf("the filter passed %d blocks and returned %v, expected none and ErrSecret", storedCount, err)
	}
}

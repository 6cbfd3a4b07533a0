package cluster_test

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/storage/tree"
)

// expectVerdict waits for the texts of a lookup, and requires the tone of its verdict, which is "" for a neutral one.
func (b *browser) expectVerdict(name, tone string, expected ...string) {
	b.t.Helper()
	b.waitForPage(name, expected...)
	b.waitForValue(`"[" + document.getElementById("verdict").className + "]"`, "[verdict "+tone+"]")
}

// fillField replaces the text of the input id, and submits its form.
func (b *browser) fillField(id, text string) {
	b.t.Helper()
	b.waitForValue(fmt.Sprintf(`document.getElementById(%q).value = ""`, id))
	b.pressKeyOn(id, text+kb.Enter)
}

func TestDepositPageIsGreenOnlyForWhatItHasChecked(t *testing.T) {
	t.Parallel()
	b := startBrowser(t)
	if b == nil {
		t.Skip("needs chromium on PATH")
	}
	cluster := startCluster(t, groupSize, "1h")
	nodes, input := cluster.listNodes(), t.TempDir()
	writeRules, gateway := cluster.enableDenylist(nodes[0]), nodes[0].Gateway
	requireNoError(t, os.Mkdir(filepath.Join(input, "many"), 0o755))
	for index := range 70 {
		requireNoError(t, os.WriteFile(filepath.Join(input, "many", fmt.Sprint(index)), fmt.Append(nil, index), 0o644))
	}
	const name = "report #1 100%.pdf"
	content := bytes.Repeat([]byte("report"), tree.ChunkBytes/3)
	requireNoError(t, os.WriteFile(filepath.Join(input, name), content, 0o644))
	requireNoError(t, os.WriteFile(filepath.Join(input, "many%20more"), []byte("0"), 0o644))
	receiptPath := filepath.Join(t.TempDir(), "receipt")
	root := runCommand(t, "import", "--gateway", gateway, "--receipt", receiptPath, input)

	b.openPage(gateway + "/deposit#" + root)
	b.expectVerdict("sample", "", "Only a sample")
	b.pressKeyOn("check-all", kb.Enter)
	b.expectVerdict("whole-tree", "good", "all of its 75 parts")

	b.fillField("reference", "/ipfs/"+root+"/never-deposited.pdf")
	b.expectVerdict("absent-path", "bad", "no such file", "never-deposited.pdf")
	// A typed path is literal, unless only its unescaped form exists.
	for typed, expected := range map[string]string{"many%20more": "[many%20more]", "m%61ny/7": "[7]"} {
		b.fillField("reference", root+"/"+typed)
		b.waitForValue(`"[" + document.getElementById("result-name").textContent + "]"`, expected)
		b.expectVerdict("typed-path", "good")
	}
	b.fillField("reference", root+"/"+name)
	b.expectVerdict("path", "good", name, "524.3 kB")
	b.runSteps(chromedp.Reload())
	b.expectVerdict("path-reloaded", "good", name)
	b.pressKeyOn("download", kb.Enter)
	if downloaded, err := os.ReadFile(b.waitForDownload(name)); err != nil || !bytes.Equal(downloaded, content) {
		t.Errorf("the download has %d bytes and error %v, expected the %d bytes of the file", len(downloaded), err, len(content))
	}

	receipt, err := os.ReadFile(receiptPath)
	requireNoError(t, err)
	for caseName, damaged := range map[string][]byte{
		"truncated":     receipt[:600],
		"other-size":    bytes.Replace(receipt, []byte(`"size":1,`), []byte(`"size":2,`), 1),
		"other-signers": bytes.Replace(receipt, []byte(`"group_signers":`), []byte(`"group_signers":0,"other":`), 1),
		"missing-keys":  bytes.ReplaceAll(receipt, []byte(`"public_key":`), []byte(`"other":`)),
		"missing-block": bytes.Replace(receipt, []byte(`"block":`), []byte(`"other":`), 1),
	} {
		path := filepath.Join(t.TempDir(), caseName)
		requireNoError(t, os.WriteFile(path, damaged, 0o600))
		b.openPage(gateway + "/deposit")
		b.runSteps(chromedp.SetUploadFiles("#receipt-file", []string{path}))
		b.waitForPage("receipt-"+caseName, "not a valid receipt")
		b.waitForValue(`document.getElementById("result").hidden`, "true")
	}

	if latin1Input := t.TempDir(); os.WriteFile(filepath.Join(latin1Input, "caf\xe9"), content, 0o644) == nil { // APFS refuses that name.
		b.openPage(gateway + "/deposit")
		b.fillField("reference", runCommand(t, "import", "--gateway", gateway, latin1Input))
		b.expectVerdict("latin-1-name", "good")
	}

	withheldKey := record.ComputeKey([]byte("7"))
	writeRules(withheldKey.String() + "\n")
	waitUntil(t, func() error { return checkStatus(t, gateway+"/v1/records/"+withheldKey.String(), 451) })
	b.fillField("reference", root+"/many")
	b.waitForPage("withheld-sample", "Check every part")
	b.pressKeyOn("check-all", kb.Enter)
	b.expectVerdict("withheld-file", "warning", "withholds “7”.", "of 7 holders have just proved that they keep it", "Browse the files")
}

func TestDepositPageOffersAWayOnAfterEachFailure(t *testing.T) {
	t.Parallel()
	b := startBrowser(t)
	if b == nil {
		t.Skip("needs chromium on PATH")
	}
	cluster := startCluster(t, groupSize, "1h")
	nodes := cluster.listNodes()
	createToken := func(name string) string {
		return runCommand(t, "token", "create", "--data-dir", nodes[0].DataDirectory, name, "--quota", "2MB")
	}
	chooseFile := func(path string) { b.runSteps(chromedp.SetUploadFiles("#file", []string{path})) }
	token := createToken("citizen")
	b.openPage(nodes[0].Gateway + "/deposit")
	b.waitForPage("start", "Access code")

	largePath, _ := writeRandomFile(t, "large.pdf", 5_000_000)
	chooseFile(largePath)
	b.fillField("token", token)
	b.waitForPage("over-quota", "needs 5.0 MB", "2.0 MB left")

	path, content := writeRandomFile(t, "small.pdf", 500_000)
	chooseFile(path)
	b.waitForValue("document.body.innerText", "500.0 kB")
	requireNoError(t, os.WriteFile(path, append(content, '!'), 0o644))
	requireNoError(t, os.Chtimes(path, time.Time{}, time.Now().Add(time.Hour)))
	b.pressKeyOn("deposit-button", kb.Enter)
	b.waitForPage("changed-file", "choose it again", "Choose a file")

	// The page's request for the receipt waits until the token is revoked.
	b.waitForValue(`(send => { fetch = async (path, options) => {
		if (path === "v1/receipts" && !globalThis.release) await new Promise(resolve => { globalThis.release = resolve; });
		return send(path, options);
	} })(fetch)`)
	chooseFile(path)
	b.pressKeyOn("deposit-button", kb.Enter)
	b.waitForValue("typeof release", "function")
	runCommand(t, "token", "revoke", "--data-dir", nodes[0].DataDirectory, "citizen")
	b.waitForValue("release()")
	b.waitForPage("revoked-code", "small.pdf is saved", "not valid", "Access code", "Ask for the receipt again")
	b.fillField("token", createToken("successor"))
	b.waitForPage("second-code", "Save the receipt")

	b.runSteps(chromedp.Reload())
	if count := b.dialogCount.Load(); count != 1 {
		t.Errorf("a reload before the receipt was saved gave %d prompts, expected 1", count)
	}
	b.expectVerdict("reloaded", "good", "small.pdf")
}

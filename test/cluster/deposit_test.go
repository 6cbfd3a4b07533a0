package cluster_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"github.com/fenwick-commons/fenwick/internal/lab/devnet"
	"github.com/fenwick-commons/fenwick/internal/storage/tree"
)

// writeRandomFile creates the file name with size bytes, as the only entry of a new directory.
func writeRandomFile(t *testing.T, name string, size int) (path string, content []byte) {
	path, content = filepath.Join(t.TempDir(), name), make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(size)}).Read(content)
	requireNoError(t, os.WriteFile(path, content, 0o644))
	return path, content
}

// waitForDownload returns the path of the download name, which a browser creates once it is complete.
func (b *browser) waitForDownload(name string) string {
	b.t.Helper()
	path := filepath.Join(b.downloadDirectory, name)
	waitUntil(b.t, func() error {
		info, err := os.Stat(path)
		if err == nil && info.Size() == 0 {
			return fmt.Errorf("%s is empty", path)
		}
		return err
	})
	return path
}

// pressKeyOn moves the focus to the element id with the Tab key alone, and types keys there.
func (b *browser) pressKeyOn(id, keys string) {
	b.t.Helper()
	for range 30 {
		focused, err := chromedp.Run(b.ctx, chromedp.Evaluate[string]("document.activeElement.id"))
		requireNoError(b.t, err)
		if focused == id {
			b.runSteps(chromedp.KeyEvent(keys))
			return
		}
		b.runSteps(chromedp.KeyEvent(kb.Tab))
	}
	b.t.Fatalf("the Tab key does not reach #%s", id)
}

func (b *browser) openPage(url string) {
	b.t.Helper()
	b.runSteps(chromedp.Navigate("about:blank"), chromedp.Navigate(url))
}

// enableDenylist restarts node with an empty denylist, and returns a function that replaces its content.
func (c *testCluster) enableDenylist(node devnet.Node) (writeRules func(string)) {
	configPath := filepath.Join(node.DataDirectory, "config.toml")
	config, err := os.ReadFile(configPath)
	requireNoError(c.t, err)
	requireNoError(c.t, os.WriteFile(configPath, bytes.Replace(config, []byte("# denylist ="), []byte("denylist ="), 1), 0o600))
	writeRules = func(rules string) {
		requireNoError(c.t, os.WriteFile(filepath.Join(node.DataDirectory, "withheld.deny"), []byte(rules), 0o600))
	}
	writeRules("")
	c.restartNode(node)
	return writeRules
}

// restartNode kills node, and returns once it votes again.
func (c *testCluster) restartNode(node devnet.Node) {
	c.runDevnet("kill", node.Name)
	c.runDevnet("restart", node.Name)
	waitUntil(c.t, func() error {
		status, err := connectClient(c.t, node).GetStatus(createContext(c.t))
		if err == nil && !status.Voting {
			return fmt.Errorf("%s does not vote: %s", node.Name, status.NotVotingReason)
		}
		return err
	})
}

func TestCitizenDepositsAndLooksUpInBrowser(t *testing.T) {
	t.Parallel()
	b := startBrowser(t)
	if b == nil {
		t.Skip("needs chromium on PATH")
	}
	cluster := startCluster(t, groupSize, "1h")
	nodes, networkPath := cluster.listNodes(), filepath.Join(cluster.directory, "network.json")
	writeRules := cluster.enableDenylist(nodes[0])
	pageURL := nodes[0].Gateway + "/deposit"
	if _, err := exec.LookPath("nginx"); err == nil { // It adds a path prefix, and limits a body to 1 MiB.
		pageURL = startNginx(t, nodes[0].Gateway) + "/deposit"
	}
	token := runCommand(t, "token", "create", "--data-dir", nodes[0].DataDirectory, "citizen", "--quota", "5MB")
	importDirectoryOf := func(path string) string {
		return runCommand(t, "import", "--gateway", nodes[1].Gateway, filepath.Dir(path))
	}

	// 175 chunks are the fewest with two levels of links.
	const name = "Einspruch #7 & 100% gültig.pdf"
	path, content := writeRandomFile(t, name, 174*tree.ChunkBytes+1)
	b.openPage(pageURL)
	b.waitForPage("deposit-start", "public and permanent", "Access code")
	b.runSteps(chromedp.SetUploadFiles("#file", []string{path}))
	b.pressKeyOn("token", "wrong"+kb.Enter)
	b.waitForPage("deposit-wrong-code", "not valid", name, "45.6 MB")
	b.pressKeyOn("token", kb.End+strings.Repeat(kb.Backspace, len("wrong"))+" "+token+kb.Enter)
	b.waitForPage("deposit-quota", "allowance")
	runCommand(t, "token", "update", "--data-dir", nodes[0].DataDirectory, "citizen", "--quota", "47MB")

	// The deposit waits through an outage, and continues within a quota that has no room for a second upload.
	cluster.runDevnet(append([]string{"pause"}, listNames(nodes[4:])...)...)
	b.pressKeyOn("deposit-button", kb.Enter)
	b.waitForPage("deposit-progress", "Depositing "+name, "Stop")
	cluster.runDevnet(append([]string{"resume"}, listNames(nodes[4:])...)...)
	b.waitForPage("deposit-done", name+" is saved", "Save the receipt")
	b.pressKeyOn("receipt", kb.Enter)
	receiptPath, root := b.waitForDownload(name+".receipt"), importDirectoryOf(path)
	b.waitForValue(`document.getElementById("link").value`, pageURL+"#"+root)
	output := runCommand(t, "receipt", "verify", "--network", networkPath, receiptPath, "--file", path)
	requireNoError(t, checkContains(output, root, "all 179 blocks", "which is in the tree"))

	for _, size := range []int{0, 1, tree.ChunkBytes, tree.ChunkBytes + 1} {
		smallPath, _ := writeRandomFile(t, "<img src=x onerror=alert(1)>.txt", size)
		b.pressKeyOn("deposit-another", kb.Enter)
		b.runSteps(chromedp.SetUploadFiles("#file", []string{smallPath}))
		b.pressKeyOn("deposit-button", kb.Enter)
		b.waitForValue("location.hash + document.body.innerText", importDirectoryOf(smallPath), "<img src=x", "Deposit another file")
	}

	b.openPage(pageURL + "#" + root)
	b.waitForPage("lookup-sample", name, "45.6 MB", "of 7 holders have just proved", "64 of its parts")
	b.pressKeyOn("download", kb.Enter)
	downloaded, err := os.ReadFile(b.waitForDownload(name))
	if err != nil || !bytes.Equal(downloaded, content) {
		t.Fatalf("the download has %d bytes and error %v, expected the %d bytes of the deposit", len(downloaded), err, len(content))
	}

	waitUntil(t, func() error {
		_, _, err := executeCommand(t, "check", "--gateway", nodes[1].Gateway, "--min-copies", "7", root)
		return err
	})
	// This gateway has no token, and so no rate limit.
	cluster.runDevnet(append([]string{"kill"}, listNames(nodes[5:])...)...)
	b.openPage(nodes[1].Gateway + "/deposit")
	b.runSteps(chromedp.SetUploadFiles("#receipt-file", []string{receiptPath}))
	b.waitForValue("document.body.innerText", "5 of 7 holders", "Check every part")
	b.pressKeyOn("check-all", kb.Enter)
	b.waitForPage("lookup-two-down", "5 of 7 holders", "all of its 179 parts")

	// The verdict of one record must not stand for a receipt of several.
	listReceiptPath := filepath.Join(t.TempDir(), "list.receipt")
	firstPath, _ := writeRandomFile(t, "first", 10)
	secondPath, _ := writeRandomFile(t, "second", 20)
	runCommand(t, "put", "--gateway", nodes[1].Gateway, "--receipt", listReceiptPath, firstPath, secondPath)
	b.runSteps(chromedp.SetUploadFiles("#receipt-file", []string{listReceiptPath}))
	b.waitForValue("document.body.innerText", "several separate files")

	for input, expected := range map[string]string{"hello": "not the link", strings.Repeat("A", 64): "its SHA-256 cannot find", "bafkrei" + strings.Repeat("a", 52): "no such deposit"} {
		b.openPage(pageURL)
		b.pressKeyOn("reference", input+kb.Enter)
		b.waitForPage("lookup-"+strings.ReplaceAll(expected, " ", "-"), expected)
	}
	writeRules("/ipfs/" + root + "/Einspruch*\n")
	waitUntil(t, func() error { return checkStatus(t, nodes[0].Gateway+"/ipfs/"+root+"/Einspruch", 451) })
	b.openPage(pageURL + "#" + root)
	b.waitForPage("lookup-withheld", "withholds this deposit")
}

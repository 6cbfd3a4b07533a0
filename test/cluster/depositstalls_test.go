package cluster_test

import (
	"bytes"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/receipt"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/server/gateway"
	"github.com/fenwick-commons/fenwick/internal/storage/tree"
	"github.com/fenwick-commons/fenwick/internal/testing/fakenode"
)

func TestFullCheckOfDepositPageRepeatsNoEarlierProof(t *testing.T) {
	t.Parallel()
	b := startBrowser(t)
	if b == nil {
		t.Skip("needs chromium on PATH")
	}
	cluster := startCluster(t, 12, "1h")
	nodes := cluster.listNodes()
	path, _ := writeRandomFile(t, "scan.tiff", 17_000_000) // Its 67 blocks are 3 more than a sample.
	b.openPage(nodes[0].Gateway + "/deposit#" + runCommand(t, "import", "--gateway", nodes[0].Gateway, filepath.Dir(path)))
	b.expectVerdict("sample-before-loss", "", "Only a sample")
	b.waitForValue(`(send => { globalThis.checkedKeys = new Set(); fetch = (path, options) => {
		if (path === "v1/check") for (const key of JSON.parse(options.body).keys) checkedKeys.add(key);
		return send(path, options);
	} })(fetch)`)

	stopped := nodes[5:8]
	cluster.runDevnet(append([]string{"kill"}, listNames(stopped)...)...)
	b.pressKeyOn("check-all", kb.Enter)
	b.waitForValue(`checkedKeys.size + " keys"`, "67 keys")
	b.expectVerdict("check-waits", "warning", "parts wait for holders", fmt.Sprintf("%.8s", stopped[1].Position), "of 17.0 MB checked", "15 minutes")
	b.pressKeyOn("stop-check", kb.Enter)
	b.expectVerdict("check-stopped", "warning", "Check again")

	// The next check waits for the holders, and keeps nothing of the failed one.
	b.pressKeyOn("check-again", kb.Enter)
	b.waitForValue("document.body.innerText", "wait")
	cluster.runDevnet(append([]string{"restart"}, listNames(stopped)...)...)
	b.expectVerdict("sample-after-return", "", "Only a sample")
	b.pressKeyOn("check-all", kb.Enter)
	b.expectVerdict("check-after-return", "good", "all of its 67 parts")
	b.waitForValue(`/to answer, at \d/.test(document.body.innerText)`, "true")
}

// stallingGateway is a gateway that can stop and start at one address, and whose node fails every request for one key.
type stallingGateway struct {
	*fakenode.Node
	t          *testing.T
	server     *httptest.Server
	address    string
	stalledKey atomic.Pointer[record.Key]
	// readCounts has an *atomic.Int64 for each key that has been read.
	readCounts sync.Map
}

var stalledMember = placement.Position{0xab, 0xcd, 0xef, 0x01}

func startStallingGateway(t *testing.T) *stallingGateway {
	g := &stallingGateway{t: t, Node: fakenode.New(), address: "127.0.0.1:0"}
	g.BeforeWrite = func(key record.Key) error {
		if stalled := g.stalledKey.Load(); stalled != nil && key == *stalled {
			return &api.QuorumError{Err: api.ErrUnavailable, Members: []api.BlockingMember{{Position: stalledMember}}}
		}
		return nil
	}
	g.BeforeRead = func(key record.Key) error {
		err := g.BeforeWrite(key)
		if count, _ := g.readCounts.LoadOrStore(key, new(atomic.Int64)); err == nil {
			count.(*atomic.Int64).Add(1)
		}
		return err
	}
	g.startServer()
	t.Cleanup(g.stopServer)
	return g
}

// CollectReceipts implements api.Node.
func (g *stallingGateway) CollectReceipts(keys []record.Key) receipt.Document {
	document := g.Node.CollectReceipts(keys)
	for index, key := range keys {
		if err := g.BeforeWrite(key); err != nil {
			document.Records[index] = receipt.Record{Key: key, Error: err.Error(), AwaitedMembers: api.ListAwaitedMembers(err)}
		}
	}
	return document
}

func (g *stallingGateway) startServer() {
	listener, err := net.Listen("tcp", g.address)
	requireNoError(g.t, err)
	handler := gateway.New(gateway.Config{Node: g, TrustsLocalUsers: true})
	g.server, g.address = &httptest.Server{Listener: listener, Config: &http.Server{Handler: handler, ReadHeaderTimeout: time.Minute}}, listener.Addr().String()
	g.server.Start()
}

func (g *stallingGateway) stopServer() {
	g.server.CloseClientConnections()
	g.server.Close()
}

// restartDuringStall restarts the gateway once the page has noticed its absence, and ends the stall.
func (g *stallingGateway) restartDuringStall(b *browser, name string) {
	g.stopServer()
	b.waitForPage(name, "Waiting for this site")
	g.stalledKey.Store(nil)
	g.startServer()
}

func TestDepositPageGoesOnBesideAStalledRecord(t *testing.T) {
	t.Parallel()
	b := startBrowser(t)
	if b == nil {
		t.Skip("needs chromium on PATH")
	}
	const chunkCount = 40
	g := startStallingGateway(t)
	path, content := writeRandomFile(t, "minutes.pdf", chunkCount*tree.ChunkBytes)
	firstKey := record.ComputeKey(content[:tree.ChunkBytes])
	g.stalledKey.Store(&firstKey)
	b.openPage(g.server.URL + "/deposit")
	b.runSteps(chromedp.SetUploadFiles("#file", []string{path}))
	b.pressKeyOn("deposit-button", kb.Enter)
	b.waitForPage("upload-waits", "10.2 MB of 10.5 MB saved", "1 part waits for holders that are not answering: abcdef01")

	// The stall ends for the upload, and begins again for the receipt.
	b.waitForValue(`(send => { fetch = async (path, options) => {
		if (path === "v1/receipts" && !globalThis.release) await new Promise(resolve => { globalThis.release = resolve; });
		return send(path, options);
	} })(fetch)`)
	g.restartDuringStall(b, "upload-without-gateway")
	b.waitForValue("typeof release", "function")
	if actual := g.GetWriteCount(); actual != chunkCount+2 {
		t.Errorf("the page has saved %d blocks, expected each of %d once", actual, chunkCount+2)
	}
	g.stalledKey.Store(&firstKey)
	b.waitForValue("release()")
	b.waitForPage("receipt-waits", "41 of 42 parts signed", "1 part waits")
	g.restartDuringStall(b, "receipt-without-gateway")
	b.waitForPage("receipt-after-stall", "Save the receipt")
	b.pressKeyOn("receipt", kb.Enter)
	saved, err := os.ReadFile(b.waitForDownload("minutes.pdf.receipt"))
	if count := bytes.Count(saved, []byte(`"signatures":`)); err != nil || count != chunkCount+2 {
		t.Errorf("the receipt has %d records and error %v, expected %d", count, err, chunkCount+2)
	}

	g.stalledKey.Store(&firstKey)
	b.runSteps(chromedp.Reload())
	b.expectVerdict("lookup-waits", "warning", "1 part waits")
	g.restartDuringStall(b, "lookup-without-gateway")
	b.expectVerdict("lookup-after-stall", "good", "all of its 42 parts")

	g.stalledKey.Store(&firstKey)
	g.readCounts.Clear()
	b.pressKeyOn("download", kb.Enter)
	b.waitForPage("download-waits", "10.2 MB of 10.5 MB downloaded", "abcdef01")
	g.restartDuringStall(b, "download-without-gateway")
	if downloaded, err := os.ReadFile(b.waitForDownload("minutes.pdf")); err != nil || !bytes.Equal(downloaded, content) {
		t.Errorf("the download has %d bytes and error %v, expected the %d bytes of the file", len(downloaded), err, len(content))
	}
	for key, count := range g.readCounts.Range {
		if actual := count.(*atomic.Int64).Load(); actual != 1 {
			t.Errorf("the download has read %v %d times, expected once", key, actual)
		}
	}
}

func TestDepositPageAssemblesALargeDownloadOnDisk(t *testing.T) {
	t.Parallel()
	b := startBrowser(t)
	if b == nil {
		t.Skip("needs chromium on PATH")
	}
	g := startStallingGateway(t)
	path, content := writeRandomFile(t, "video.bin", 3*tree.ChunkBytes)
	content = append(bytes.Repeat(content, 171), "end"...) // That is just above 128 MiB, in few distinct blocks.
	requireNoError(t, os.WriteFile(path, content, 0o644))
	b.openPage(g.server.URL + "/deposit#" + runCommand(t, "import", "--gateway", g.server.URL, filepath.Dir(path)))
	b.expectVerdict("large-file", "good")
	b.pressKeyOn("download", kb.Enter)
	if downloaded, err := os.ReadFile(b.waitForDownload("video.bin")); err != nil || !bytes.Equal(downloaded, content) {
		t.Errorf("the download has %d bytes and error %v, expected the %d bytes of the file", len(downloaded), err, len(content))
	}
	const countStoredFiles = `(navigator.storage.getDirectory().then(directory => Array.fromAsync(directory.keys())).then(names => { globalThis.storedCount = names.length; }), globalThis.storedCount)`
	b.waitForValue(countStoredFiles, "1")
	b.waitForValue(`(now => { Date.now = () => now + 7_200_000; import("./deposit-download.js").then(module => module.removeOldDownloads()); })(Date.now())`)
	b.waitForValue(countStoredFiles, "0")
}

func TestDepositPageSendsASecretOnlyForItsName(t *testing.T) {
	t.Parallel()
	b := startBrowser(t)
	if b == nil {
		t.Skip("needs chromium on PATH")
	}
	g := startStallingGateway(t)
	b.openPage(g.server.URL + "/deposit")
	for _, name := range []string{"backup.tar", "second.tar"} {
		path, content := writeRandomFile(t, name, 5<<20)
		requireNoError(t, os.WriteFile(path, append(content, " fenwick_"+strings.Repeat("Q2", 13)+"\n"...), 0o644))
		b.runSteps(chromedp.SetUploadFiles("#file", []string{path}))
		b.pressKeyOn("deposit-button", kb.Enter)
		b.waitForPage("secret", "has an access code, so none of it was sent", "Publish the secret in “"+name+"”")
		b.pressKeyOn("allow-secret", " ") // That does not apply to the next file.
	}
	if count := g.GetWriteCount(); count != 0 {
		t.Errorf("the page has saved %d blocks, expected none", count)
	}
	b.pressKeyOn("deposit-button", kb.Enter)
	b.waitForValue("document.body.innerText", "second.tar is saved")
}

// emulateFirefoxFiles is JavaScript that makes every File read currentFile as Firefox reads a file that has changed on the disk:
// without an error, a stream to the new end, and a slice to the old one.
const emulateFirefoxFiles = `File.prototype.stream = function () { return Blob.prototype.stream.call(globalThis.currentFile ?? this); },
	File.prototype.slice = function (start, end) { return Blob.prototype.slice.call(globalThis.currentFile ?? this, start, Math.min(end, this.size)); }`

func TestDepositPageRefusesAFileThatHasChanged(t *testing.T) {
	t.Parallel()
	b := startBrowser(t)
	if b == nil {
		t.Skip("needs chromium on PATH")
	}
	g := startStallingGateway(t)
	for _, testCase := range []struct {
		name, newParts string
		isDuringWait   bool
	}{
		{"extended", `[original, "more"]`, false},
		{"truncated", `[original.slice(0, 1000)]`, false},
		{"truncated during a wait", `[original.slice(0, -1)]`, true},
		{"rewritten during a wait", `[original.slice(0, -2), "\0\0"]`, true},
	} {
		path, content := writeRandomFile(t, testCase.name, 2*tree.ChunkBytes+4)
		content = append(content, "end"...) // The last chunk ends within a word of the checksum.
		requireNoError(t, os.WriteFile(path, content, 0o644))
		g.stalledKey.Store(new(record.ComputeKey(content[2*tree.ChunkBytes:])))
		b.openPage(g.server.URL + "/deposit")
		b.waitForValue(emulateFirefoxFiles)
		b.runSteps(chromedp.SetUploadFiles("#file", []string{path}))
		if testCase.isDuringWait {
			b.pressKeyOn("deposit-button", kb.Enter)
			b.waitForValue("document.body.innerText", "1 part waits")
			b.pressKeyOn("cancel", kb.Enter)
			b.waitForValue("document.body.innerText", "Continue")
		}
		g.stalledKey.Store(nil)
		b.waitForValue(fmt.Sprintf(`(original => { globalThis.currentFile = new Blob(%s); })(new Blob(document.getElementById("file").files))`, testCase.newParts))
		b.pressKeyOn("deposit-button", kb.Enter)
		b.waitForValue(`/could not be read|is saved in/.test(document.body.innerText)`, "true")
		if text, err := chromedp.Run(b.ctx, chromedp.Evaluate[string]("document.body.innerText")); err != nil || !strings.Contains(text, "may have changed") {
			t.Fatalf("%s: the page shows %q with the error %v, expected a refusal", testCase.name, text, err)
		}
	}
}

func TestDepositPageDoesNotWaitForANotaryThatDoesNotExist(t *testing.T) {
	t.Parallel()
	b := startBrowser(t)
	if b == nil {
		t.Skip("needs chromium on PATH")
	}
	g := startStallingGateway(t)
	g.LacksNotary = true
	path, _ := writeRandomFile(t, "letter.txt", 100)
	b.openPage(g.server.URL + "/deposit")
	b.runSteps(chromedp.SetUploadFiles("#file", []string{path}))
	b.pressKeyOn("deposit-button", kb.Enter)
	b.waitForPage("no-notary", "none of the archive's notaries", "Take one without a notary")
	b.pressKeyOn("unnotarized-receipt", kb.Enter)
	b.waitForPage("unnotarized", "weaker evidence")
}

// simulateQueue is a JavaScript function that runs a queue of itemCount items in virtual time. Each attempt takes 0.1 s, and gets
// getStatus(item, seconds) from a gateway with the departure timeout departureSeconds.
const simulateQueue = `async (itemCount, departureSeconds, getStatus) => {
	const { Session } = await import("./deposit-client.js"), { completeQueue } = await import("./deposit-queue.js");
	const timers = new Set(), session = new Session(), channel = new MessageChannel();
	let now = 0, outcome, takenCount = 0, savedCount = 0;
	performance.now = () => now;
	Math.random = () => 0.5;
	setTimeout = (run, delay) => { const timer = { run, dueAt: now + delay }; timers.add(timer); return timer; };
	clearTimeout = timer => timers.delete(timer);
	const headers = new Headers({ "Content-Type": "application/json", "Fenwick-Departure-Timeout": departureSeconds });
	fetch = async (_, { body }) => {
		await new Promise(resolve => setTimeout(resolve, 100));
		const status = getStatus(body, now / 1000), code = { 503: "unavailable", 429: "busy", 507: "group_full" }[status];
		if (status === 0) throw new TypeError("refused");
		return { status, ok: status < 300, headers, arrayBuffer: async () => new TextEncoder().encode(JSON.stringify({ code })) };
	};
	const attempt = async ([item]) => { await session.sendRequest("POST", "", item); savedCount++; };
	completeQueue(session, { takeItem: () => takenCount < itemCount ? takenCount++ : undefined, attempt, getConcurrency: () => 16 })
		.then(() => { outcome = "done"; }, error => { outcome = "status " + error.status; });
	for (;;) {
		await new Promise(resolve => { channel.port1.onmessage = resolve; channel.port2.postMessage(null); });
		if (outcome) return outcome + " in minute " + Math.floor(now / 60_000) + ", " + savedCount + " saved of " + takenCount + " taken";
		now = Math.min(...Array.from(timers, timer => timer.dueAt));
		for (const timer of [...timers]) if (timer.dueAt <= now && timers.delete(timer)) timer.run();
	}
}`

func TestDepositPageRetriesForADepartureTimeoutAndAHalf(t *testing.T) {
	t.Parallel()
	b := startBrowser(t)
	if b == nil {
		t.Skip("needs chromium on PATH")
	}
	g := startStallingGateway(t)
	for arguments, expected := range map[string]string{
		"100, 600, (item, seconds) => item === 0 && seconds < 890 ? 503 : 201": "done in minute 14, 100 saved of 100 taken",
		"100, 600, item => item === 0 ? 503 : 201":                             "status 503 in minute 15, 99 saved of 100 taken",
		"100, 1200, item => item === 0 ? 503 : 201":                            "status 503 in minute 30, 99 saved",
		"100, 10, item => item === 0 ? 503 : 201":                              "status 503 in minute 2, 99 saved",
		"100, 600, (_, seconds) => seconds < 890 ? 0 : 201":                    "done in minute 14, 100 saved",
		"100, 600, () => 0":                        "status 0 in minute 15, 0 saved of 16 taken",
		"100, 600, item => item === 0 ? 507 : 201": "status 507 in minute 0",
		"1e9, 10, () => 503":                       "status 503 in minute 2, 0 saved of 4096 taken",
		// A rate limit may prolong a job without bound.
		"100, 10, (item, seconds) => seconds < 10 * item ? 429 : 201": "done in minute 16, 100 saved",
	} {
		b.openPage(g.server.URL + "/deposit")
		b.waitForValue(fmt.Sprintf("void (%s)(%s).catch(String).then(result => { globalThis.simulationResult = result; })", simulateQueue, arguments))
		b.waitForValue("typeof simulationResult", "string")
		if actual, err := chromedp.Run(b.ctx, chromedp.Evaluate[string]("simulationResult")); err != nil || !strings.HasPrefix(actual, expected) {
			t.Errorf("simulateQueue(%s) = %q, %v, expected %q", arguments, actual, err, expected)
		}
	}
}

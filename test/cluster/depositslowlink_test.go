package cluster_test

import (
	"fmt"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/fenwick-commons/fenwick/internal/server/gateway"
	"github.com/fenwick-commons/fenwick/internal/testing/fakenode"
)

// simulateDeposit is a JavaScript function that deposits 40 chunks in virtual time, over an uplink with getRate(seconds) bytes/s.
// An upload that falls 15 s behind 32 KiB/s gets a 408 or, with resetsConnection, a network error.
const simulateDeposit = `async (getRate, resetsConnection) => {
	const { Session } = await import("./deposit-client.js"), { Deposit } = await import("./deposit-upload.js");
	const chunkBytes = 256 << 10, stepMilliseconds = 100, timers = new Set(), uploads = new Set();
	let now = 0, outcome, timeoutCount = 0, lastPeakCount = 0;
	performance.now = () => now;
	Math.random = () => 0.5;
	setTimeout = (run, delay) => { const timer = { run, dueAt: now + delay }; timers.add(timer); return timer; };
	clearTimeout = timer => timers.delete(timer);
	const createResponse = (status, body) => ({ status, ok: status < 300, headers: new Headers(), arrayBuffer: async () => new TextEncoder().encode(JSON.stringify(body)) });
	fetch = async (_, { body }) => body ? new Promise((resolve, reject) => uploads.add({ size: body.byteLength, sentBytes: 0, startedAt: now, resolve, reject }))
		: createResponse(200, { remaining_bytes: null });
	const file = { name: "file", size: 40 * chunkBytes, slice: () => ({ arrayBuffer: async () => new ArrayBuffer(chunkBytes) }) };
	const deposit = new Deposit({ ...file, stream: () => new Blob([new ArrayBuffer(file.size)]).stream() });
	await deposit.prepareFile(new Session(), () => {}, true);
	deposit.saveFile(new Session(), () => {}).then(() => { outcome = "saved"; }, error => { outcome = error.message; });
	for (const channel = new MessageChannel(); !outcome && now < 3_600_000; now += stepMilliseconds) {
		await new Promise(resolve => { channel.port1.onmessage = resolve; channel.port2.postMessage(null); });
		for (const timer of timers) if (timer.dueAt <= now && timers.delete(timer)) timer.run();
		const shareBytes = getRate(now / 1000) * stepMilliseconds / 1000 / uploads.size;
		lastPeakCount = Math.max(uploads.size, getRate(now / 1000) === getRate(now / 1000 - 1) ? lastPeakCount : 0);
		for (const upload of uploads) {
			if ((upload.sentBytes += shareBytes) >= upload.size) upload.resolve(createResponse(201, { key: "0".repeat(64) }));
			else if ((now - upload.startedAt) / 1000 <= 15 + upload.sentBytes / (32 << 10)) continue;
			else if (timeoutCount++, resetsConnection) upload.reject(new TypeError("connection reset"));
			else upload.resolve(createResponse(408, {}));
			uploads.delete(upload);
		}
	}
	return outcome + " after " + timeoutCount + " timeouts, with " + lastPeakCount + " concurrent uploads at the last rate";
}`

func TestDepositPageAdaptsToTheUplink(t *testing.T) {
	t.Parallel()
	b := startBrowser(t)
	if b == nil {
		t.Skip("needs chromium on PATH")
	}
	server := httptest.NewServer(gateway.New(gateway.Config{Node: fakenode.New()}))
	defer server.Close()
	for arguments, expected := range map[string]string{
		"() => 35_000, false":                            "saved after 4 timeouts",
		"() => 35_000, true":                             "saved after 4 timeouts",
		"seconds => seconds < 2 ? 1e6 : 35_000, false":   "saved after 4 timeouts",
		"seconds => seconds < 100 ? 35_000 : 1e6, false": "saved after 4 timeouts, with 4 concurrent",
		"() => 1e6, false":                               "saved after 0 timeouts, with 4 concurrent",
		"() => 5_000, false":                             "HTTP status 408",
	} {
		b.openPage(server.URL + "/deposit")
		b.waitForValue(fmt.Sprintf("void (%s)(%s).catch(String).then(result => { globalThis.simulationResult = result; })", simulateDeposit, arguments))
		b.waitForValue("typeof simulationResult", "string")
		if actual, err := chromedp.Run(b.ctx, chromedp.Evaluate[string]("simulationResult")); err != nil || !strings.HasPrefix(actual, expected) {
			t.Errorf("simulateDeposit(%s) = %q, %v, expected %q", arguments, actual, err, expected)
		}
	}
}

package cluster_test

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"image"
	"image/png"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	cdpbrowser "github.com/chromedp/cdproto/browser"
	"github.com/chromedp/cdproto/page"
	"github.com/chromedp/chromedp"
)

var screenshotDirectory = flag.String("screenshots", "", "write screenshots of the browser tests to `DIRECTORY`")

const phoneWidth, desktopWidth = 375, 1200

// browser is a tab of a headless Chromium with the width of a phone.
type browser struct {
	t                 *testing.T
	ctx               context.Context
	downloadDirectory string
	// dialogCount counts the page's prompts, which the browser accepts.
	dialogCount atomic.Int64
}

// startBrowser returns nil if Chromium is not installed. The browser can reach only loopback addresses.
func startBrowser(t *testing.T) *browser {
	path, err := exec.LookPath("chromium")
	if err != nil {
		return nil
	}
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath(path), chromedp.DisableGPU, chromedp.Flag("no-sandbox", os.Geteuid() == 0),
		chromedp.Flag("disable-quic", true), chromedp.Flag("disable-component-update", true), chromedp.Flag("no-proxy-server", true),
		chromedp.Flag("host-resolver-rules", "MAP * ~NOTFOUND, EXCLUDE 127.*"))
	ctx, cancelTimeout := context.WithTimeout(context.Background(), 10*time.Minute)
	ctx, stopProcess := chromedp.NewExecAllocator(ctx, options...)
	ctx, closeTab := chromedp.NewContext(ctx)
	b := &browser{t: t, ctx: ctx, downloadDirectory: t.TempDir()}
	t.Cleanup(func() { closeTab(); stopProcess(); cancelTimeout() })
	b.runSteps(chromedp.EmulateViewport(phoneWidth, 700, chromedp.EmulateMobile))
	_, err = chromedp.CallBrowser(ctx, cdpbrowser.SetDownloadBehavior, cdpbrowser.SetDownloadBehaviorParams{Behavior: "allow", DownloadPath: b.downloadDirectory})
	requireNoError(t, err)
	dialogs := chromedp.Events(ctx, page.JavascriptDialogOpening)
	go func() {
		for _, err := range dialogs {
			if err != nil {
				return
			}
			b.dialogCount.Add(1)
			_, _ = chromedp.Call(ctx, page.HandleJavaScriptDialog, page.HandleJavaScriptDialogParams{Accept: true}) // It fails once the tab is closed.
		}
	}()
	return b
}

func (b *browser) runSteps(steps ...chromedp.Action[chromedp.Void]) {
	b.t.Helper()
	requireNoError(b.t, chromedp.Do(b.ctx, steps...))
}

// waitForValue waits until the JavaScript expression, as a string, contains every part of expected.
func (b *browser) waitForValue(expression string, expected ...string) {
	b.t.Helper()
	waitUntil(b.t, func() error {
		actual, err := chromedp.Run(b.ctx, chromedp.Evaluate[string]("String("+expression+")"))
		if err != nil {
			return err
		}
		return checkContains(actual, expected...)
	})
}

// waitForPage waits until the page shows every part of expected, and requires that nothing but a table marked "scrolling" is wider than the screen.
func (b *browser) waitForPage(name string, expected ...string) {
	b.t.Helper()
	b.waitForValue("document.body.innerText", expected...)
	if *screenshotDirectory != "" {
		for _, width := range []int64{desktopWidth, phoneWidth} {
			b.runSteps(chromedp.EmulateViewport(width, 700, chromedp.EmulateMobile))
			content, err := chromedp.Run(b.ctx, chromedp.FullScreenshot(100))
			requireNoError(b.t, err)
			requireNoError(b.t, os.WriteFile(filepath.Join(*screenshotDirectory, fmt.Sprintf("%s-%d.png", name, width)), content, 0o644))
		}
	}
	b.waitForValue(fmt.Sprintf(`"overflowing [" + [...document.querySelectorAll("body *:not(.scrolling *, svg *)")].filter(element => element.getBoundingClientRect().right > %d).map(element => element.outerHTML) + "]"`, phoneWidth), "overflowing []")
	b.waitForValue(`/NaN|undefined/.test(document.body.innerText)`, "false")
}

func checkContains(actual string, expected ...string) error {
	for _, part := range expected {
		if !strings.Contains(actual, part) {
			return fmt.Errorf("expected %q in:\n%s", part, actual)
		}
	}
	return nil
}

func TestBrowserOpensEachFileType(t *testing.T) {
	t.Parallel()
	b := startBrowser(t)
	if b == nil {
		t.Skip("needs chromium on PATH")
	}
	var picture bytes.Buffer
	requireNoError(t, png.Encode(&picture, image.NewGray(image.Rect(0, 0, 37, 20))))
	const script, bodyText = `<script>document.documentElement.textContent = "replaced"</script>`, "document.body.innerText"
	files := []struct {
		name, content string
		// expression is empty for a file that is downloaded.
		expression, expected string
	}{
		{"utf-8.txt", "café €", bodyText, "café €"},
		{"windows-1252.csv", strings.Repeat("a,b\n", 1000) + "caf\xe9 \x80", bodyText, "café €"},
		{"utf-16.txt", "\xfe\xff\x00\xe9\x20\xac", bodyText, "é€"},
		{"page.html", "<!doctype html>" + script, bodyText, script},
		{"drawing.svg", `<svg xmlns="http://www.w3.org/2000/svg">` + script + "</svg>", bodyText, script},
		{"picture.png", picture.String(), "document.images[0].naturalWidth", "37"},
		{"filing.pdf", "%PDF-1.4\n%%EOF\n", "", ""},
		{"large.zip", strings.Repeat("PK", 1<<20), "", ""},
	}
	input := t.TempDir()
	requireNoError(t, os.Mkdir(filepath.Join(input, "files"), 0o755))
	for _, file := range files {
		requireNoError(t, os.WriteFile(filepath.Join(input, "files", file.name), []byte(file.content), 0o644))
	}
	gateway := startCluster(t, 7, "1h").listNodes()[0].Gateway
	rootURL := gateway + "/ipfs/" + runCommand(t, "import", "--gateway", gateway, input)
	for _, file := range files {
		b.runSteps(chromedp.Navigate(rootURL+"/files"), chromedp.Click(`a[href="./`+file.name+`"]`))
		if file.expression != "" {
			b.waitForValue(file.expression, file.expected)
			continue
		}
		waitUntil(t, func() error {
			if content, err := os.ReadFile(filepath.Join(b.downloadDirectory, file.name)); err != nil || string(content) != file.content {
				return fmt.Errorf("the download of %s has %d bytes, expected %d: %w", file.name, len(content), len(file.content), err)
			}
			return nil
		})
	}
	b.waitForPage("listing", "large.zip", "2.0 MiB", "15 B")
	b.runSteps(chromedp.Click(`a[href="../"]`))
	b.waitForValue(`[...document.links].map(link => link.text) + "."`, "files/.")
	b.runSteps(chromedp.Navigate(rootURL + "/<b>absent"))
	b.waitForPage("error", "nothing at this address", "<b>absent")
}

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
	b.saveScreenshots(name)
	b.waitForValue(fmt.Sprintf(`"overflowing [" + [...document.querySelectorAll("body *:not(.scrolling *, svg *)")].filter(element => element.getBoundingClientRect().right > %d).map(element => element.outerHTML) + "]"`, phoneWidth), "overflowing []")
	b.waitForValue(`/NaN|undefined/.test(document.body.innerText)`, "false")
}

func (b *browser) saveScreenshots(name string) {
	if *screenshotDirectory != "" {
		for _, width := range []int64{desktopWidth, phoneWidth} {
			b.runSteps(chromedp.EmulateViewport(width, 700, chromedp.EmulateMobile))
			content, err := chromedp.Run(b.ctx, chromedp.FullScreenshot(100))
			requireNoError(b.t, err)
			requireNoError(b.t, os.WriteFile(filepath.Join(*screenshotDirectory, fmt.Sprintf("%s-%d.png", name, width)), content, 0o644))
		}
	}
}

func checkContains(actual string, expected ...string) error {
	for _, part := range expected {
		if !strings.Contains(actual, part) {
			return fmt.Errorf("expected %q in:\n%s", part, actual)
		}
	}
	return nil
}

// minimalPDF has one line of text. Viewers rebuild its missing index.
const minimalPDF = `%PDF-1.4
1 0 obj <</Type/Catalog/Pages 2 0 R>> endobj
2 0 obj <</Type/Pages/Kids[3 0 R]/Count 1>> endobj
3 0 obj <</Type/Page/Parent 2 0 R/MediaBox[0 0 300 100]/Contents 4 0 R/Resources<</Font<</F<</Type/Font/Subtype/Type1/BaseFont/Helvetica>>>>>>>> endobj
4 0 obj <</Length 40>> stream
BT /F 24 Tf 20 40 Td (Objection 7) Tj ET
endstream endobj
trailer <</Root 1 0 R>>
%%EOF
`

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
		{"filing.pdf", minimalPDF, "document.contentType", "application/pdf"},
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
			b.saveScreenshots("file-" + file.name)
			continue
		}
		waitUntil(t, func() error {
			if content, err := os.ReadFile(filepath.Join(b.downloadDirectory, file.name)); err != nil || string(content) != file.content {
				return fmt.Errorf("the download of %s has %d bytes, expected %d: %w", file.name, len(content), len(file.content), err)
			}
			return nil
		})
	}
	b.waitForPage("listing", "large.zip", "2.0 MiB", "375 B")
	b.runSteps(chromedp.Click(`a[href="../"]`))
	b.waitForValue(`[...document.links].map(link => link.text) + "."`, "files/.")
	b.runSteps(chromedp.Navigate(rootURL+"/files/"), chromedp.Click(`a[href*="deposit"]`))
	b.waitForPage("listing-checked", "files", "holders have just proved", "Browse the files")
	b.runSteps(chromedp.Navigate(rootURL + "/<b>absent"))
	b.waitForPage("error", "nothing at this address", "<b>absent")
	b.runSteps(chromedp.Click(`a[href$="deposit"]`))
	b.waitForValue("document.body.innerText", "Deposit a file")
	b.runSteps(chromedp.Navigate(gateway + "/v1/records/" + strings.Repeat("0", 64)))
	b.waitForPage("absent-key", "its SHA-256 cannot find")
}

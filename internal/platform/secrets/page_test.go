package secrets

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
)

// listRefusedNames is a JavaScript function that sets refusedNames to those of files, which are in base64, that the deposit page refuses.
const listRefusedNames = `async files => {
	const { SecretError } = await import("./deposit-secrets.js"), { scanFile } = await import("./deposit-file.js"), names = [];
	for (const [name, content] of Object.entries(files)) {
		const file = new File([await (await fetch("data:;base64," + content)).blob()], name.replace(/^.*\//, ""));
		if (await scanFile(file, new AbortController().signal, () => {}).catch(error => error) instanceof SecretError) names.push(name);
	}
	globalThis.refusedNames = "\n" + names.join("\n") + "\n";
}`

func TestDepositPageRefusesTheSameFiles(t *testing.T) {
	browser, err := exec.LookPath("chromium")
	if err != nil || testing.Short() {
		t.Skip("needs chromium on PATH, and no -short")
	}
	const pageWindowBytes = 4 << 20
	files := map[string][]byte{"secret/across two windows": []byte(strings.Repeat("\xff", pageWindowBytes-500) + rsaKey)}
	for directory, contents := range map[string]map[string]string{"secret/": createSecretFiles(), "ordinary/": createOrdinaryFiles()} {
		for name, content := range contents {
			files[directory+name] = []byte(content)
		}
	}
	server := httptest.NewServer(http.FileServer(http.Dir("../../server/gateway/assets")))
	defer server.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	ctx, stopProcess := chromedp.NewExecAllocator(ctx, append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath(browser), chromedp.DisableGPU,
		chromedp.Flag("no-sandbox", os.Geteuid() == 0), chromedp.Flag("disable-quic", true), chromedp.Flag("disable-component-update", true),
		chromedp.Flag("no-proxy-server", true), chromedp.Flag("host-resolver-rules", "MAP * ~NOTFOUND, EXCLUDE 127.*"))...)
	defer stopProcess()
	ctx, closeTab := chromedp.NewContext(ctx)
	defer closeTab()
	must(0, chromedp.Do(ctx, chromedp.Navigate(server.URL)))
	refusedNames := must(chromedp.Run(ctx, chromedp.Evaluate[string](fmt.Sprintf(`(%s)(%s), ""`, listRefusedNames, must(json.Marshal(files))))))
	for ; refusedNames == ""; time.Sleep(20 * time.Millisecond) {
		refusedNames = must(chromedp.Run(ctx, chromedp.Evaluate[string](`globalThis.refusedNames ?? ""`)))
	}
	for name := range files {
		if isRefused := strings.Contains(refusedNames, "\n"+name+"\n"); isRefused != strings.HasPrefix(name, "secret/") {
			t.Errorf("the page refuses %s: %v", name, isRefused)
		}
	}
}

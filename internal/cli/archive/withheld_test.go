package archive

import (
	"fmt"
	"net/http/httptest"
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/fenwick-commons/fenwick/client"
	"github.com/fenwick-commons/fenwick/internal/server/denylist"
	"github.com/fenwick-commons/fenwick/internal/server/gateway"
)

func TestWithheldRecordsStopNeitherPutNorRestore(t *testing.T) {
	const withheldCount, allowedCount = 2 * max(maxFailureCount, maxGatewayFailureCount), 10
	f := newFixture(t)
	checksums := writeNumberedFiles(withheldCount + allowedCount)
	writeFile("manifest", checksums)
	writeFile("denylist", strings.Join(regexp.MustCompile(`[0-9a-f]{64}`).FindAllString(checksums, withheldCount), "\n")+"\n")
	server := httptest.NewServer(gateway.New(gateway.Config{Node: f.node, TrustsLocalUsers: true, Denylist: must(denylist.OpenFile("denylist"))}))
	defer server.Close()
	f.gateway = must(client.New(server.URL, client.WithRetries(0)))

	err := Put(t.Context(), f.gateway, f.resetConsole(), []string{"input"}, putOptions)
	if expectContains(t, fmt.Sprint(err), fmt.Sprintf("%d records were not saved", withheldCount)); strings.Count(f.stdout.String(), "\n") != allowedCount {
		t.Errorf("Put printed %q, expected %d lines", &f.stdout, allowedCount)
	}
	err = Restore(t.Context(), f.gateway, f.resetConsole(), "manifest", restoreOptions)
	expectContains(t, fmt.Sprint(err), fmt.Sprintf("%d of %d files were not restored", withheldCount, withheldCount+allowedCount))
	if entries := must(os.ReadDir("output/input")); len(entries) != allowedCount {
		t.Errorf("Restore wrote %d files, expected %d", len(entries), allowedCount)
	}
}

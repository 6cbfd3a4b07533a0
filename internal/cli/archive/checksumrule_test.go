package archive

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/server/denylist"
	"github.com/fenwick-commons/fenwick/internal/server/gateway"
	"github.com/fenwick-commons/fenwick/internal/storage/tree"
	"github.com/fenwick-commons/fenwick/test/knownbug"
)

func TestKnownBugChecksumDoesNotWithholdAnImportedFile(t *testing.T) {
	f, content := newFixture(t), strings.Repeat("a", tree.ChunkBytes+1)
	writeFile("film", content)
	writeFile("list.deny", record.ComputeKey([]byte(content)).String()+"  film\n")
	request, response := httptest.NewRequest(http.MethodGet, "http://127.0.0.1/ipfs/"+f.importPath(t, "film", ImportOptions{}), nil), httptest.NewRecorder()
	gateway.New(gateway.Config{Node: f.node, Denylist: must(denylist.OpenFile("list.deny"))}).ServeHTTP(response, request)
	var symptom error
	if response.Body.String() == content {
		symptom = errors.New("the gateway has served the listed file")
	} else if response.Code != http.StatusUnavailableForLegalReasons {
		t.Fatalf("the status is %d, expected 200 or 451", response.Code)
	}
	knownbug.Expect(t, "K162", symptom)
}

package gateway

import (
	"net/http"
	"strings"
	"testing"

	"github.com/fenwick-commons/fenwick/internal/testing/fakenode"
)

func TestAcceptAndRangeFollowTheSpecifications(t *testing.T) {
	node := fakenode.New()
	target, g := importFiles(t, node, map[string][]byte{"file": generateBytes(300_000)})+"/file", New(Config{Node: node})
	for _, testCase := range []struct {
		name, value    string
		expectedStatus int
		expectedType   string
	}{
		{"Accept", "application/vnd.ipld.dag-json", 400, jsonType[0]},
		{"Accept", carType + "; version=2", 400, jsonType[0]},
		{"Accept", carType + "; version=1; dups=y, " + rawBlockType + ";q=0.5", 200, carType + "; version=1; order=dfs; dups=y"},
		{"Accept", "application/vnd.ipld.dag-json, Application/VND.ipld.raw;q=0.5", 200, rawBlockType},
		{"Accept", rawBlockType + ", */*", 200, rawBlockType},
		{"Accept", rawBlockType + ";q=0, */*", 200, binaryType[0]},
		{"Accept", rawBlockType + ";q=0.1, */*", 200, binaryType[0]},
		{"Range", "items=0-5", 200, binaryType[0]},
		{"Range", "Bytes=0-5", 206, binaryType[0]},
	} {
		header := expectStatus(t, g, newRequest(http.MethodGet, target, nil, testCase.name, testCase.value), testCase.expectedStatus).Header()
		expectHeader(t, header, "Content-Type", testCase.expectedType)
		if disposition := header.Get("Content-Disposition"); strings.HasPrefix(disposition, "attachment") != strings.HasPrefix(testCase.expectedType, "application/vnd.ipld.") {
			t.Errorf("%+v: Content-Disposition is %q, expected an attachment only for blocks", testCase, disposition)
		}
	}
}

func FuzzParseAccept(f *testing.F) {
	f.Add("text/html;q=0.5, */*;q=NaN, a/b;q=-1,;")
	f.Fuzz(func(t *testing.T, value string) {
		for _, accepted := range parseAccept(http.Header{"Accept": {value}}) {
			if isPositive := accepted.weight > 0; !isPositive || accepted.mediaType == "" {
				t.Errorf("%q accepts %+v", value, accepted)
			}
		}
	})
}

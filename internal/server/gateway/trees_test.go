package gateway

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ipfs/go-cid"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/storage/tree"
	"github.com/fenwick-commons/fenwick/internal/testing/fakenode"
)

// importFiles stores files and a symbolic link named "link" in node, and returns the tree's URL path.
func importFiles(t *testing.T, node *fakenode.Node, files map[string][]byte) string {
	directory := t.TempDir()
	for name, content := range files {
		must(0, os.MkdirAll(filepath.Dir(filepath.Join(directory, name)), 0o700))
		must(0, os.WriteFile(filepath.Join(directory, name), content, 0o600))
	}
	must(0, os.Symlink("<target>", filepath.Join(directory, "link")))
	importer := tree.Importer{Store: func(_ cid.Cid, item record.Record) error { node.Store(item.Data, 7); return nil }}
	return "/ipfs/" + must(importer.Import(t.Context(), directory)).String()
}

func TestServeTree(t *testing.T) {
	node, large, script := fakenode.New(), generateBytes(1<<20), []byte("<script>alert(1)</script>")
	root := importFiles(t, node, map[string][]byte{"sub/large": large, "a.html": script, "a.svg": script, "a.js": script, "a.png": script, `javascript:"<b> #?%`: nil})
	g := New(Config{Node: node})

	for name, expectedType := range map[string]string{"a.html": textType[0], "a.svg": textType[0], "a.js": textType[0], "a.png": "image/png"} {
		response := expectStatus(t, g, newRequest("GET", root+"/"+name, nil), 200)
		expectHeader(t, response.Header(), "Content-Type", expectedType)
		expectHeader(t, response.Header(), "Content-Security-Policy", "sandbox allow-downloads")
		expectHeader(t, response.Header(), "Repr-Digest", formatDigest(record.ComputeKey(script)))
		expectStatus(t, g, newRequest("GET", root+"/"+name, nil, "If-None-Match", response.Header().Get("ETag")), 304)
	}
	if !bytes.Equal(expectStatus(t, g, newRequest("GET", root+"/sub/large", nil), 200).Body.Bytes(), large) {
		t.Error("the large file differs")
	}
	if !bytes.Equal(expectStatus(t, g, newRequest("GET", root+"/sub/large", nil, "Range", "bytes=262000-600000"), 206).Body.Bytes(), large[262000:600001]) {
		t.Error("the range across chunks differs")
	}

	expectLocation(t, expectStatus(t, g, newRequest("GET", root+"/sub", nil), 301).Header(), root+"/sub", root+"/sub/")
	index := expectStatus(t, g, newRequest("GET", root+"/", nil), 200).Body.String()
	for _, expected := range []string{`href="./sub/"`, `href="./a.js"`, `<a href="./javascript:%22%3Cb%3E%20%23%3F%25">javascript:&#34;&lt;b&gt; #?%</a>`, "link &rarr; &lt;target&gt;"} {
		if !strings.Contains(index, expected) {
			t.Errorf("index lacks %s:\n%s", expected, index)
		}
	}
	expectStatus(t, g, newRequest("GET", root+"/javascript:%22%3Cb%3E%20%23%3F%25", nil), 200)

	rootKey := must(tree.ExtractKey(must(cid.Decode(strings.TrimPrefix(root, "/ipfs/")))))
	for _, request := range []*http.Request{newRequest("GET", root+"?format=raw", nil), newRequest("GET", root, nil, "Accept", rawBlockType)} {
		response := expectStatus(t, g, request, 200)
		expectHeader(t, response.Header(), "Content-Type", rawBlockType)
		if actual := record.ComputeKey(response.Body.Bytes()); actual != rootKey {
			t.Errorf("raw block has SHA-256 %s, expected %s", actual, rootKey)
		}
	}
	for path, expected := range map[string]int{
		"/ipfs/bafkqaaa?format=raw": 200,
		root + "/absent":            404, root + "/a.js/x": 404, root + "/a.js/": 404, root + "?format=tar": 400, "/ipfs/nonsense": 400,
		"/ipfs/bafkrcfg2hgr642r6nnfq2msvx7xzkyayscx5qbyj": 400, "/ipfs/QmUNLLsPACCz1vLxQVkXqqLX5R1X345qqfHbsf67hvA3Nn": 404,
	} {
		expectStatus(t, g, newRequest("GET", path, nil), expected)
	}
}

func TestUnreadableChunkAbortsResponse(t *testing.T) {
	node, large := fakenode.New(), generateBytes(8<<20)
	root := importFiles(t, node, map[string][]byte{"large": large})
	lastKey := record.ComputeKey(large[len(large)-256<<10:])
	node.BeforeRead = func(key record.Key) error {
		if key == lastKey {
			return api.ErrUnavailable
		}
		return nil
	}
	response := must(http.Get("http://" + startGateway(t, New(Config{Node: node})) + root + "/large"))
	if body, err := io.ReadAll(response.Body); !errors.Is(err, io.ErrUnexpectedEOF) || !bytes.HasPrefix(large, body) {
		t.Errorf("read %d bytes with error %v, expected a prefix of the file and io.ErrUnexpectedEOF", len(body), err)
	}
}

func TestUnreadableFirstChunkIsAnErrorResponse(t *testing.T) {
	for offset, headers := range map[int][]string{0: nil, tree.ChunkBytes: {"Range", fmt.Sprintf("bytes=%d-", tree.ChunkBytes)}} {
		node, large := fakenode.New(), generateBytes(1<<20)
		path := importFiles(t, node, map[string][]byte{"large": large}) + "/large"
		failReads(node, 1000, api.ErrUnavailable, func(key record.Key) bool { return key == record.ComputeKey(large[offset:][:tree.ChunkBytes]) })
		response := expectStatus(t, New(Config{Node: node}), newRequest("GET", path, nil, headers...), 503)
		for name, expected := range map[string]string{"Cache-Control": "no-store", "Content-Range": "", "Etag": "", "Content-Length": ""} {
			expectHeader(t, response.Header(), name, expected)
		}
	}
}

func TestListingSurvivesUnavailableEntry(t *testing.T) {
	node := fakenode.New()
	root := importFiles(t, node, map[string][]byte{"large": generateBytes(1 << 20), "small": []byte("text")})
	g := New(Config{Node: node})
	large := must(tree.Resolve(t.Context(), g.fetchBlock, must(cid.Decode(strings.TrimPrefix(root, "/ipfs/"))), "large"))
	node.BeforeRead = func(key record.Key) error {
		if key == must(tree.ExtractKey(large.CID)) {
			return api.ErrUnavailable
		}
		return nil
	}
	for accepted, expected := range map[string]string{"text/html": `"./large">large</a><td>unavailable`, "*/*": `"./large/">large</a><td>unavailable`} {
		response := expectStatus(t, g, newRequest("GET", root+"/", nil, "Accept", accepted), 200)
		expectHeader(t, response.Header(), "Cache-Control", "no-store")
		if page := response.Body.String(); !strings.Contains(page, expected) || !strings.Contains(page, "small</a><td>4 B") || strings.Contains(page, `"../"`) {
			t.Errorf("expected %s, the size of the other file and no parent in:\n%s", expected, page)
		}
	}
	expectHeader(t, expectStatus(t, g, newRequest("GET", root+"/large", nil, "Accept", "text/html"), 503).Header(), "Content-Type", htmlType[0])
}

func TestCharacterSplitByPrefixIsUTF8(t *testing.T) {
	if split, whole := detectCharset([]byte("caf\xe9"), false), detectCharset([]byte("caf\xe9"), true); split != "utf-8" || whole != "windows-1252" {
		t.Errorf("charset is %s for a prefix and %s for a whole file, expected utf-8 and windows-1252", split, whole)
	}
}

func (g *Gateway) fetchBlock(_ context.Context, key record.Key) ([]byte, error) {
	return g.node.ReadRecord(key, api.AdmitAll)
}

func TestOnlyABrowserGetsTheLinkBackFromAListing(t *testing.T) {
	node := fakenode.New()
	root := importFiles(t, node, map[string][]byte{"report.pdf": []byte("%PDF-1.4")})
	g := New(Config{Node: node})
	for accepted, expected := range map[string]bool{"text/html": true, "*/*": false} {
		page := expectStatus(t, g, newRequest("GET", root+"/", nil, "Accept", accepted), 200).Body.String()
		if strings.Contains(page, `href="./../../deposit#`+strings.TrimPrefix(root, "/ipfs/")) != expected {
			t.Errorf("a client that accepts %s gets the link: %v, in:\n%s", accepted, !expected, page)
		}
	}
}

func TestPDFIsInlineAndSandboxed(t *testing.T) {
	node := fakenode.New()
	root := importFiles(t, node, map[string][]byte{"report.pdf": []byte("<script></script>")})
	header := expectStatus(t, New(Config{Node: node}), newRequest("GET", root+"/report.pdf", nil), 200).Header()
	for name, expected := range map[string]string{
		"Content-Type": "application/pdf", "Content-Disposition": "", "X-Content-Type-Options": "nosniff", "Content-Security-Policy": "sandbox allow-downloads",
	} {
		expectHeader(t, header, name, expected)
	}
}

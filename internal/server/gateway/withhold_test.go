package gateway

import (
	"bytes"
	"fmt"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/ipfs/boxo/ipld/merkledag"
	"github.com/ipfs/boxo/ipld/unixfs"
	"github.com/ipfs/go-cid"
	ipld "github.com/ipfs/go-ipld-format"
	"github.com/multiformats/go-multihash"

	"github.com/fenwick-commons/fenwick/internal/testing/fakenode"
)

// isServedWhole reports whether target gets 200 and is not aborted, and returns what was sent.
func isServedWhole(g *Gateway, target string) (isWhole bool, body []byte) {
	response := httptest.NewRecorder()
	defer func() {
		isWhole, body = recover() == nil && response.Code == 200, response.Body.Bytes()
	}()
	g.ServeHTTP(response, newRequest("GET", target, nil))
	return false, nil
}

func TestCARHasNoWithheldPath(t *testing.T) {
	node, secret := fakenode.New(), []byte("withheld content")
	files := map[string][]byte{"a/b/secret": secret, "a/other/file": []byte("other"), "sharded/secret": append(secret, '2'), "z": generateBytes(1 << 20)}
	for index := range 1100 {
		files[fmt.Sprintf("sharded/%0220d", index)] = []byte("b")
	}
	root := importFiles(t, node, files)
	for path, targets := range map[string][]string{
		"/a/b/secret": {"", "/a", "/a/b", "/a/b/secret"}, "/a/b": {"", "/a", "/a/b/secret"}, "/sharded/secret": {"", "/sharded"}, "/sharded/s*": {"/sharded"},
	} {
		g := newPublicFixture(t, node, root+path).Gateway
		for _, target := range targets {
			if isWhole, _ := isServedWhole(g, root+target+"?format=car"); isWhole {
				t.Errorf("with a rule for %s, the CAR file of %q is complete", path, target)
			}
		}
		for _, target := range []string{"/a/other?", "/z?", "?dag-scope=entity", "/sharded?dag-scope=entity"} {
			if isWhole, _ := isServedWhole(g, root+target+"&format=car"); !isWhole {
				t.Errorf("with a rule for %s, the CAR file of %q is refused", path, target)
			}
		}
	}
	g := newPublicFixture(t, node, root+"/a/b/secret\n"+root+"/link").Gateway
	if _, body := isServedWhole(g, root+"?format=car"); bytes.Contains(body, secret) {
		t.Error("the CAR file has the withheld content")
	}
	if index := expectStatus(t, g, newRequest("GET", root+"/", nil), 200).Body.String(); strings.Contains(index, "target") {
		t.Errorf("the index has the target of a withheld symbolic link:\n%s", index)
	}
}

func TestInlineBlockIsWithheld(t *testing.T) {
	node, directory := fakenode.New(), merkledag.NodeWithData(unixfs.FolderPBData())
	inline := cid.NewCidV1(cid.Raw, must(multihash.Sum([]byte("text"), multihash.IDENTITY, -1)))
	must(0, directory.AddRawLink("file", &ipld.Link{Cid: inline}))
	node.Store(directory.RawData(), 7)
	g := newPublicFixture(t, node, inline.String()).Gateway
	for _, path := range []string{inline.String(), directory.Cid().String() + "/file"} {
		expectStatus(t, g, newRequest("GET", "/ipfs/"+path, nil), 451)
	}
}

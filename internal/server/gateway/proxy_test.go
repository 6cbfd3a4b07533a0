package gateway

import (
	"bufio"
	"io"
	"net"
	"net/http"
	"net/url"
	"regexp"
	"testing"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/testing/fakenode"
)

// expectLocation resolves the Location of a response to target, with and without a proxy's path prefix.
func expectLocation(t *testing.T, header http.Header, target, expected string) {
	t.Helper()
	for _, base := range []string{"http://localhost", "http://localhost/archive"} {
		if actual := must(must(url.Parse(base + target)).Parse(header.Get("Location"))).String(); actual != base+expected {
			t.Errorf("Location %q of %s resolves to %s, expected %s", header.Get("Location"), base+target, actual, base+expected)
		}
	}
}

func TestLocationKeepsPathPrefix(t *testing.T) {
	node := fakenode.New()
	root, g := importFiles(t, node, map[string][]byte{"a: b/c": nil}), New(Config{Node: node})
	for target, expected := range map[string]string{root: root + "/", root + "/a:%20b?x=1": root + "/a:%20b/?x=1"} {
		expectLocation(t, expectStatus(t, g, newRequest(http.MethodGet, target, nil), http.StatusMovedPermanently).Header(), target, expected)
	}
	created := expectStatus(t, g, newRequest(http.MethodPost, "/v1/records", nil), http.StatusCreated)
	expectLocation(t, created.Header(), "/v1/records", recordPathPrefix+record.ComputeKey(nil).String())
}

// singleChunkNetwork has a log file of one chunk, after which a read returns finalErr.
type singleChunkNetwork struct {
	api.Network
	finalErr error
}

func (n singleChunkNetwork) ReadPruneLog(_ api.PruneLogAddress, _ string, offset int64) ([]byte, error) {
	if offset > 0 {
		return nil, n.finalErr
	}
	return make([]byte, 32<<10), nil
}

func TestAbortedStreamIsAnErrorInHTTP10(t *testing.T) {
	for _, finalErr := range []error{nil, api.ErrMemberUnavailable} {
		g := New(Config{Node: fakenode.New(), Network: singleChunkNetwork{finalErr: finalErr}})
		connection := must(net.Dial("tcp", startGateway(t, g)))
		must(io.WriteString(connection, "GET /v1/members/"+record.Key{}.String()+"/prune-log/1.log HTTP/1.0\r\n\r\n"))
		response, err := http.ReadResponse(bufio.NewReader(connection), nil)
		if err == nil {
			_, err = io.ReadAll(response.Body)
		}
		if (err == nil) != (finalErr == nil) {
			t.Errorf("the download of a stream that ends with %v returned %v", finalErr, err)
		}
		connection.Close()
	}
}

func TestDataDirectoryIsHiddenFromAnHTTP10Proxy(t *testing.T) {
	request := newRequest(http.MethodGet, "/v1/local/directory", nil)
	request.ProtoMinor = 0
	expectStatus(t, New(Config{Node: fakenode.New()}), request, http.StatusForbidden)
}

func TestRcloneFindsOneLinkBehindANormalizingProxy(t *testing.T) {
	node := fakenode.New()
	root, g := importFiles(t, node, map[string][]byte{"a:b/c:d/e f": nil}), New(Config{Node: node})
	page := expectStatus(t, g, newRequest(http.MethodGet, root+"/a:b/c:d/", nil, "User-Agent", "rclone/v1.60.1"), http.StatusOK).Body.String()
	for _, directory := range []string{"/./a:b/c:d/", "/a:b/./c:d/", "/a:b/c:d/"} {
		base, linkCount := must(url.Parse("/archive"+root+directory)), 0
		for _, match := range regexp.MustCompile(`href="([^"]*)"`).FindAllStringSubmatch(page, -1) {
			if must(base.Parse(match[1])).Path == base.Path+"e f" {
				linkCount++
			}
		}
		if linkCount != 1 {
			t.Errorf("%d links resolve below %s, expected 1:\n%s", linkCount, directory, page)
		}
	}
}

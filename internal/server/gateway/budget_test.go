package gateway

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ipfs/boxo/ipld/merkledag"
	"github.com/ipfs/boxo/ipld/unixfs"
	"github.com/ipfs/go-cid"
	ipld "github.com/ipfs/go-ipld-format"
	"golang.org/x/sys/unix"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/core/schema"
	"github.com/fenwick-commons/fenwick/internal/testing/fakenode"
)

func getUsedBytes(g *Gateway) int {
	g.readBudget.mutex.Lock()
	defer g.readBudget.mutex.Unlock()
	return g.readBudget.usedBytes
}

// storeDirectory stores one block with linkCount links to an empty file, and returns the URL path of its index.
func storeDirectory(node *fakenode.Node, namePrefix string, linkCount int) string {
	directory := merkledag.NodeWithData(unixfs.FolderPBData())
	link := &ipld.Link{Cid: merkledag.NewRawNode(nil).Cid()}
	for index := range linkCount {
		must(0, directory.AddRawLink(fmt.Sprintf("%s%06d", namePrefix, index), link))
	}
	node.Store(directory.RawData(), 7)
	return "/ipfs/" + directory.Cid().String() + "/"
}

// observedResponse calls observe at each write, and discards the bytes.
type observedResponse struct {
	*httptest.ResponseRecorder
	observe func()
}

func (r observedResponse) Write(data []byte) (int, error) {
	r.observe()
	return len(data), nil
}

func measureLiveBytes() int {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc)
}

func TestIndexHoldsNoMoreThanItsReservation(t *testing.T) {
	node := fakenode.New()
	path, g := storeDirectory(node, strings.Repeat("Протокол ", 6), 25_000), New(Config{Node: node})
	earlierBytes, heldBytes, reservedBytes := measureLiveBytes(), 0, 0
	g.ServeHTTP(observedResponse{httptest.NewRecorder(), sync.OnceFunc(func() {
		heldBytes, reservedBytes = measureLiveBytes()-earlierBytes, getUsedBytes(g)
	})}, newRequest("GET", path, nil))
	if heldBytes <= 0 || heldBytes > reservedBytes || getUsedBytes(g) != 0 {
		t.Errorf("the index held %d bytes with %d reserved, and left %d reserved, expected it within its reservation and none left", heldBytes, reservedBytes, getUsedBytes(g))
	}
}

func TestLinksAreAdmittedBeforeTheyAreDecoded(t *testing.T) {
	node := fakenode.New()
	g := New(Config{Node: node})
	key := node.Store(bytes.Repeat([]byte{0x12, 0}, record.MaxSize/2), 7)
	path := "/ipfs/" + cid.NewCidV1(cid.DagProtobuf, append([]byte{0x12, record.KeySize}, key[:]...)).String()
	if body := expectStatus(t, g, newRequest("GET", path, nil), 400).Body.String(); !strings.Contains(body, "in memory") {
		t.Errorf("a block of 2 million links got %s, expected the memory limit", body)
	}
	path = storeDirectory(node, "", 10_000)
	fillMediumShare(g.readBudget)
	must(0, must(g.readBudget.startDownload(nil)).ReserveDecoded(largeReadLimitBytes-mediumReadShareBytes-1<<20))
	node.Store(nil, 7)
	expectStatus(t, g, newRequest("GET", path+"000001", nil), 200)
	expectStatus(t, g, newRequest("GET", path, nil), 429)
}

func TestRevocationsAllocateInProportionToBody(t *testing.T) {
	g := New(Config{Node: fakenode.New()})
	for _, element := range []string{"0", "{}", `{"evictions":[` + strings.Repeat("{},", 5000) + `{}]}`} {
		body := []byte("[" + strings.Repeat(element+",", 1<<20/len(element)) + element + "]")
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		expectStatus(t, g, newRequest("POST", "/v1/revocations", body), 400)
		runtime.ReadMemStats(&after)
		if allocatedBytes := int(after.TotalAlloc - before.TotalAlloc); allocatedBytes > 8*len(body) {
			t.Errorf("a list of %.20s with %d bytes allocated %d, expected at most 8 times as many", element, len(body), allocatedBytes)
		}
	}
}

// failReads makes each of the next count reads of a key for which isAffected holds fail with err.
func failReads(node *fakenode.Node, count int64, err error, isAffected func(record.Key) bool) {
	var failedCount atomic.Int64
	node.BeforeRead = func(key record.Key) error {
		if isAffected(key) && failedCount.Add(1) <= count {
			return err
		}
		return nil
	}
}

func TestTreeHeadOutlastsTemporaryFailures(t *testing.T) {
	node := fakenode.New()
	path, g := importFiles(t, node, map[string][]byte{"large": generateBytes(1 << 20)})+"/large", New(Config{Node: node})
	fillMediumShare(g.readBudget)
	must(0, must(g.readBudget.startDownload(nil)).reserve(largeReadLimitBytes-mediumReadShareBytes-1<<20))
	expectStatus(t, g, newRequest("GET", path, nil), 429)
	for _, err := range []error{api.ErrBusy, api.ErrUnavailable} {
		failReads(node, 3, err, func(record.Key) bool { return true })
		expectHeader(t, expectStatus(t, g, newRequest("HEAD", path, nil), 200).Header(), "Content-Length", "1048576")
	}
	g.headRetryTimeout = -1
	failReads(node, 1, api.ErrUnavailable, func(record.Key) bool { return true })
	expectStatus(t, g, newRequest("HEAD", path, nil), 503)
}

func TestBusyLinkDoesNotCutDownloadShort(t *testing.T) {
	node, large := fakenode.New(), generateBytes(8<<20)
	path, lastKey := importFiles(t, node, map[string][]byte{"large": large})+"/large", record.ComputeKey(large[len(large)-256<<10:])
	g := New(Config{Node: node})
	failReads(node, 3, api.ErrBusy, func(key record.Key) bool { return key == lastKey })
	if body := expectStatus(t, g, newRequest("GET", path, nil), 200).Body.Bytes(); !bytes.Equal(body, large) {
		t.Errorf("the response has %d bytes, expected the file's %d", len(body), len(large))
	}
	failReads(node, 1, api.ErrBusy, func(record.Key) bool { return true })
	expectStatus(t, g, newRequest("GET", path, nil), 429)
}

func TestRefusedConditionIsAnUncachedError(t *testing.T) {
	node := fakenode.New()
	g := New(Config{Node: node})
	for _, path := range []string{recordPathPrefix + node.Store([]byte("text"), 7).String(), importFiles(t, node, map[string][]byte{"file": []byte("text")}) + "/file"} {
		for code, headers := range map[schema.Code][]string{schema.CodePreconditionFailed: {"If-Match", `"other"`}, schema.CodeRangeNotSatisfiable: {"Range", "bytes=9-"}} {
			response := expectStatus(t, g, newRequest("GET", path, nil, headers...), statusByCode[code])
			expectHeader(t, response.Header(), "Cache-Control", "no-store")
			expectHeader(t, response.Header(), "Repr-Digest", "")
			var document schema.Error
			if err := json.Unmarshal(response.Body.Bytes(), &document); err != nil || document.Code != code {
				t.Errorf("%s with %s has the body %q, expected the code %s", path, headers, response.Body, code)
			}
		}
	}
}

func TestStalledSmallDownloadIsClosed(t *testing.T) {
	for _, size := range []int{maxCoalescedBytes, 60 << 10} {
		node := fakenode.New()
		path, g := recordPathPrefix+node.Store(generateBytes(size), 7).String(), New(Config{Node: node})
		g.readBudget.stallTimeout = 10 * time.Millisecond
		g.readBudget.usedBytes = budgetBytes - minRequestBytes
		connection := must(net.Dial("tcp", startGateway(t, g)))
		defer connection.Close()
		go func() {
			_, _ = io.WriteString(connection, strings.Repeat("GET "+path+" HTTP/1.1\r\nHost: localhost\r\n\r\n", 2000))
		}()
		// The probes reserve nothing, so they refuse no request of the connection.
		for deadline, idleCount := time.Now().Add(time.Minute), 0; idleCount < 20; time.Sleep(5 * time.Millisecond) {
			g.readBudget.mutex.Lock()
			_ = g.readBudget.reserveLocked(budgetBytes, budgetBytes)
			if idleCount++; len(g.readBudget.downloads) > 0 || g.readBudget.usedBytes == budgetBytes {
				idleCount = 0
			}
			g.readBudget.mutex.Unlock()
			if time.Now().After(deadline) {
				t.Fatalf("a stalled download of %d bytes keeps its reservation, expected it to be closed", size)
			}
		}
		expectStatus(t, g, newRequest(http.MethodGet, path, nil), 200)
	}
}

func TestWritesFollowProgressOfClient(t *testing.T) {
	listener := coalescingListener{must(net.Listen("tcp", "127.0.0.1:0"))}
	defer listener.Close()
	defer must(net.Dial("tcp", listener.Addr().String())).Close()
	accepted := must(listener.Accept()).(*coalescingConn)
	defer accepted.Close()
	must(0, must(accepted.SyscallConn()).Control(func(descriptor uintptr) {
		if actual := must(unix.GetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT)); actual != writeChunkBytes {
			t.Errorf("TCP_NOTSENT_LOWAT is %d, expected %d", actual, writeChunkBytes)
		}
	}))
	const timeout = writeChunkBytes * time.Microsecond
	for _, testCase := range []struct{ lead, elapsed, expected time.Duration }{
		{0, 0, timeout}, {timeout, timeout, timeout}, {timeout, 2 * timeout, 0}, {0, 2 * timeout, 0}, {maxLeadChunkCount * timeout, 0, maxLeadChunkCount * timeout},
	} {
		if actual := computeLead(testCase.lead, writeChunkBytes, testCase.elapsed, timeout); actual != testCase.expected {
			t.Errorf("computeLead(%v, one chunk, %v) = %v, expected %v", testCase.lead, testCase.elapsed, actual, testCase.expected)
		}
	}
}

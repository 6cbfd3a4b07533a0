package gateway

import (
	"bytes"
	"context"
	"fmt"
	"net/http/httptest"
	"sync"
	"testing"
	"time"

	"github.com/ipfs/boxo/ipld/merkledag"
	"github.com/ipfs/boxo/ipld/unixfs"
	"github.com/ipfs/go-cid"
	ipld "github.com/ipfs/go-ipld-format"

	"github.com/fenwick-commons/fenwick/internal/testing/fakenode"
)

// storeFileNode stores a UnixFS file that consists of children, and returns it with its size.
func storeFileNode(node *fakenode.Node, children ...ipld.Link) ipld.Link {
	metadata, file := unixfs.NewFSNode(unixfs.TFile), new(merkledag.ProtoNode)
	for _, child := range children {
		metadata.AddBlockSize(child.Size)
		must(0, file.AddRawLink("", &child))
	}
	file.SetData(must(metadata.GetBytes()))
	node.Store(file.RawData(), 7)
	return ipld.Link{Cid: file.Cid(), Size: metadata.FileSize()}
}

func storeChunk(node *fakenode.Node, index, size int) ipld.Link {
	data := generateBytes(size)
	copy(data, fmt.Sprint(index))
	node.Store(data, 7)
	return ipld.Link{Cid: merkledag.NewRawNode(data).Cid(), Size: uint64(size)}
}

// storeGrowingTrees returns the targets of a file, a CAR file and an index that each need more memory after their first write.
func storeGrowingTrees(node *fakenode.Node) []string {
	var chunks []ipld.Link
	for index := range 40 {
		chunks = append(chunks, storeChunk(node, index, 16<<10<<(index/34*7)))
	}
	file, directory := storeFileNode(node, chunks...), merkledag.NodeWithData(unixfs.FolderPBData())
	for index := range 2 * listingBatchCount {
		must(0, directory.AddRawLink(fmt.Sprintf("a%04d", index), &chunks[0]))
	}
	subdirectory := storeDirectory(node, "", 5000)
	must(0, directory.AddRawLink("z", &ipld.Link{Cid: cid.MustParse(subdirectory[:len(subdirectory)-1])}))
	node.Store(directory.RawData(), 7)
	return []string{"/ipfs/" + file.Cid.String(), "/ipfs/" + file.Cid.String() + "?format=car", "/ipfs/" + directory.Cid().String() + "/"}
}

// interruptedResponse calls interrupt before each write.
type interruptedResponse struct {
	*httptest.ResponseRecorder
	interrupt func()
}

func (r interruptedResponse) Write(data []byte) (int, error) {
	r.interrupt()
	return r.ResponseRecorder.Write(data)
}

// fillBudget takes what admitted downloads could still reserve, and returns that amount.
func fillBudget(b *readBudget) int {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	freeBytes := decodedLimitBytes - b.usedBytes
	b.usedBytes += freeBytes
	return freeBytes
}

func waitUntil(t *testing.T, description string, isDone func() bool) {
	t.Helper()
	for deadline := time.Now().Add(30 * time.Second); !isDone(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timeout, expected that %s", description)
		}
	}
}

// downloadBody returns nil for an aborted response.
func downloadBody(ctx context.Context, g *Gateway, target string, interrupt func()) (body []byte) {
	defer func() { _ = recover() }()
	response := interruptedResponse{httptest.NewRecorder(), sync.OnceFunc(interrupt)}
	g.ServeHTTP(response, newRequest("GET", target, nil).WithContext(ctx))
	return response.Body.Bytes()
}

func TestResponseHoldsNoMemoryWhileItWaits(t *testing.T) {
	node := fakenode.New()
	for _, target := range storeGrowingTrees(node) {
		g, filled, body := New(Config{Node: node}), make(chan int, 1), make(chan []byte, 1)
		budget, expected := g.readBudget, expectStatus(t, g, newRequest("GET", target, nil), 200).Body.Bytes()
		waitUntil(t, "the first download has released its share", func() bool { return getUsedBytes(g) == 0 })
		go func() { body <- downloadBody(t.Context(), g, target, func() { filled <- fillBudget(budget) }) }()
		filledBytes := <-filled
		waitUntil(t, target+" waits for memory and holds none", func() bool {
			budget.mutex.Lock()
			defer budget.mutex.Unlock()
			if budget.waitingBytes == 0 || budget.usedBytes != filledBytes {
				return false
			}
			budget.usedBytes = 0
			return true
		})
		if actual := <-body; !bytes.Equal(actual, expected) {
			t.Errorf("%s has %d bytes after a wait for memory, which differ from the expected %d", target, len(actual), len(expected))
		}
		waitUntil(t, "the budget is free", func() bool { return getUsedBytes(g) == 0 })
	}
}

func TestDownloadsThatFillTheBudgetAllFinish(t *testing.T) {
	const downloadCount = 12
	node := fakenode.New()
	for _, target := range storeGrowingTrees(node) {
		g := New(Config{Node: node})
		expected := expectStatus(t, g, newRequest("GET", target, nil), 200).Body.Bytes()
		var started, finished sync.WaitGroup
		started.Add(downloadCount)
		fillOnce := sync.OnceFunc(func() { fillBudget(g.readBudget) })
		for range downloadCount {
			finished.Go(func() {
				actual := downloadBody(t.Context(), g, target, func() { started.Done(); started.Wait(); fillOnce() })
				if !bytes.Equal(actual, expected) {
					t.Errorf("%s has %d bytes, which differ from the expected %d", target, len(actual), len(expected))
				}
			})
		}
		finished.Wait()
	}
}

func TestNewTreeRequestsYieldToWaitingResponses(t *testing.T) {
	node := fakenode.New()
	g, targets := New(Config{Node: node}), storeGrowingTrees(node)
	g.readBudget.addWaitingBytes(largeReadLimitBytes)
	for _, target := range targets {
		expectStatus(t, g, newRequest("GET", target, nil), 429)
	}
	expectStatus(t, g, newRequest("GET", recordPathPrefix+node.Store(generateBytes(1<<20), 7).String(), nil), 200)
}

func TestResponseContinuesOnceItsRefusedShareIsFree(t *testing.T) {
	const refusedBytes, heldBytes = 120 << 20, 48 << 20
	budget := newReadBudget()
	started, err := budget.startDownload(httptest.NewRecorder())
	if err != nil {
		t.Fatal(err)
	}
	started.finish()
	budget.usedBytes = heldBytes
	if err := (&treeResponse{download: started, request: newRequest("GET", "/", nil)}).waitForMemory(refusedBytes); err != nil {
		t.Errorf("waitForMemory(%d) beside %d bytes of other downloads = %v, expected success", refusedBytes, heldBytes, err)
	}
}

package gateway

import (
	"bytes"
	"context"
	"fmt"
	"net/http/httptest"
	"sync"
	"testing"
	"testing/synctest"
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
	freeBytes := mediumReadLimitBytes - b.usedBytes
	b.usedBytes += freeBytes
	return freeBytes
}

// fillMediumShare starts downloads that hold the whole share of medium reads.
func fillMediumShare(b *readBudget) {
	for range mediumReadShareBytes / maxMediumReadBytes {
		must(b.addDownload(nil, priorityAdmitted, maxMediumReadBytes, budgetBytes))
	}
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
	fillMediumShare(g.readBudget)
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

// startWaitingResponse lets a started response wait for refusedBytes, and returns the channel of its result.
func startWaitingResponse(ctx context.Context, budget *readBudget, refusedBytes int) <-chan error {
	started, result := must(budget.startDownload(httptest.NewRecorder())), make(chan error, 1)
	started.finish()
	go func() {
		result <- (&treeResponse{download: started, request: newRequest("GET", "/", nil).WithContext(ctx), hasStarted: true}).waitForMemory(refusedBytes)
	}()
	synctest.Wait()
	return result
}

func TestWaitingResponseRefusesNewTreeRequestsForABoundedTime(t *testing.T) {
	const shareBytes = 115 << 20
	node := fakenode.New()
	target := "/ipfs/" + storeChunk(node, 0, 2<<20).Cid.String()
	synctest.Test(t, func(t *testing.T) {
		g := New(Config{Node: node})
		fillMediumShare(g.readBudget)
		holder := must(g.readBudget.addDownload(httptest.NewRecorder(), priorityAdmitted, shareBytes, budgetBytes))
		result := startWaitingResponse(t.Context(), g.readBudget, shareBytes)
		time.Sleep(119 * time.Second)
		expectStatus(t, g, newRequest("GET", target, nil), 429)
		time.Sleep(2 * time.Second)
		expectStatus(t, g, newRequest("GET", target, nil), 200)
		holder.finish()
		if err := <-result; err != nil || g.readBudget.waitingBytes != 0 {
			t.Errorf("the wait returned %v and left %d bytes waited for, expected success and none", err, g.readBudget.waitingBytes)
		}
	})
}

func TestNewRecordReadsYieldToAWaitingResponse(t *testing.T) {
	const readerCount, recordBytes = 32, 4 << 20
	synctest.Test(t, func(t *testing.T) {
		budget := newReadBudget()
		ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
		var readers sync.WaitGroup
		for range readerCount {
			readers.Go(func() {
				for ctx.Err() == nil {
					read := must(budget.startDownload(httptest.NewRecorder()))
					_ = read.reserve(recordBytes) // A refused reader retries.
					time.Sleep(8 * time.Second)
					read.finish()
				}
			})
			time.Sleep(250 * time.Millisecond)
		}
		if err := <-startWaitingResponse(ctx, budget, 115<<20); err != nil {
			t.Errorf("the wait beside %d readers of records returned %v, expected success", readerCount, err)
		}
		cancel()
		readers.Wait()
	})
}

func TestRecordReadsKeepAShareBesideWaitingResponses(t *testing.T) {
	budget, admittedCount := newReadBudget(), 0
	must(budget.addDownload(httptest.NewRecorder(), priorityAdmitted, 115<<20, budgetBytes))
	fillMediumShare(budget)
	budget.addWaitingBytes(10 * largeReadLimitBytes)
	for must(budget.startDownload(httptest.NewRecorder())).reserve(4<<20) == nil {
		admittedCount++
	}
	if admittedCount != 8 {
		t.Errorf("%d reads of 4 MiB were admitted, expected 8", admittedCount)
	}
}

func TestSmallReadsSucceedWhileStartedResponsesFillTheBudget(t *testing.T) {
	const chunkBytes = 256 << 10
	node := fakenode.New()
	g := New(Config{Node: node})
	must(g.readBudget.addDownload(httptest.NewRecorder(), priorityAdmitted, decodedLimitBytes, budgetBytes))
	otherClasses := must(g.readBudget.addDownload(nil, priorityAdmitted, budgetBytes-smallReadShareBytes-decodedLimitBytes, budgetBytes))
	g.readBudget.addWaitingBytes(largeReadLimitBytes)
	for size, expected := range map[int]int{chunkBytes: 200, chunkBytes + 1: 429} {
		expectStatus(t, g, newRequest("GET", "/ipfs/"+storeChunk(node, 0, size).Cid.String(), nil), expected)
		expectStatus(t, g, newRequest("GET", recordPathPrefix+node.Store(generateBytes(size), 7).String(), nil), expected)
	}
	otherClasses.finish()
	waitUntil(t, "the reads have released their shares", func() bool { return getUsedBytes(g) == decodedLimitBytes })
	admittedCount := 0
	for must(g.readBudget.startDownload(httptest.NewRecorder())).reserve(chunkBytes) == nil {
		admittedCount++
	}
	if admittedCount != 64 {
		t.Errorf("%d reads of %d bytes were admitted, expected 64", admittedCount, chunkBytes)
	}
}

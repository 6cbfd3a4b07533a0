package gateway

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ipfs/boxo/ipld/merkledag"
	"github.com/ipfs/boxo/ipld/unixfs"
	ipld "github.com/ipfs/go-ipld-format"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/testing/fakenode"
)

// cachedNode serves records without hashing or copying them, and calls afterAdmit, unless nil, before it returns each.
type cachedNode struct {
	api.Node
	dataByKey  sync.Map
	afterAdmit func(size int)
}

func (n *cachedNode) ReadRecord(key record.Key, admit api.AdmitFunc) ([]byte, error) {
	stored, isCached := n.dataByKey.Load(key)
	if !isCached {
		stored = must(n.Node.ReadRecord(key, func(int) error { return nil }))
		n.dataByKey.Store(key, stored)
	}
	data := stored.([]byte)
	err := admit(len(data))
	if err == nil && n.afterAdmit != nil {
		n.afterAdmit(len(data))
	}
	return data, err
}

// steadyResponse accepts 128 KiB/s, and measures the longest pause between two writes.
type steadyResponse struct {
	*httptest.ResponseRecorder
	byteCount   atomic.Int64
	lastWriteAt time.Time
	maxPause    time.Duration
}

func (r *steadyResponse) Write(data []byte) (int, error) {
	if r.byteCount.Load() > 0 {
		r.maxPause = max(r.maxPause, time.Since(r.lastWriteAt))
	}
	time.Sleep(time.Duration(len(data)) * time.Second / (128 << 10))
	r.byteCount.Add(int64(len(data)))
	r.lastWriteAt = time.Now()
	return len(data), nil
}

func getYieldedBytes(g *Gateway) int {
	g.readBudget.mutex.Lock()
	defer g.readBudget.mutex.Unlock()
	return g.readBudget.yieldedBytes
}

func TestSteadyDownloadsReduceTheirReadAheadAndFinish(t *testing.T) {
	const downloadCount = 32
	node, chunks := fakenode.New(), []ipld.Link(nil)
	for index := range 40 {
		chunks = append(chunks, storeChunk(node, index, 128<<10<<(min(index/16, 1)*3)))
	}
	file, cache := storeFileNode(node, chunks...), &cachedNode{Node: node}
	for _, query := range []string{"", "?format=car"} {
		synctest.Test(t, func(t *testing.T) {
			g := New(Config{Node: cache})
			var finished sync.WaitGroup
			for range downloadCount {
				finished.Go(func() {
					response := &steadyResponse{ResponseRecorder: httptest.NewRecorder()}
					defer func() {
						if aborted := recover(); aborted != nil || response.byteCount.Load() < int64(file.Size) || response.maxPause > 30*time.Second {
							t.Errorf("query %q: status %d, %d of %d bytes, a pause of %v, and the panic %v, expected all bytes without a long pause",
								query, response.Code, response.byteCount.Load(), file.Size, response.maxPause, aborted)
						}
					}()
					g.ServeHTTP(response, newRequest("GET", "/ipfs/"+file.Cid.String()+query, nil))
				})
			}
			finished.Wait()
			if synctest.Wait(); getUsedBytes(g) != 0 || getYieldedBytes(g) != 0 {
				t.Errorf("%d bytes are used and %d yielded, expected none", getUsedBytes(g), getYieldedBytes(g))
			}
		})
	}
}

func TestStartedResponseWaitsForMemoryAsLongAsItsClient(t *testing.T) {
	node := fakenode.New()
	for _, target := range storeGrowingTrees(node) {
		synctest.Test(t, func(t *testing.T) {
			g := New(Config{Node: node})
			expected := expectStatus(t, g, newRequest("GET", target, nil), 200).Body.Bytes()
			actual := downloadBody(t.Context(), g, target, func() {
				filledBytes := fillBudget(g.readBudget)
				time.AfterFunc(10*time.Minute, func() {
					g.readBudget.mutex.Lock()
					defer g.readBudget.mutex.Unlock()
					g.readBudget.usedBytes -= filledBytes
				})
			})
			if !bytes.Equal(actual, expected) {
				t.Errorf("%s has %d bytes after a long wait, which differ from the expected %d", target, len(actual), len(expected))
			}
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			if downloadBody(ctx, g, target, func() { fillBudget(g.readBudget) }); ctx.Err() == nil || g.readBudget.waitingBytes != 0 {
				t.Errorf("%s ended with %v and left %d bytes waited for, expected its client's timeout and none", target, ctx.Err(), g.readBudget.waitingBytes)
			}
		})
	}
}

func TestReducedReadAheadIsWithinItsReservationAndRecovers(t *testing.T) {
	const chunkBytes, chunkCount = 512 << 10, 60
	node, chunks := fakenode.New(), []ipld.Link(nil)
	for index := range chunkCount {
		chunks = append(chunks, storeChunk(node, index, chunkBytes))
	}
	path := "/ipfs/" + storeFileNode(node, chunks...).Cid.String()
	for _, target := range []string{path, path + "?format=car"} {
		synctest.Test(t, func(t *testing.T) {
			var readBytes atomic.Int64
			g := New(Config{Node: &cachedNode{Node: node, afterAdmit: func(size int) { readBytes.Add(int64(size)) }}})
			response := &steadyResponse{ResponseRecorder: httptest.NewRecorder()}
			go g.ServeHTTP(response, newRequest("GET", target, nil))
			expectReservation := func(waitingBytes, expectedCount int) {
				g.readBudget.addWaitingBytes(waitingBytes)
				for range 50 {
					time.Sleep(time.Second)
					if synctest.Wait(); int(readBytes.Load()-response.byteCount.Load()) > getUsedBytes(g) {
						t.Errorf("%s has read %d bytes and sent %d, but reserved only %d", target, readBytes.Load(), response.byteCount.Load(), getUsedBytes(g))
					}
				}
				if blockCount := getUsedBytes(g) / chunkBytes; blockCount != expectedCount {
					t.Errorf("%s has reserved %d blocks, expected %d", target, blockCount, expectedCount)
				}
			}
			expectReservation(0, maxStreamBlockCount)
			expectReservation(1, minStreamBlockCount)
			if actual, expected := getYieldedBytes(g), (maxStreamBlockCount-minStreamBlockCount)*chunkBytes; actual != expected {
				t.Errorf("%s keeps %d bytes from new requests, expected the %d of its read-ahead", target, actual, expected)
			}
			expectReservation(-1, maxStreamBlockCount)
			time.Sleep(time.Hour)
		})
	}
}

// storeShard stores a shard that links to children, with an unknown field of padding.
func storeShard(node *fakenode.Node, padding []byte, children ...ipld.Link) ipld.Link {
	shard := merkledag.NodeWithData(append(must(unixfs.HAMTShardData([]byte{0xff}, 256, 0x22)), protowire.AppendBytes([]byte{15<<3 | 2}, padding)...))
	for index, child := range children {
		must(0, shard.AddRawLink(fmt.Sprintf("%02X", index), &child))
	}
	node.Store(shard.RawData(), 7)
	return ipld.Link{Cid: shard.Cid()}
}

func TestIndexReservesAllItsConcurrentShards(t *testing.T) {
	const shardBytes, parentCount = 64 << 10, 16
	node, parents := fakenode.New(), []ipld.Link(nil)
	for parentIndex := range parentCount {
		var leaves []ipld.Link
		for index := range 10 {
			leaves = append(leaves, storeShard(node, append(make([]byte, shardBytes), byte(parentIndex), byte(index))))
		}
		parents = append(parents, storeShard(node, nil, leaves...))
	}
	target := "/ipfs/" + storeShard(node, nil, parents...).Cid.String() + "/"
	synctest.Test(t, func(t *testing.T) {
		var transferredBytes atomic.Int64
		g := New(Config{Node: &cachedNode{Node: node, afterAdmit: func(size int) {
			if size > shardBytes {
				transferredBytes.Add(int64(size))
				time.Sleep(time.Second)
			}
		}}})
		decodedBytes := 0
		go g.ServeHTTP(observedResponse{httptest.NewRecorder(), func() { decodedBytes = getUsedBytes(g) }}, newRequest(http.MethodGet, target, nil))
		synctest.Wait()
		expected := int(transferredBytes.Load())
		if reservedBytes := getUsedBytes(g); expected < parentCount*shardBytes || reservedBytes < expected {
			t.Errorf("%d bytes are reserved for transfers of %d", reservedBytes, expected)
		}
		time.Sleep(time.Minute)
		if synctest.Wait(); decodedBytes < 3*expected {
			t.Errorf("%d bytes are reserved for %d bytes of shards and their 2 decoded copies", decodedBytes, expected)
		}
	})
}

package gateway

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ipfs/go-cid"
	car "github.com/ipld/go-car/v2"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/storage/tree"
	"github.com/fenwick-commons/fenwick/internal/testing/fakenode"
)

// listCARBlocks returns the root and then the blocks.
func listCARBlocks(content io.Reader) []cid.Cid {
	reader := must(car.NewBlockReader(content))
	for ids := reader.Roots; ; {
		block, err := reader.Next()
		if errors.Is(err, io.EOF) {
			return ids
		}
		ids = append(ids, must(block, err).Cid())
	}
}

// startKubo returns the URL of the gateway of an offline Kubo that has imported content, or "" if ipfs is not on PATH.
func startKubo(t *testing.T, content []byte) string {
	if _, err := exec.LookPath("ipfs"); err != nil {
		return ""
	}
	repository := t.TempDir()
	newCommand := func(arguments ...string) *exec.Cmd {
		command := exec.CommandContext(t.Context(), "ipfs", append([]string{"--offline"}, arguments...)...)
		command.Env = append(os.Environ(), "IPFS_PATH="+repository, "IPFS_TELEMETRY=off")
		return command
	}
	must(newCommand("init", "--profile=test").Output())
	importer := newCommand("dag", "import") // It pins the root, and so fails unless the tree is complete.
	importer.Stdin = bytes.NewReader(content)
	must(importer.Output())
	daemon := newCommand("daemon")
	must(0, daemon.Start())
	t.Cleanup(func() { _ = daemon.Wait() })
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); time.Sleep(20 * time.Millisecond) {
		if url, _ := os.ReadFile(filepath.Join(repository, "gateway")); len(url) > 0 {
			return string(url)
		}
	}
	t.Fatal("Kubo has not started its gateway")
	return ""
}

// If ipfs is on PATH, the test also requires the same blocks, in the same order, from Kubo's gateway.
func TestCARHasTheBlocksOfTheTrustlessGatewaySpecification(t *testing.T) {
	const chunk = tree.ChunkBytes
	files := map[string][]byte{"sub/large": generateBytes(4*chunk + 10), "sub/zeros": make([]byte, 3*chunk), "small": []byte("a"), "twin": []byte("a")}
	for index := range 1100 {
		files[fmt.Sprintf("sharded/%0220d", index)] = []byte("b")
	}
	node := fakenode.New()
	root, g := importFiles(t, node, files), New(Config{Node: node})
	kuboURL := startKubo(t, expectStatus(t, g, newRequest("GET", root+"?format=car", nil), 200).Body.Bytes())
	shardCount := len(listCARBlocks(expectStatus(t, g, newRequest("GET", root+"/sharded?format=car&dag-scope=entity", nil), 200).Body)) - 2
	for target, expectedCount := range map[string]int{
		"?":                                      shardCount + 13,
		"?car-dups=y":                            shardCount + 13 + 1099 + 2 + 1,
		"?dag-scope=block":                       1,
		"?dag-scope=entity":                      1,
		"/small?":                                2,
		"/link?dag-scope=entity":                 2,
		"/sub?":                                  10,
		"/sub/large?dag-scope=block":             3,
		"/sub/large?dag-scope=entity":            8,
		"/sub/zeros?dag-scope=entity":            4,
		"/sub/zeros?dag-scope=entity&car-dups=y": 6,
		"/sharded?dag-scope=block":               2,
		"/sharded?dag-scope=entity":              shardCount + 1,
		"/sharded?":                              shardCount + 2,
		fmt.Sprintf("/sharded/%0220d?", 7):       4,

		"/sub/large?dag-scope=entity&entity-bytes=0:0":                                  4,
		"/sub/large?dag-scope=entity&entity-bytes=0:*":                                  8,
		"/sub/large?dag-scope=entity&entity-bytes=-5:*":                                 4,
		"/sub/large?dag-scope=entity&entity-bytes=-99999999:*":                          8,
		"/sub/large?dag-scope=entity&entity-bytes=5:99999999":                           8,
		"/sub/large?dag-scope=entity&entity-bytes=-100:-50":                             4,
		fmt.Sprintf("/sub/large?dag-scope=entity&entity-bytes=%d:%d", chunk-1, chunk):   5,
		fmt.Sprintf("/sub/large?dag-scope=entity&entity-bytes=%d:%d", chunk, 2*chunk-1): 4,
		fmt.Sprintf("/sub/large?dag-scope=entity&entity-bytes=%d:-100", chunk):          6,
		"/sub?dag-scope=entity&entity-bytes=0:*":                                        2,
	} {
		target = root + target + "&format=car"
		response := expectStatus(t, g, newRequest("GET", target, nil), 200)
		expectStatus(t, g, newRequest("GET", target, nil, "If-None-Match", response.Header().Get("Etag")), 304)
		actual := listCARBlocks(response.Body)
		if len(actual)-1 != expectedCount {
			t.Errorf("%.150s has %d blocks, expected %d", target, len(actual)-1, expectedCount)
		}
		if kuboURL != "" {
			reference := must(http.DefaultClient.Do(must(http.NewRequestWithContext(t.Context(), http.MethodGet, kuboURL+target, nil))))
			if expected := listCARBlocks(reference.Body); !slices.Equal(actual, expected) {
				t.Errorf("%.150s has %d CIDs, which differ from Kubo's %d", target, len(actual), len(expected))
			}
			reference.Body.Close()
			expectHeader(t, response.Header(), "Content-Type", reference.Header.Get("Content-Type"))
		}
	}
	for target, expectedStatus := range map[string]int{
		"/absent?": 404, "?dag-scope=other": 400, "?entity-bytes=5": 400, "?entity-bytes=5:4": 400, "?car-version=2": 400, "?car-order=bfs": 400,
	} {
		expectStatus(t, g, newRequest("GET", root+target+"&format=car", nil), expectedStatus)
	}
	if blocks := listCARBlocks(expectStatus(t, g, newRequest("GET", "/ipfs/bafkqaaa?format=car", nil), 200).Body); len(blocks) != 1 {
		t.Errorf("the probe's CAR file has the CIDs %v, expected only its root", blocks)
	}
}

func TestCARWithAnUnreadableBlockIsCutShort(t *testing.T) {
	node, content := fakenode.New(), generateBytes(2*tree.ChunkBytes)
	root := importFiles(t, node, map[string][]byte{"large": content})
	node.BeforeRead = func(key record.Key) error {
		if key == record.ComputeKey(content[tree.ChunkBytes:]) {
			return api.ErrUnavailable
		}
		return nil
	}
	address := startGateway(t, New(Config{Node: node}))
	for _, version := range []string{"1.0", "1.1"} {
		response := exchangeRaw(t, address, "GET "+root+"?format=car HTTP/"+version+"\r\nHost: localhost\r\n\r\n", false)
		if _, err := io.ReadAll(response.Body); err == nil {
			t.Errorf("HTTP/%s: the body ended without an error", version)
		}
		response.Body.Close()
	}
}

func FuzzParseEntityBytes(f *testing.F) {
	f.Add("-5:*")
	f.Fuzz(func(t *testing.T, text string) {
		if _, err := parseEntityBytes(text); err == nil && strings.Count(text, ":") != 1 {
			t.Errorf("%q is accepted", text)
		}
	})
}

package archive

import (
	"fmt"
	"strings"
	"testing"

	"github.com/fenwick-commons/fenwick/internal/storage/tree"
)

func TestPartOfAFileDoesNotMatchAReceipt(t *testing.T) {
	const linksPerBlock = 174
	f := newFixture(t)
	chunk, sharedChunk := strings.Repeat("a", tree.ChunkBytes), strings.Repeat("b", tree.ChunkBytes)
	writeFile("root/directory/large", strings.Repeat(chunk, linksPerBlock)+sharedChunk+"tail")
	writeFile("root/shared", sharedChunk)
	for index := range 1000 { // The long names make it a sharded directory.
		writeFile(fmt.Sprintf("root/sharded/%0250d", index), fmt.Sprint(index/999))
	}
	writeFile("parts/first-chunk", chunk)
	writeFile("parts/first-subtree", strings.Repeat(chunk, linksPerBlock))
	writeFile("parts/last-chunk", "tail")
	root := f.importPath(t, "root", ImportOptions{ManifestPath: "blocks"})
	for path, source := range map[string]string{"of-directory": root, "of-file": root + "/directory/large", "of-blocks": "blocks"} {
		must(0, CreateReceipt(t.Context(), f.gateway, f.resetConsole(), source, ReceiptOptions{Path: path}))
	}
	for _, part := range []string{"parts/first-chunk", "parts/first-subtree", "parts/last-chunk"} {
		f.expectVerification(t, "of-directory", false, "only a part", part)
	}
	f.expectVerification(t, "of-file", false, "only a part", "parts/first-chunk")
	f.expectVerification(t, "of-file", false, "only a part", "root/shared")
	f.expectVerification(t, "of-blocks", false, "list of blocks", "parts/first-chunk")
	f.expectVerification(t, "of-directory", true, "which is in the tree", "root/shared", "root/directory", "root/sharded", fmt.Sprintf("root/sharded/%0250d", 999))
}

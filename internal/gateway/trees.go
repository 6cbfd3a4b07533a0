package gateway

import (
	"context"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"time"

	"github.com/ipfs/go-cid"

	"github.com/fenwick-commons/fenwick/internal/gateway/schema"
	"github.com/fenwick-commons/fenwick/internal/record"
	"github.com/fenwick-commons/fenwick/internal/tree"
)

const (
	rawBlockType = "application/vnd.ipld.raw"
	// readAheadCount is the number of blocks that boxo reads ahead in a file.
	readAheadCount = 10
	// treeRequestBytes is the least that a directory or a large file takes from the read budget.
	treeRequestBytes = 4 << 20
)

// newBlockFetcher returns a tree.Fetch that reserves memory for the blocks that it reads, up to heldCount of the largest size.
func (g *Gateway) newBlockFetcher(w *download, heldCount int) tree.Fetch {
	var fetchedBytes atomic.Int64
	return func(_ context.Context, key record.Key) ([]byte, error) {
		return g.node.ReadRecord(key, func(size int) error { return w.reserve(min(int(fetchedBytes.Add(int64(size))), heldCount*size)) })
	}
}

// serveTree serves /ipfs/{cid}/{path}: a block, a file or a directory listing.
func (g *Gateway) serveTree(response http.ResponseWriter, r *http.Request) error {
	w, err := g.readBudget.startDownload(response)
	if err != nil {
		return err
	}
	defer w.finish()
	root, names, err := tree.ParsePath(r.URL.Path)
	if err != nil {
		return err
	}
	w.Header().Set("Vary", "Accept")
	format := r.URL.Query().Get("format")
	if format != "" && format != "raw" {
		return newError(schema.CodeBadRequest, "format is %q, and only \"raw\" is supported", format)
	}
	isRaw := format == "raw" || strings.Contains(r.Header.Get("Accept"), rawBlockType)
	if isRaw && len(names) == 0 {
		return g.serveBlock(w, r, root)
	}

	entry, err := tree.Resolve(r.Context(), g.newBlockFetcher(w, readAheadCount), root, names...)
	switch {
	case err != nil:
		return err
	case isRaw:
		return g.serveBlock(w, r, entry.CID)
	case entry.Kind == tree.KindDirectory:
		return g.serveDirectory(w, r, entry, len(names) > 0)
	case strings.HasSuffix(r.URL.Path, "/"):
		return newError(schema.CodeNotFound, "%q is not a directory", r.URL.Path)
	case entry.Kind == tree.KindSymlink:
		serveEntryContent(w, r, entry, []string{"inode/symlink"}, strings.NewReader(entry.Target))
		return nil
	}
	if entry.CID.Type() != cid.Raw { // A refusal of a later block would cut the response short.
		if err := w.reserve(treeRequestBytes); err != nil {
			return err
		}
	}
	file, err := entry.Open(r.Context())
	if err != nil {
		return err
	}
	defer file.Close()
	mediaType, err := selectMediaType(r.URL.Path, file)
	if err != nil {
		return err
	}
	if mediaType == pdfType { // A browser's viewer would run the document's scripts.
		w.Header().Set("Content-Disposition", "attachment")
	}
	if entry.CID.Type() == cid.Raw {
		if key, err := tree.ExtractKey(entry.CID); err == nil {
			w.Header().Set("Repr-Digest", formatDigest(key))
		}
	}
	// For several ranges, ServeContent would read file in a goroutine that can outlive this call. RFC 9110 permits a 200.
	if strings.Contains(r.Header.Get("Range"), ",") {
		r.Header.Del("Range")
	}
	// If a block cannot be read, the connection closes before Content-Length bytes.
	serveEntryContent(w, r, entry, []string{mediaType}, file)
	return nil
}

func (g *Gateway) serveBlock(w *download, r *http.Request, id cid.Cid) error {
	key, err := tree.ExtractKey(id)
	if err != nil {
		return err
	}
	return g.serveRecord(w, r, key, []string{rawBlockType})
}

func serveEntryContent(w *download, r *http.Request, entry tree.Entry, contentType []string, content io.ReadSeeker) {
	setContentHeaders(w.Header(), contentType)
	w.Header().Set("Etag", `"`+entry.CID.String()+`"`)
	http.ServeContent(w, r, "", time.Time{}, content)
}

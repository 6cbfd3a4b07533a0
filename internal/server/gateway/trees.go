package gateway

import (
	"io"
	"net/http"
	"strings"

	"github.com/ipfs/go-cid"

	"github.com/fenwick-commons/fenwick/internal/core/schema"
	"github.com/fenwick-commons/fenwick/internal/storage/tree"
)

const (
	// readAheadCount is the number of blocks that boxo reads ahead in a file.
	readAheadCount = 10
	// treeRequestBytes is the least that a directory or a large file takes from the read budget, besides its decoded links. A file holds up to 15 chunks.
	treeRequestBytes = 15 * tree.ChunkBytes
)

// serveTree serves /ipfs/{cid}/{path}: a block, a file, a directory listing or a CAR file.
func (g *Gateway) serveTree(response http.ResponseWriter, r *http.Request) error {
	w := treeResponse{retries: g.newRetryPolicy(r)}
	err := w.retries.runStep(func() (err error) {
		w.download, err = g.readBudget.startDownload(response)
		return err
	})
	if err != nil {
		return err
	}
	defer w.finish()
	root, names, err := tree.ParsePath(r.URL.Path)
	if err != nil {
		return err
	}
	if err := g.node.checkPath(root, names); err != nil {
		return err
	}
	w.Header().Set("Vary", "Accept")
	format, err := selectFormat(r)
	if err != nil {
		return err
	}
	if format.mediaType == carType {
		return g.serveCAR(w, r, root, names, format.parameters)
	}
	isRaw := format.mediaType == rawBlockType
	if isRaw && len(names) == 0 {
		return g.serveBlock(w.download, r, root)
	}

	entry, err := g.newBlockSource(w, readAheadCount).Resolve(r.Context(), root, names...)
	switch {
	case err != nil:
		return err
	case isRaw:
		return g.serveBlock(w.download, r, entry.CID)
	case entry.Kind == tree.KindDirectory:
		return g.serveDirectory(w, r, entry, len(names) > 0)
	case strings.HasSuffix(r.URL.Path, "/"):
		return newError(schema.CodeNotFound, "%q is not a directory", r.URL.Path)
	case entry.Kind == tree.KindSymlink:
		return serveEntryContent(w, r, entry, []string{"inode/symlink"}, strings.NewReader(entry.Target))
	}
	if entry.CID.Type() != cid.Raw && r.Method != http.MethodHead { // The read-ahead is admitted while a refusal can still be a 429.
		if err := w.reserve(treeRequestBytes); err != nil {
			return err
		}
	}
	file, err := entry.Open(r.Context())
	if err != nil {
		return err
	}
	defer file.Close()
	w.retries.isCommitted.Store(true)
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
	// If a block after the first cannot be read, the connection closes before Content-Length bytes.
	return serveEntryContent(w, r, entry, []string{mediaType}, file)
}

func (g *Gateway) serveBlock(w *download, r *http.Request, id cid.Cid) error {
	key, err := tree.ExtractKey(id)
	if err != nil {
		return err
	}
	w.Header().Set("Content-Disposition", `attachment; filename="`+id.String()+`.bin"`)
	err = g.serveRecord(w, r, key, []string{rawBlockType})
	if err != nil {
		w.Header().Del("Content-Disposition")
	}
	return err
}

func serveEntryContent(w http.ResponseWriter, r *http.Request, entry tree.Entry, contentType []string, content io.ReadSeeker) error {
	setContentHeaders(w.Header(), contentType)
	w.Header().Set("Etag", `"`+entry.CID.String()+`"`)
	return serveContent(w, r, content)
}

package gateway

import (
	"bytes"
	"io"
	"net/http"
	"strings"

	"github.com/ipfs/go-cid"

	"github.com/fenwick-commons/fenwick/internal/core/schema"
	"github.com/fenwick-commons/fenwick/internal/storage/tree"
)

// treeRequestBytes is what a directory or a large file must get from the read budget to start, besides its decoded links. A file holds up to 15 chunks.
const treeRequestBytes = 15 * tree.ChunkBytes

// serveTree serves /ipfs/{cid}/{path}: a block, a file, a directory listing or a CAR file.
func (g *Gateway) serveTree(w http.ResponseWriter, r *http.Request) error {
	if r.Method != http.MethodHead {
		return g.serveTreeOnce(w, r)
	}
	// rclone silently omits a file whose HEAD fails.
	isTemporary := func(code schema.Code) bool { return isBusy(code) || code == schema.CodeUnavailable }
	return retryUntil(r.Context(), g.headRetryTimeout, isTemporary, func() error { return g.serveTreeOnce(w, r) })
}

func (g *Gateway) serveTreeOnce(response http.ResponseWriter, r *http.Request) (err error) {
	w := &treeResponse{node: g.node, request: r}
	if w.download, err = g.readBudget.addDownload(response, priorityLookup, minRequestBytes, budgetBytes); err != nil {
		return err
	}
	defer w.releaseMemory()
	if w.root, w.names, err = tree.ParsePath(r.URL.Path); err != nil {
		return err
	}
	if err := g.node.checkPath(w.root, strings.Join(w.names, "/")); err != nil {
		return err
	}
	w.Header().Set("Vary", "Accept")
	format, err := selectFormat(r)
	if err != nil {
		return err
	}
	if format.mediaType == carType {
		return g.serveCAR(w, r, format.parameters)
	}
	if format.mediaType == rawBlockType {
		id := w.root
		if len(w.names) > 0 {
			err = w.runAttempts(func() (err error) {
				id, err = w.newEntrySource().ResolveCID(r.Context(), w.root, w.names...)
				return err
			})
		}
		if err != nil {
			return err
		}
		return g.serveBlock(w.download, r, id)
	}

	if err := w.runAttempts(w.resolveEntry); err != nil {
		return err
	}
	switch id := w.entry.CID; {
	case w.entry.Kind == tree.KindDirectory:
		return serveDirectory(w, r)
	case strings.HasSuffix(r.URL.Path, "/"):
		return newError(schema.CodeNotFound, "%q is not a directory", r.URL.Path)
	case w.entry.Kind == tree.KindSymlink:
		return serveEntryContent(w, r, id, []string{"inode/symlink"}, strings.NewReader(w.entry.Target))
	default:
		return serveFile(w, r, id, w.entry.Size)
	}
}

func serveFile(w *treeResponse, r *http.Request, id cid.Cid, size int64) error {
	if id.Type() != cid.Raw && r.Method != http.MethodHead {
		if err := w.admitStream(); err != nil {
			return err
		}
		if ranges := r.Header.Get("Range"); ranges == "" || strings.HasSuffix(ranges, "-") {
			w.streamBytes.Store(size)
		}
	}
	file := io.NewSectionReader(fileContent{w}, 0, size)
	w.isCommitted.Store(r.Method != http.MethodHead)
	mediaType, err := selectMediaType(r.URL.Path, file)
	if err != nil {
		return err
	}
	if id.Type() == cid.Raw {
		if key, err := tree.ExtractKey(id); err == nil {
			w.Header().Set("Repr-Digest", formatDigest(key))
		}
	}
	// For several ranges, ServeContent would read file in a goroutine that can outlive this call. RFC 9110 permits a 200.
	if strings.Contains(r.Header.Get("Range"), ",") {
		r.Header.Del("Range")
	}
	// If a block after the first cannot be read, the connection closes before Content-Length bytes.
	return serveEntryContent(w, r, id, []string{mediaType}, file)
}

func (g *Gateway) serveBlock(w *download, r *http.Request, id cid.Cid) error {
	inlineBlock, isInline := tree.GetInlineBlock(id)
	key, err := tree.ExtractKey(id)
	if err != nil && !isInline {
		return err
	}
	w.Header().Set("Content-Disposition", `attachment; filename="`+id.String()+`.bin"`)
	if isInline {
		setContentHeaders(w.Header(), []string{rawBlockType})
		w.Header().Set("Etag", `"`+id.String()+`.raw"`)
		err = serveContent(w, r, bytes.NewReader(inlineBlock))
	} else {
		err = g.serveRecord(w, r, key, []string{rawBlockType})
	}
	if err != nil {
		w.Header().Del("Content-Disposition")
	}
	return err
}

func serveEntryContent(w http.ResponseWriter, r *http.Request, id cid.Cid, contentType []string, content io.ReadSeeker) error {
	setContentHeaders(w.Header(), contentType)
	w.Header().Set("Etag", `"`+id.String()+`"`)
	return serveContent(w, r, content)
}

package gateway

import (
	"context"
	"fmt"
	"html"
	"io"
	"net/http"
	"net/url"
	"path"
	"strings"
	"time"

	"github.com/ipfs/go-cid"
	"golang.org/x/sync/errgroup"

	"github.com/fenwick-commons/fenwick/internal/gateway/schema"
	"github.com/fenwick-commons/fenwick/internal/record"
	"github.com/fenwick-commons/fenwick/internal/tree"
)

const (
	rawBlockType = "application/vnd.ipld.raw"
	// treeRequestBytes is what a request for a file or directory takes from the read budget: a file's read-ahead.
	treeRequestBytes = 4 << 20
	// maxListedDirectoryBytes holds a directory of more than 100,000 entries.
	maxListedDirectoryBytes = 32 << 20
	listingConcurrency      = 16
)

// selectMediaType returns a type that a browser displays for name but never executes. HTML and SVG are shown as source.
func selectMediaType(name string) []string {
	switch extension := strings.TrimPrefix(strings.ToLower(path.Ext(name)), "."); extension {
	case "txt", "md", "csv", "tsv", "log", "json", "xml", "html", "htm", "svg", "css", "js":
		return textType
	case "jpg", "jpeg":
		return []string{"image/jpeg"}
	case "png", "gif", "webp", "avif":
		return []string{"image/" + extension}
	}
	return binaryType
}

func (g *Gateway) fetchBlock(_ context.Context, key record.Key) ([]byte, error) {
	return g.node.ReadRecord(key)
}

// serveTree serves /ipfs/{cid}/{path}: a block, a file or a directory listing.
func (g *Gateway) serveTree(w http.ResponseWriter, r *http.Request) error {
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

	if err := g.acquireReadBudget(treeRequestBytes); err != nil {
		return err
	}
	defer g.readBudget.Release(treeRequestBytes)
	entry, err := tree.Resolve(r.Context(), g.fetchBlock, root, names...)
	switch {
	case err != nil:
		return err
	case isRaw:
		return g.serveBlock(w, r, entry.CID)
	case entry.Kind == tree.KindDirectory:
		return g.serveDirectory(w, r, entry)
	case strings.HasSuffix(r.URL.Path, "/"):
		return newError(schema.CodeNotFound, "%q is not a directory", r.URL.Path)
	case entry.Kind == tree.KindSymlink:
		serveEntryContent(w, r, entry, []string{"inode/symlink"}, strings.NewReader(entry.Target))
		return nil
	}
	file, err := entry.Open(r.Context())
	if err != nil {
		return err
	}
	defer file.Close()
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
	serveEntryContent(w, r, entry, selectMediaType(r.URL.Path), file)
	return nil
}

func (g *Gateway) serveBlock(w http.ResponseWriter, r *http.Request, id cid.Cid) error {
	key, err := tree.ExtractKey(id)
	if err != nil {
		return err
	}
	return g.serveRecord(w, r, key, []string{rawBlockType})
}

func serveEntryContent(w http.ResponseWriter, r *http.Request, entry tree.Entry, contentType []string, content io.ReadSeeker) {
	setContentHeaders(w.Header(), contentType)
	w.Header().Set("Etag", `"`+entry.CID.String()+`"`)
	http.ServeContent(streamWriter{w}, r, "", time.Time{}, content)
}

// serveDirectory writes an index page in which a subdirectory's link ends with "/", as rclone and wget expect.
func (g *Gateway) serveDirectory(w http.ResponseWriter, r *http.Request, directory tree.Entry) error {
	if !strings.HasSuffix(r.URL.Path, "/") {
		http.Redirect(w, r, r.URL.EscapedPath()+"/", http.StatusMovedPermanently)
		return nil
	}
	links, err := directory.ListLinks(r.Context(), maxListedDirectoryBytes)
	if err != nil {
		return err
	}
	items := make([]string, len(links))
	group, ctx := errgroup.WithContext(r.Context())
	group.SetLimit(listingConcurrency)
	for index, link := range links {
		group.Go(func() (err error) {
			items[index], err = g.formatListItem(ctx, link)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	page := fmt.Sprintf("<!doctype html>\n<title>%[1]s</title>\n<h1>%[1]s</h1>\n<ul>\n%[2]s</ul>\n", html.EscapeString(r.URL.Path), strings.Join(items, ""))
	serveEntryContent(w, r, directory, htmlType, strings.NewReader(page))
	return nil
}

func (g *Gateway) formatListItem(ctx context.Context, link tree.Link) (string, error) {
	label, suffix := html.EscapeString(link.Name), ""
	if link.CID.Type() != cid.Raw { // A raw block is always a file, so it need not be read.
		entry, err := tree.Resolve(ctx, g.fetchBlock, link.CID)
		switch {
		case err != nil:
			return "", err
		case entry.Kind == tree.KindSymlink:
			return fmt.Sprintf("<li>%s &rarr; %s</li>\n", label, html.EscapeString(fmt.Sprintf("%.256s", entry.Target))), nil
		case entry.Kind == tree.KindDirectory:
			suffix = "/"
		}
	}
	// Without "./", a name such as "javascript:x" would be read as a URL scheme.
	return fmt.Sprintf("<li><a href=\"./%s%s\">%s%[2]s</a></li>\n", html.EscapeString(url.PathEscape(link.Name)), suffix, label), nil
}

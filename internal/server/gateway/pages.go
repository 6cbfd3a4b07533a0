package gateway

import (
	"bufio"
	"context"
	"fmt"
	"html/template"
	"iter"
	"net/http"
	"net/url"
	"path"
	"slices"
	"strings"
	"sync"

	"github.com/dustin/go-humanize"
	"github.com/ipfs/go-cid"
	"golang.org/x/sync/errgroup"

	"github.com/fenwick-commons/fenwick/internal/core/schema"
	"github.com/fenwick-commons/fenwick/internal/storage/tree"
)

const (
	// maxListedDirectoryBytes holds a directory of more than 100,000 entries.
	maxListedDirectoryBytes = 32 << 20
	listingConcurrency      = 16
	listingBatchCount       = 512
	pageBufferBytes         = 16 << 10
	// pagePolicy adds the page's own style sheet to what stored content may do.
	pagePolicy = "sandbox allow-downloads; default-src 'none'; style-src 'unsafe-inline'"
)

var loadPages = sync.OnceValue(func() *template.Template { return template.Must(template.ParseFS(assets, "assets/pages.html.tmpl")) })

type listingPage struct {
	Path      string
	HasParent bool
	// DepositURL is empty for a client that is no browser, which may follow every link.
	DepositURL string
	Items      iter.Seq[listingItem]
	// AlternativePrefixes each give a further link to every item.
	AlternativePrefixes []string
}

// listingItem is one entry of a directory. A symbolic link has a Target instead of a URL.
type listingItem struct{ Name, URL, Target, Detail string }

type errorPage struct{ Title, Advice, Message, DepositURL string }

// formatDepositURL returns the link from the response to r to the deposit page. It is relative, to keep a proxy's path prefix.
func formatDepositURL(r *http.Request) string {
	return "./" + strings.Repeat("../", computeDepth(r.URL.EscapedPath())) + "deposit"
}

var adviceByCode = map[schema.Code]string{
	schema.CodeNotFound:    "The archive has nothing at this address.",
	schema.CodeUnavailable: "Too few of the nodes that keep this are responding. That does not mean that it is lost. Try again later.",
	schema.CodeWithheld:    "The operator of this gateway withholds this. It has not been deleted from the archive.",
	schema.CodeBusy:        "This gateway is busy. Try again in a moment.",
}

// isFromBrowser reports whether r asks for a page. Some HTTP libraries list text/html by default, but not XHTML.
func isFromBrowser(r *http.Request) bool {
	accepted := r.Header.Get("Accept")
	return accepted == "text/html" || strings.Contains(accepted, "application/xhtml+xml")
}

// writePage streams a page. It forbids caching, because a page depends on the gateway's version and on what is available.
func writePage[Page listingPage | errorPage](w http.ResponseWriter, status int, name string, page Page) error {
	w.Header().Set("Content-Security-Policy", pagePolicy)
	writeBody(w, status, htmlType, nil)
	body := bufio.NewWriterSize(w, pageBufferBytes)
	if err := loadPages().ExecuteTemplate(body, name, page); err != nil {
		return err
	}
	return body.Flush()
}

// serveDirectory writes an index page in which a subdirectory's link ends with "/", as rclone and wget expect.
func serveDirectory(w *treeResponse, r *http.Request) error {
	if !strings.HasSuffix(r.URL.Path, "/") {
		// rclone gets such a URL only as a file. It would follow the redirect, and save the index in place of the directory.
		if r.Method == http.MethodGet && isFromRclone(r) {
			return newError(schema.CodeBadRequest, "%q is a directory, so its URL must end with \"/\"", r.URL.Path)
		}
		sendRedirect(w, r, path.Base(r.URL.EscapedPath())+"/", http.StatusMovedPermanently)
		return nil
	}
	if err := w.admitStream(); err != nil {
		return err
	}
	if err := w.runAttempts(w.listLinks); err != nil {
		return err
	}
	var itemErr error
	page := listingPage{Path: strings.ToValidUTF8(r.URL.Path, "\ufffd"), HasParent: len(w.names) > 0, AlternativePrefixes: listAlternativeLinkPrefixes(r)}
	if isFromBrowser(r) {
		page.DepositURL = formatDepositURL(r) + "#" + strings.TrimPrefix(r.URL.EscapedPath(), "/ipfs/")
	}
	page.Items = func(yield func(listingItem) bool) {
		if r.Method != http.MethodHead {
			itemErr = yieldItems(w, yield)
		}
	}
	w.isCommitted.Store(true)
	if writePage(w, http.StatusOK, "listing", page) != nil || itemErr != nil {
		panic(http.ErrAbortHandler) // Closes the connection, so that a partial index does not look complete.
	}
	return nil
}

// listLinks sets w.links, unless the current download has done so.
func (w *treeResponse) listLinks() (err error) {
	if w.links != nil {
		return nil
	}
	if err = w.resolveEntry(); err == nil {
		w.window.prepareListing()
		w.links, err = w.entry.ListLinks(w.request.Context(), maxListedDirectoryBytes)
	}
	return err
}

// yieldItems yields an item for each link of the directory, in order. It holds only listingBatchCount items at a time.
func yieldItems(w *treeResponse, yield func(listingItem) bool) error {
	yieldedCount := 0
	return w.runAttempts(func() error {
		if err := w.listLinks(); err != nil {
			return err
		}
		source := w.newBlockSource(&blockWindow{download: w.download, heldCount: listingConcurrency})
		for batch := range slices.Chunk(w.links[yieldedCount:], listingBatchCount) {
			items, err := describeLinks(w, source, batch)
			if err != nil {
				return err
			}
			for _, item := range items {
				if yieldedCount++; !yield(item) {
					return nil
				}
			}
		}
		return nil
	})
}

// describeLinks fails if the request is cancelled or lacks memory, which does not make an entry unavailable.
func describeLinks(w *treeResponse, source tree.Source, links []tree.Link) ([]listingItem, error) {
	items, pathPrefix := make([]listingItem, len(links)), strings.TrimPrefix(strings.Join(w.names, "/")+"/", "/")
	group, ctx := errgroup.WithContext(w.request.Context())
	group.SetLimit(listingConcurrency)
	for index, link := range links {
		group.Go(func() error {
			isWithheld := w.node.checkPath(w.root, pathPrefix+link.Name) != nil
			items[index] = describeLink(ctx, source, link, isFromBrowser(w.request), isWithheld)
			if refusedBytes := w.getRefusedBytes(); refusedBytes > 0 {
				return newError(schema.CodeBusy, "the read budget lacks %d bytes for the index", refusedBytes)
			}
			return ctx.Err()
		})
	}
	return items, group.Wait()
}

func describeLink(ctx context.Context, source tree.Source, link tree.Link, isForBrowser, isWithheld bool) listingItem {
	item := listingItem{Name: strings.ToValidUTF8(link.Name, "\ufffd"), URL: getLinkPrefix(ctx) + url.PathEscape(link.Name), Detail: humanize.IBytes(link.Size)}
	if link.CID.Type() == cid.Raw { // A raw block is always a file, so it need not be read.
		return item
	}
	switch entry, err := source.Resolve(ctx, link.CID); {
	case err != nil:
		item.Detail = "unavailable"
		// The entry may be a directory. A program that copies the tree must try to list it, and so learn of the error.
		if !isForBrowser {
			item.URL += "/"
		}
	case entry.Kind == tree.KindSymlink && isWithheld: // The target is its content.
	case entry.Kind == tree.KindSymlink:
		return listingItem{Name: item.Name, Target: fmt.Sprintf("%.256s", entry.Target)}
	case entry.Kind == tree.KindDirectory:
		item.Name, item.URL = item.Name+"/", item.URL+"/"
	default:
		item.Detail = humanize.IBytes(uint64(entry.Size))
	}
	return item
}

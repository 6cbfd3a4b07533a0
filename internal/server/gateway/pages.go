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
	Items     iter.Seq[listingItem]
	// AlternativePrefixes each give a further link to every item.
	AlternativePrefixes []string
}

// listingItem is one entry of a directory. A symbolic link has a Target instead of a URL.
type listingItem struct{ Name, URL, Target, Detail string }

type errorPage struct{ Title, Advice, Message string }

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
func (g *Gateway) serveDirectory(w treeResponse, r *http.Request, directory tree.Entry, hasParent bool) error {
	if !strings.HasSuffix(r.URL.Path, "/") {
		// rclone gets such a URL only as a file. It would follow the redirect, and save the index in place of the directory.
		if r.Method == http.MethodGet && isFromRclone(r) {
			return newError(schema.CodeBadRequest, "%q is a directory, so its URL must end with \"/\"", r.URL.Path)
		}
		sendRedirect(w, r, path.Base(r.URL.EscapedPath())+"/", http.StatusMovedPermanently)
		return nil
	}
	if err := w.reserve(treeRequestBytes); err != nil {
		return err
	}
	links, err := directory.ListLinks(r.Context(), maxListedDirectoryBytes)
	if err != nil {
		return err
	}
	if r.Method == http.MethodHead {
		links = nil
	}
	w.retries.isCommitted.Store(true)
	page := listingPage{Path: strings.ToValidUTF8(r.URL.Path, "\ufffd"), HasParent: hasParent, Items: describeLinks(r, g.newBlockSource(w, listingConcurrency), links)}
	page.AlternativePrefixes = listAlternativeLinkPrefixes(r)
	if writePage(w, http.StatusOK, "listing", page) != nil || r.Context().Err() != nil {
		panic(http.ErrAbortHandler) // Closes the connection, so that a partial index does not look complete.
	}
	return nil
}

// describeLinks yields an item for each of links, in order, until r is cancelled. It holds only listingBatchCount items at a time.
func describeLinks(r *http.Request, source tree.Source, links []tree.Link) iter.Seq[listingItem] {
	return func(yield func(listingItem) bool) {
		for batch := range slices.Chunk(links, listingBatchCount) {
			items := make([]listingItem, len(batch))
			var group errgroup.Group
			group.SetLimit(listingConcurrency)
			for index, link := range batch {
				group.Go(func() error {
					items[index] = describeLink(r.Context(), source, link, isFromBrowser(r))
					return r.Context().Err()
				})
			}
			if group.Wait() != nil {
				return
			}
			for _, item := range items {
				if !yield(item) {
					return
				}
			}
		}
	}
}

func describeLink(ctx context.Context, source tree.Source, link tree.Link, isForBrowser bool) listingItem {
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
	case entry.Kind == tree.KindSymlink:
		return listingItem{Name: item.Name, Target: fmt.Sprintf("%.256s", entry.Target)}
	case entry.Kind == tree.KindDirectory:
		item.Name, item.URL = item.Name+"/", item.URL+"/"
	default:
		item.Detail = humanize.IBytes(uint64(entry.Size))
	}
	return item
}

package gateway

import (
	"bytes"
	"context"
	"fmt"
	"html/template"
	"net/http"
	"net/url"
	"strings"
	"sync"

	"github.com/dustin/go-humanize"
	"github.com/ipfs/go-cid"
	"golang.org/x/sync/errgroup"

	"github.com/fenwick-commons/fenwick/internal/gateway/schema"
	"github.com/fenwick-commons/fenwick/internal/tree"
)

const (
	// maxListedDirectoryBytes holds a directory of more than 100,000 entries.
	maxListedDirectoryBytes = 32 << 20
	listingConcurrency      = 16
	// pagePolicy adds the page's own style sheet to what stored content may do.
	pagePolicy = "sandbox allow-downloads; default-src 'none'; style-src 'unsafe-inline'"
)

var loadPages = sync.OnceValue(func() *template.Template { return template.Must(template.ParseFS(assets, "assets/pages.html.tmpl")) })

type listingPage struct {
	Path      string
	HasParent bool
	Items     []listingItem
}

// listingItem is one entry of a directory. A symbolic link has a Target instead of a URL.
type listingItem struct{ Name, URL, Target, Detail string }

type errorPage struct{ Title, Advice, Message string }

var adviceByCode = map[schema.Code]string{
	schema.CodeNotFound:    "The archive has nothing at this address.",
	schema.CodeUnavailable: "Too few of the nodes that keep this are responding. That does not mean that it is lost. Try again later.",
	schema.CodeBusy:        "This gateway is busy. Try again in a moment.",
}

// isFromBrowser reports whether r asks for a page. Some HTTP libraries list text/html by default, but not XHTML.
func isFromBrowser(r *http.Request) bool {
	accepted := r.Header.Get("Accept")
	return accepted == "text/html" || strings.Contains(accepted, "application/xhtml+xml")
}

// writePage forbids caching, because a page depends on the gateway's version and on what is available.
func writePage[Page listingPage | errorPage](w http.ResponseWriter, status int, name string, page Page) error {
	var body bytes.Buffer
	if err := loadPages().ExecuteTemplate(&body, name, page); err != nil {
		return err
	}
	w.Header().Set("Content-Security-Policy", pagePolicy)
	writeBody(w, status, htmlType, body.Bytes())
	return nil
}

// serveDirectory writes an index page in which a subdirectory's link ends with "/", as rclone and wget expect.
func (g *Gateway) serveDirectory(w *download, r *http.Request, directory tree.Entry, hasParent bool) error {
	if !strings.HasSuffix(r.URL.Path, "/") {
		http.Redirect(w, r, r.URL.EscapedPath()+"/", http.StatusMovedPermanently)
		return nil
	}
	if err := w.reserve(treeRequestBytes); err != nil {
		return err
	}
	links, err := directory.ListLinks(r.Context(), maxListedDirectoryBytes)
	if err != nil {
		return err
	}
	page := listingPage{Path: strings.ToValidUTF8(r.URL.Path, "\ufffd"), HasParent: hasParent, Items: make([]listingItem, len(links))}
	fetch := g.newBlockFetcher(w, listingConcurrency)
	var group errgroup.Group
	group.SetLimit(listingConcurrency)
	for index, link := range links {
		group.Go(func() error {
			page.Items[index] = describeLink(r.Context(), fetch, link, isFromBrowser(r))
			return r.Context().Err()
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return writePage(w, http.StatusOK, "listing", page)
}

func describeLink(ctx context.Context, fetch tree.Fetch, link tree.Link, isForBrowser bool) listingItem {
	// Without "./", a name such as "javascript:x" would be read as a URL scheme.
	item := listingItem{Name: strings.ToValidUTF8(link.Name, "\ufffd"), URL: "./" + url.PathEscape(link.Name), Detail: humanize.IBytes(link.Size)}
	if link.CID.Type() == cid.Raw { // A raw block is always a file, so it need not be read.
		return item
	}
	switch entry, err := tree.Resolve(ctx, fetch, link.CID); {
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

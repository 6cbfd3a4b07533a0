package gateway

import (
	"context"
	"net/http"
	"net/url"
	"path"
	"strings"
)

// linkPrefixKey is the context key of the string that replaces "./" in the links of a directory index.
type linkPrefixKey struct{}

// cleanPath returns escapedPath without empty, "." and ".." segments. It keeps a final slash.
func cleanPath(escapedPath string) string {
	dottedPath := strings.ReplaceAll(escapedPath, "/%2E/", "/./")
	if !strings.Contains(dottedPath, "//") && !strings.Contains(dottedPath, "/.") {
		return escapedPath
	}
	cleanedPath := path.Clean(dottedPath)
	if cleanedPath != "/" && strings.HasSuffix(escapedPath, "/") {
		cleanedPath += "/"
	}
	return cleanedPath
}

// serveUncleanPath redirects r to its clean path. The ServeMux would escape that path twice, which then names another file.
//
// A directory of a tree with one "." segment is served in place. rclone requests ROOT/./NAME/ if NAME has a colon, and
// silently ignores every link that does not resolve below that path. Only an escaped "." survives the resolution of a link.
func (g *Gateway) serveUncleanPath(w http.ResponseWriter, r *http.Request) {
	escapedPath := r.URL.EscapedPath()
	target := cleanPath(escapedPath)
	root, directory, _ := strings.Cut(escapedPath, "/./")
	unescapedTarget, err := url.PathUnescape(target)
	if err == nil && strings.HasPrefix(target, "/ipfs/") && strings.HasSuffix(directory, "/") && target == cleanPath(root+"/")+directory {
		linkPrefix := strings.Repeat("../", strings.Count(directory, "/")) + "%2E/" + directory
		r = r.Clone(context.WithValue(r.Context(), linkPrefixKey{}, linkPrefix))
		r.URL.Path, r.URL.RawPath = unescapedTarget, target
		g.routes.ServeHTTP(w, r)
		return
	}
	if r.URL.RawQuery != "" {
		target += "?" + r.URL.RawQuery
	}
	http.Redirect(w, r, target, http.StatusTemporaryRedirect)
}

// getLinkPrefix returns what precedes an entry's escaped name in a directory index.
// Without a prefix, a name such as "javascript:x" would be read as a URL scheme.
func getLinkPrefix(ctx context.Context) string {
	if linkPrefix, ok := ctx.Value(linkPrefixKey{}).(string); ok {
		return linkPrefix
	}
	return "./"
}

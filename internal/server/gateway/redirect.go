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
		linkPrefix := formatDottedLinkPrefix(directory)
		r = r.Clone(context.WithValue(r.Context(), linkPrefixKey{}, linkPrefix))
		r.URL.Path, r.URL.RawPath = unescapedTarget, target
		g.routes.ServeHTTP(w, r)
		return
	}
	sendRedirect(w, r, strings.Repeat("../", computeDepth(escapedPath))+target[1:], http.StatusTemporaryRedirect)
}

// computeDepth returns the number of ".." segments that lead from the directory of escapedPath to the root (RFC 3986, 5.2).
func computeDepth(escapedPath string) (depth int) {
	segments := strings.Split(strings.TrimPrefix(escapedPath, "/"), "/")
	for _, segment := range segments[:len(segments)-1] {
		if segment == ".." {
			depth = max(depth-1, 0)
		} else if segment != "." {
			depth++
		}
	}
	return depth
}

// sendRedirect keeps the query of r. http.Redirect would make relativePath absolute, which drops a proxy's path prefix.
func sendRedirect(w http.ResponseWriter, r *http.Request, relativePath string, status int) {
	if r.URL.RawQuery != "" {
		relativePath += "?" + r.URL.RawQuery
	}
	w.Header().Set("Location", "./"+relativePath)
	w.WriteHeader(status)
}

// getLinkPrefix returns what precedes an entry's escaped name in a directory index.
// Without a prefix, a name such as "javascript:x" would be read as a URL scheme.
func getLinkPrefix(ctx context.Context) string {
	if linkPrefix, ok := ctx.Value(linkPrefixKey{}).(string); ok {
		return linkPrefix
	}
	return "./"
}

// listAlternativeLinkPrefixes returns further prefixes for each link of the index that rclone requests with r.
// A proxy may have removed the "." that rclone puts before a name with a colon, so there is one for each such name.
// rclone uses only the link that resolves below the path that it has sent.
func listAlternativeLinkPrefixes(r *http.Request) (prefixes []string) {
	if !isFromRclone(r) || getLinkPrefix(r.Context()) != "./" {
		return nil
	}
	for directory := r.URL.EscapedPath(); directory != ""; {
		name, remainder, _ := strings.Cut(directory, "/")
		if strings.Contains(name, ":") {
			prefixes = append(prefixes, formatDottedLinkPrefix(directory))
		}
		directory = remainder
	}
	return prefixes
}

// formatDottedLinkPrefix returns the link from ROOT/./directory to itself.
func formatDottedLinkPrefix(directory string) string {
	return strings.Repeat("../", strings.Count(directory, "/")) + "%2E/" + directory
}

func isFromRclone(r *http.Request) bool { return strings.HasPrefix(r.UserAgent(), "rclone/") }

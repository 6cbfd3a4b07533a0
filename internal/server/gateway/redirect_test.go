package gateway

import (
	"net/http"
	"net/url"
	"regexp"
	"testing"

	"github.com/fenwick-commons/fenwick/internal/testing/fakenode"
)

func TestRedirectToCleanPathKeepsEscaping(t *testing.T) {
	node := fakenode.New()
	root := importFiles(t, node, map[string][]byte{"a b": []byte("space"), ".hidden": nil, "a%20b": []byte("percent"), "c: d/e?": []byte("nested")})
	g := New(Config{Node: node})
	for target, expected := range map[string]string{
		root + "/./a%20b":             root + "/a%20b",
		root + "//a%2520b":            root + "/a%2520b",
		root + "/x/../a%20b?format=1": root + "/a%20b?format=1",
		root + "/%2E/c:%20d/":         root + "/c:%20d/",
		"/" + root + "/c:%20d//e%3F":  root + "/c:%20d/e%3F",
		"//example.org/%5C":           "/example.org/%5C",
		"//":                          "/",
	} {
		response := expectStatus(t, g, newRequest(http.MethodGet, target, nil), http.StatusTemporaryRedirect)
		expectLocation(t, response.Header(), target, expected)
	}
	for _, target := range []string{"/", root + "/", root + "/.hidden", root + "/a%20b", root + "/c:%20d/", root + "/c:%20d/e%3F"} {
		expectStatus(t, g, newRequest(http.MethodGet, target, nil), http.StatusOK)
	}
}

// rclone ignores a link that does not resolve below the path that it requested.
func TestIndexLinksResolveBelowDotSegment(t *testing.T) {
	node := fakenode.New()
	root := importFiles(t, node, map[string][]byte{"c: d/e f/g h": []byte("nested")})
	g := New(Config{Node: node})
	for _, directory := range []string{"/./c:%20d/e%20f/", "/c:%20d/./e%20f/", "//./c:%20d/e%20f/"} {
		base := must(url.Parse(root + directory))
		page := expectStatus(t, g, newRequest(http.MethodGet, root+directory, nil), http.StatusOK).Body.String()
		match := regexp.MustCompile(`href="([^"]*g%20h)"`).FindStringSubmatch(page)
		if match == nil {
			t.Fatalf("the index of %s has no link to the file:\n%s", directory, page)
		}
		link := must(base.Parse(match[1]))
		if expected := base.Path + "g h"; link.Path != expected {
			t.Errorf("link %q resolves to %q, expected %q", match[1], link.Path, expected)
		}
		response := expectStatus(t, g, newRequest(http.MethodGet, link.String(), nil), http.StatusTemporaryRedirect)
		expectLocation(t, response.Header(), link.String(), root+"/c:%20d/e%20f/g%20h")
	}
}

// Package docs checks the relative links of the repository's Markdown files.
package docs

import (
	"fmt"
	"io/fs"
	"net/url"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
	"testing/fstest"

	"github.com/yuin/goldmark"
	"github.com/yuin/goldmark/ast"
	"github.com/yuin/goldmark/extension"
	"github.com/yuin/goldmark/text"
)

type document struct {
	destinations []string
	anchors      map[string]bool
}

// omittedFromAnchor matches the characters of a heading that GitHub omits from its anchor.
var omittedFromAnchor = regexp.MustCompile(`[^\pL\pN_ -]`)

func getPlainText(node ast.Node, source []byte) string {
	if leaf, isText := node.(*ast.Text); isText {
		return string(leaf.Value(source))
	}
	var plainText strings.Builder
	for child := node.FirstChild(); child != nil; child = child.NextSibling() {
		plainText.WriteString(getPlainText(child, source))
	}
	return plainText.String()
}

func readDocument(files fs.FS, name string) (document, error) {
	source, err := fs.ReadFile(files, name)
	if err != nil {
		return document{}, err
	}
	parsed := document{anchors: map[string]bool{}}
	root := goldmark.New(goldmark.WithExtensions(extension.Table)).Parser().Parse(text.NewReader(source))
	err = ast.Walk(root, func(node ast.Node, isEntering bool) (ast.WalkStatus, error) {
		if !isEntering {
			return ast.WalkContinue, nil
		}
		switch node := node.(type) {
		case *ast.Link:
			parsed.destinations = append(parsed.destinations, string(node.Destination))
		case *ast.Image:
			parsed.destinations = append(parsed.destinations, string(node.Destination))
		case *ast.Heading:
			base := strings.ReplaceAll(omittedFromAnchor.ReplaceAllString(strings.ToLower(getPlainText(node, source)), ""), " ", "-")
			anchor := base
			for suffix := 1; parsed.anchors[anchor]; suffix++ {
				anchor = fmt.Sprintf("%s-%d", base, suffix)
			}
			parsed.anchors[anchor] = true
		}
		return ast.WalkContinue, nil
	})
	return parsed, err
}

// listBrokenLinks returns the relative links of the file name whose file, or with checksAnchors whose heading, does not exist.
func listBrokenLinks(t *testing.T, files fs.FS, name string, checksAnchors bool) (broken []string) {
	t.Helper()
	parsed, err := readDocument(files, name)
	if err != nil {
		t.Fatal(err)
	}
	for _, destination := range parsed.destinations {
		link, err := url.Parse(destination)
		if err != nil {
			broken = append(broken, destination)
			continue
		}
		if link.IsAbs() {
			continue
		}
		targetName := name
		if link.Path != "" {
			targetName = path.Join(path.Dir(name), link.Path)
		}
		if _, err := fs.Stat(files, targetName); err != nil {
			broken = append(broken, destination)
		} else if checksAnchors && link.Fragment != "" {
			if target, err := readDocument(files, targetName); err != nil || !target.anchors[link.Fragment] {
				broken = append(broken, destination)
			}
		}
	}
	return broken
}

func TestRelativeLinksResolve(t *testing.T) {
	files := os.DirFS("../..")
	// A journal entry describes the code of its time, so it may name a heading that no longer exists.
	for pattern, checksAnchors := range map[string]bool{"*.md": true, "docs/*.md": true, "test/*/*.md": true, "journal/*.md": false, "journal/*/*.md": false} {
		names, err := fs.Glob(files, pattern)
		if err != nil || len(names) == 0 {
			t.Fatalf("pattern %s matches %d files with error %v, expected at least 1", pattern, len(names), err)
		}
		for _, name := range names {
			for _, destination := range listBrokenLinks(t, files, name, checksAnchors) {
				t.Errorf("%s: link %s does not resolve", name, destination)
			}
		}
	}
}

func TestListBrokenLinks(t *testing.T) {
	files := fstest.MapFS{
		"README.md": {Data: []byte("# The `a_b` key, v1\n\n# Twice\n\n# Twice\n\n```\n# Comment\n```\n")},
		"docs/page.md": {Data: []byte("# Page\n\n[1](#page) [2](../README.md#the-a_b-key-v1) [3](../README.md#twice-1) [4](https://example.org/x) `[5](code.md)`\n\n" +
			"| A |\n| --- |\n| [6](missing.md) |\n\n[7](../README.md#comment) [8](#twice)\n")},
	}
	expected := []string{"missing.md", "../README.md#comment", "#twice"}
	if broken := listBrokenLinks(t, files, "docs/page.md", true); !slices.Equal(broken, expected) {
		t.Errorf("broken links are %q, expected %q", broken, expected)
	}
}

package archive

import (
	"errors"
	"fmt"
	"testing"
)

func TestDepositLinkIsUnescaped(t *testing.T) {
	f := newFixture(t)
	for _, name := range []string{"a b", "a%20b", "100%", "a+é ", "x/y", "x%2Fy"} {
		writeFile("root/"+name, name)
	}
	root := f.importPath(t, "root", ImportOptions{})
	link := "https://example.org/deposit#" + root
	for source, expected := range map[string]string{
		link + "/a%20b": "a b", link + "/a%2520b": "a%20b", link + "/100%": "100%", link + "/a+%C3%A9%20\r\n": "a+é ",
		link + "/x/y": "x/y", link + "/x%2Fy": "x%2Fy", root + "/a%20b": "a%20b",
	} {
		if err := Export(t.Context(), f.gateway, f.resetConsole(), source, stdoutPath); err != nil || f.stdout.String() != expected {
			t.Errorf("Export(%q) = %v and wrote %q, expected %q", source, err, &f.stdout, expected)
		}
	}
}

func TestEveryCommandTakesTheURLOfATree(t *testing.T) {
	f := newFixture(t)
	writeFile("root/ipfs/a b", "content")
	root := f.importPath(t, "root", ImportOptions{})
	for index, source := range []string{
		"http://127.0.0.1:7480/ipfs/" + root + "/ipfs/", "HTTPS://ipfs/archive/ipfs/" + root + "/%69pfs?format=car#top", " ipfs://" + root + "/ipfs\r\n",
	} {
		name := fmt.Sprint("output", index)
		if err := errors.Join(
			Export(t.Context(), f.gateway, f.resetConsole(), source, name), ExportCAR(t.Context(), f.gateway, f.resetConsole(), source, name+".car"),
			Check(t.Context(), f.gateway, f.resetConsole(), source, CheckOptions{MinCopies: 1}),
			Import(t.Context(), f.gateway, f.resetConsole(), "root", ImportOptions{UploadOptions: uploadOptions, Parent: source}),
			List(t.Context(), f.gateway, f.resetConsole(), source, ListOptions{})); err != nil {
			t.Fatalf("%q: %v", source, err)
		}
		expectContains(t, f.stdout.String(), "a b")
		expectFile(t, name+"/a b", "content")
	}
}

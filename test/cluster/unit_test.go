package cluster_test

import (
	"os"
	"strings"
	"testing"
)

// The tests of fenwick.service thereby also cover the template.
func TestTemplateUnitDiffersOnlyInItsDirectory(t *testing.T) {
	readSections := func(name string) string {
		content, err := os.ReadFile("../../deploy/" + name)
		requireNoError(t, err)
		_, sections, _ := strings.Cut(string(content), "[Unit]")
		return sections
	}
	replacer := strings.NewReplacer("/var/lib/fenwick", "/srv/fenwick/%i", "archive node\n", "archive node %i\n")
	if actual, expected := readSections("fenwick@.service"), replacer.Replace(readSections("fenwick.service")); actual != expected || actual == "" {
		t.Errorf("fenwick@.service has:\n%s\nexpected:\n%s", actual, expected)
	}
}

package datadir

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
)

func TestCreateReplacesOnlyAnInterruptedCreation(t *testing.T) {
	config := NewConfig()
	config.Capacity = 1 << 30
	for name, testCase := range map[string]struct {
		removed    []string
		written    map[string][]byte
		isReplaced bool
	}{
		"before the version file":  {[]string{VersionFile}, map[string][]byte{".format-version123": nil}, true},
		"before the key":           {[]string{VersionFile, ConfigFile, KeyFile}, map[string][]byte{".node.key123": nil}, true},
		"before the first file":    {[]string{VersionFile, ConfigFile, KeyFile, "membership", "first-start"}, map[string][]byte{"first-start.tmp": nil}, true},
		"in the filesystem check":  {[]string{VersionFile, ConfigFile, KeyFile, "membership", "first-start"}, map[string][]byte{"filesystem-check": nil, "filesystem-sample": nil}, true},
		"finished":                 {nil, nil, false},
		"admitted":                 {[]string{VersionFile}, map[string][]byte{CertificateFile: nil}, false},
		"with a member table":      {[]string{VersionFile}, map[string][]byte{"membership/state": nil}, false},
		"restored key":             {[]string{VersionFile, "membership", "first-start"}, nil, false},
		"restored over a creation": {[]string{VersionFile}, map[string][]byte{KeyFile: FormatKey(identity.GenerateKey())}, false},
		"another program's file":   {[]string{VersionFile, KeyFile, "membership", "first-start"}, nil, false},
	} {
		t.Run(name, func(t *testing.T) {
			path := t.TempDir()
			if err := Create(path, removeBootMarkerAtEnd(t, identity.GenerateKey()), config, ""); err != nil {
				t.Fatal(err)
			}
			for _, entry := range testCase.removed {
				if err := os.RemoveAll(filepath.Join(path, entry)); err != nil {
					t.Fatal(err)
				}
			}
			for entry, content := range testCase.written {
				if err := os.WriteFile(filepath.Join(path, entry), content, 0o600); err != nil {
					t.Fatal(err)
				}
			}
			before, _ := os.ReadDir(path)
			err := Create(path, removeBootMarkerAtEnd(t, identity.GenerateKey()), config, "")
			if after, _ := os.ReadDir(path); (err == nil) != testCase.isReplaced || err != nil && len(after) != len(before) {
				t.Errorf("Create returned %v and left %v of %v, expected a replacement = %t", err, after, before, testCase.isReplaced)
			}
		})
	}
}

package store

import (
	"fmt"
	"path"
	"slices"
	"strconv"
	"strings"

	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
)

const (
	// The format version is the name of an empty file, so that no damaged byte can alter it.
	formatPrefix  = "format-"
	formatVersion = 4
	// stampedVersion is the first format with stamps, epochs, the mirror and the ends file.
	stampedVersion = 4
	// gaplessVersion is the format without gap records, which Open upgrades.
	gaplessVersion = 2
	// uncatalogedVersion is the format without a catalog, which Open upgrades.
	uncatalogedVersion = 1
	tombstoneLogName   = directoryName + "/tombstones"
)

func formatMarkerName(version int) string {
	return path.Join(directoryName, formatPrefix+strconv.Itoa(version))
}

// listDirectory returns the paths in the store's directory, or an error if it is marked with another format version.
func listDirectory(fs vfs.FS) ([]string, error) {
	names, err := fs.List(directoryName)
	for index, name := range names {
		version, isMarker := strings.CutPrefix(name, formatPrefix)
		if isMarker && findFormatVersion([]string{path.Join(directoryName, name)}) == 0 {
			return nil, fmt.Errorf("directory %q has format version %s, but this program supports versions up to %d: upgrade it", directoryName, version, formatVersion)
		}
		names[index] = path.Join(directoryName, name)
	}
	return names, err
}

// findFormatVersion returns the highest version that has a marker in names, or 0.
func findFormatVersion(names []string) (version int) {
	for version = formatVersion; version > 0 && !slices.Contains(names, formatMarkerName(version)); {
		version--
	}
	return version
}

func (c *Catalog) writeFormatMarker(oldVersion int) error {
	err := c.account.RetryToReclaim(func() error {
		if oldVersion > 0 {
			return c.disk.fs.Rename(formatMarkerName(oldVersion), formatMarkerName(formatVersion))
		}
		return createEmptyFile(c.disk.fs, formatMarkerName(formatVersion))
	})
	if err != nil {
		return err
	}
	return c.disk.syncDirectory()
}

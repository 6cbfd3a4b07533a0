package catalog

import (
	"fmt"
	"path"
	"slices"
	"strconv"
	"strings"

	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
	"github.com/fenwick-commons/fenwick/internal/storage/store/disk"
)

const (
	// The format version is the name of an empty file, so that no damaged byte can alter it.
	formatPrefix  = "format-"
	FormatVersion = 4
	// stampedVersion is the first format with stamps, epochs, the mirror and the ends file.
	stampedVersion = 4
	// GaplessVersion is the format without gap records, which Open upgrades.
	GaplessVersion = 2
	// uncatalogedVersion is the format without a catalog, which Open upgrades.
	uncatalogedVersion = 1
	TombstoneLogName   = disk.DirectoryName + "/tombstones"
)

func FormatMarkerName(version int) string {
	return path.Join(disk.DirectoryName, formatPrefix+strconv.Itoa(version))
}

// ListDirectory returns the paths in the store's directory, or an error if it is marked with another format version.
func ListDirectory(fs vfs.FS) ([]string, error) {
	names, err := fs.List(disk.DirectoryName)
	for index, name := range names {
		version, isMarker := strings.CutPrefix(name, formatPrefix)
		if isMarker && FindFormatVersion([]string{path.Join(disk.DirectoryName, name)}) == 0 {
			return nil, fmt.Errorf("directory %q has format version %s, but this program supports versions up to %d: upgrade it", disk.DirectoryName, version, FormatVersion)
		}
		names[index] = path.Join(disk.DirectoryName, name)
	}
	return names, err
}

// FindFormatVersion returns the highest version that has a marker in names, or 0.
func FindFormatVersion(names []string) (version int) {
	for version = FormatVersion; version > 0 && !slices.Contains(names, FormatMarkerName(version)); {
		version--
	}
	return version
}

func (c *Catalog) writeFormatMarker(oldVersion int) error {
	err := c.account.RetryToReclaim(func() error {
		if oldVersion > 0 {
			return c.disk.FS.Rename(FormatMarkerName(oldVersion), FormatMarkerName(FormatVersion))
		}
		return disk.CreateEmptyFile(c.disk.FS, FormatMarkerName(FormatVersion))
	})
	if err != nil {
		return err
	}
	return c.disk.SyncDirectory()
}

package textfile

import (
	"io/fs"
	"os"
)

// IsSameVersion reports whether two results of os.Stat show no write or replacement between them. earlier may be nil.
func IsSameVersion(earlier, later fs.FileInfo) bool {
	return earlier != nil && os.SameFile(earlier, later) && earlier.Size() == later.Size() && earlier.ModTime().Equal(later.ModTime())
}

package prunelog

import (
	"os"
	"path/filepath"

	"github.com/fenwick-commons/fenwick/internal/core/record"
)

// FormatHandOverMarker returns the name of the empty file with which a fetch notes that the manifest of a leave ends with
// the file whose SHA-256 is digest. Nothing else shows where a chain ends, because every prefix of one is valid.
func FormatHandOverMarker(digest record.Key) string { return ".handed-over-" + digest.String() }

// IsHandedOver reports whether the directory of the log file path has the hand-over marker of its content.
func IsHandedOver(path string) bool {
	content, err := ReadContent(path)
	if err == nil {
		_, err = os.Stat(filepath.Join(filepath.Dir(path), FormatHandOverMarker(record.ComputeKey(content))))
	}
	return err == nil
}

func (s source) isHandedOver() bool { return s.isOSFile && IsHandedOver(s.name) }

package prunelog

import (
	"bytes"
	"slices"

	"github.com/fenwick-commons/fenwick/internal/core/placement"
)

// MaxEvictedCount is the number of evicted members, the most recent first, whose logs an audit requests however old their evictions
// are, and even if its gateway lacks their records.
const MaxEvictedCount = 256

// ReadContent returns at most MaxFileSize bytes from the start of the regular file path.
func ReadContent(path string) ([]byte, error) { return newOSSource(path).readPrefix(MaxFileSize) }

// IdentifyFile returns the pruner and the ID in the header of the file path.
func IdentifyFile(path string) (placement.Position, FileID, error) {
	_, decoded, err := newOSSource(path).readHeader()
	return decoded.pruner.Position, decoded.id, err
}

// HasInvalidBytes reports whether the file path is unreadable, or has damage or a torn tail. It verifies no signature.
func HasInvalidBytes(path string) bool {
	file, err := newOSSource(path).readFile()
	return err != nil || len(file.damage) > 0 || file.validSize < file.size
}

// Condition describes a copy of a file. It is zero unless the copy is intact.
type Condition struct {
	// IsIntact reports that every entry has its checksum and the signature of the pruner that the header names.
	IsIntact bool
	IsSealed bool
	// ValidSize is the number of bytes before the torn tail.
	ValidSize int
}

// InspectContent returns the condition of content.
func InspectContent(content []byte) Condition {
	file := parseIntactFile(content)
	if file == nil {
		return Condition{}
	}
	return Condition{IsIntact: true, IsSealed: file.isSealed(), ValidSize: file.validSize}
}

// CanReplace reports whether content has every committed and readable entry of local, another copy of its file.
func CanReplace(content, local []byte) bool {
	file, err := parseFile("", local)
	return err != nil || bytes.HasPrefix(content, file.trimUncommitted(local)) || isRepairOf(file, content)
}

// HasFurtherEntries reports whether content and local are intact files of one pruner, and content has committed entries
// that local lacks.
func HasFurtherEntries(content, local []byte) bool {
	file, other := parseIntactFile(content), parseIntactFile(local)
	return file != nil && other != nil && file.header.pruner.PublicKey == other.header.pruner.PublicKey &&
		!bytes.HasPrefix(local, file.trimUncommitted(content))
}

// trimUncommitted returns content, the bytes of f, up to its last commit marker. A power failure may lose the rest.
func (f *parsedFile) trimUncommitted(content []byte) []byte {
	return content[:max(0, f.committedSize-len(commitMarker))]
}

// isRepairOf reports whether local is damaged, and content is an intact file that has each of its readable entries.
func isRepairOf(local *parsedFile, content []byte) bool {
	return len(local.damage) > 0 && len(content) >= local.size && parseIntactFile(content) != nil && !slices.ContainsFunc(local.entries, func(item entry) bool {
		other, err := decodeEntry(content, item.offset)
		return err != nil || other.signature != item.signature
	})
}

// parseIntactFile returns nil unless every entry of content has its checksum and the signature of the pruner that the header names.
func parseIntactFile(content []byte) *parsedFile {
	file, err := parseFile("", content)
	if err != nil || len(file.damage) > 0 {
		return nil
	}
	for index := range file.entries {
		if item := &file.entries[index]; !file.header.pruner.PublicKey.Verify(buildEntryMessage(item.computeHash()), item.signature) {
			return nil
		}
	}
	return file
}

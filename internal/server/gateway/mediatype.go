package gateway

import (
	"bytes"
	"errors"
	"io"
	"path"
	"strings"

	"golang.org/x/text/encoding"

	"github.com/fenwick-commons/fenwick/internal/storage/tree"
)

// selectMediaType returns a type for the file name that a browser never executes. HTML and SVG are shown as source.
func selectMediaType(name string, file *io.SectionReader) (string, error) {
	switch extension := strings.TrimPrefix(strings.ToLower(path.Ext(name)), "."); extension {
	case "txt", "md", "csv", "tsv", "log", "json", "xml", "html", "htm", "svg", "css", "js":
		prefix := make([]byte, min(file.Size(), tree.ChunkBytes))
		_, err := io.ReadFull(file, prefix)
		return "text/plain; charset=" + detectCharset(prefix, int64(len(prefix)) == file.Size()), err
	case "jpg", "jpeg":
		return "image/jpeg", nil
	case "png", "gif", "webp", "avif":
		return "image/" + extension, nil
	case "pdf":
		return "application/pdf", nil // A browser's viewer runs a PDF's scripts in its own sandbox, without access to any page of the gateway.
	}
	return binaryType[0], nil
}

// detectCharset names the encoding of the text that starts with prefix. isWhole reports that no more follows.
func detectCharset(prefix []byte, isWhole bool) string {
	switch _, _, err := encoding.UTF8Validator.Transform(prefix, prefix, isWhole); {
	case !errors.Is(err, encoding.ErrInvalidUTF8):
		return "utf-8"
	case bytes.HasPrefix(prefix, []byte("\xff\xfe")), bytes.HasPrefix(prefix, []byte("\xfe\xff")):
		return "utf-16"
	}
	return "windows-1252"
}

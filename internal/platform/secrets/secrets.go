// Package secrets keeps Fenwick's credentials and other private keys out of a deposit, which is public and permanent.
// It judges content, and the names of Fenwick's own files. It does not decompress or decrypt.
package secrets

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"strings"
)

// TokenPrefix starts every token that Fenwick creates, so that a Guard recognizes it in any file.
const TokenPrefix = "fenwick_"

// ErrSecret reports content that must not be deposited.
var ErrSecret = errors.New("a deposit is public and permanent")

// Guard refuses secrets. The zero value refuses all, and a nil *Guard none, for an import that sends nothing. It is safe for concurrent use.
type Guard struct {
	// AllowedPaths are the files, and the directories with all below them, whose secrets the user has chosen to publish.
	AllowedPaths []string
}

// CheckFile returns an error that wraps ErrSecret if content, which is all of the file at path, has a secret. The file need not exist.
func (g *Guard) CheckFile(path string, content []byte) error {
	if g == nil {
		return nil
	}
	return g.refuse(path, findInFile(filepath.Base(path), content))
}

func (g *Guard) refuse(path string, found kind) error {
	if found == "" || slices.ContainsFunc(g.AllowedPaths, func(allowedPath string) bool { return coversPath(allowedPath, path) }) {
		return nil
	}
	return fmt.Errorf("%q has %s, and %w", path, found, ErrSecret)
}

// coversPath reports whether path is allowedPath or below it. A symbolic link that leads out of a directory is not below it.
func coversPath(allowedPath, path string) bool {
	if allowedPath == "" || allowedPath == "-" || path == "-" || allowedPath == path { // "-" is standard input.
		return allowedPath == path
	}
	allowedPath, allowedErr := resolvePath(allowedPath)
	path, err := resolvePath(path)
	return allowedErr == nil && err == nil && strings.HasPrefix(path+"/", strings.TrimSuffix(allowedPath, "/")+"/")
}

func resolvePath(path string) (string, error) {
	path, err := filepath.EvalSymlinks(path) // Abs would resolve a ".." lexically.
	if err == nil {
		path, err = filepath.Abs(path)
	}
	if err != nil {
		return "", err
	}
	return filepath.EvalSymlinks(path)
}

type reader struct {
	guard  *Guard
	path   string
	buffer *bufio.Reader
	// checkedBytes is the length of the start of buffer that has no part of a secret.
	checkedBytes int
	isPastStart  bool
	// err follows checkedBytes.
	err error
}

// NewReader returns a reader of content, which is all of the file at path. It fails as CheckFile does, before it has returned any byte of a secret.
func (g *Guard) NewReader(path string, content io.Reader) io.Reader {
	if g == nil {
		return content
	}
	return &reader{guard: g, path: path, buffer: bufio.NewReaderSize(content, maxKeyFileBytes)}
}

func (r *reader) Read(destination []byte) (int, error) {
	if r.checkedBytes == 0 && r.err == nil {
		r.checkedBytes, r.err = r.checkWindow()
	}
	if r.checkedBytes == 0 {
		return 0, r.err
	}
	count, err := r.buffer.Read(destination[:min(len(destination), r.checkedBytes)])
	r.checkedBytes -= count
	return count, err
}

// checkWindow fills buffer, and returns how much of it may be read.
func (r *reader) checkWindow() (checkedBytes int, readErr error) {
	window, readErr := r.buffer.Peek(maxKeyFileBytes)
	var found kind
	switch checkedBytes = len(window); {
	case readErr == nil:
		checkedBytes -= MaxSecretBytes // A secret that starts in these bytes may end in the next window.
		found = findEmbedded(window, checkedBytes)
	case readErr != io.EOF: //nolint:errorlint // A reader returns it unwrapped.
		return 0, readErr
	case r.isPastStart:
		found = findEmbedded(window, checkedBytes)
	default:
		found = findInFile(filepath.Base(r.path), window)
	}
	r.isPastStart = true
	if err := r.guard.refuse(r.path, found); err != nil {
		return 0, err
	}
	return checkedBytes, readErr
}

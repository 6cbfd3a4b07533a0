// Package manifest reads and writes lists of SHA-256 checksums in the formats of sha256sum and BagIt (RFC 8493).
package manifest

import (
	"bufio"
	"bytes"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/fenwick-commons/fenwick/internal/core/record"
)

const (
	// bagManifestName is the payload manifest in a bag's directory. The tag manifest's name ends with it.
	bagManifestName = "manifest-sha256.txt"
	maxLineBytes    = 64 << 10
)

// Entry is one line of a manifest. Name may be empty.
type Entry struct {
	Key  record.Key
	Name string
	// Ambiguity is empty if the line can mean only Name.
	Ambiguity Ambiguity
}

// String returns the line that sha256sum writes for e, without the line feed.
func (e Entry) String() string {
	if name := escaper.Replace(e.Name); name != e.Name {
		return `\` + e.Key.String() + "  " + name
	}
	return e.Key.String() + "  " + e.Name
}

var (
	escaper   = strings.NewReplacer(`\`, `\\`, "\n", `\n`, "\r", `\r`)
	unescaper = strings.NewReplacer(`\\`, `\`, `\n`, "\n", `\r`, "\r")
)

// ReadFile calls visit with each entry of the manifest at path, which may be a bag's directory.
// A bag's declaration selects the encoding and the escapes. After the last entry, it may return ErrIncompleteBag.
func ReadFile(path string, visit func(Entry) error) error {
	if info, err := os.Stat(path); err == nil && info.IsDir() {
		path = filepath.Join(path, bagManifestName)
	}
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	dialect, err := findDialect(path)
	if err != nil {
		return err
	}
	if dialect.bagUnescaper == nil || filepath.Base(path) != bagManifestName {
		return dialect.readEntries(file, path, visit)
	}
	payload := bag{dialect: dialect, directory: filepath.Dir(path), listedNames: map[string]bool{}}
	err = dialect.readEntries(file, path, func(entry Entry) error {
		payload.addEntry(entry)
		return visit(entry)
	})
	if err != nil {
		return err
	}
	if err := payload.checkComplete(); err != nil {
		return fmt.Errorf("bag %s: %w", payload.directory, err)
	}
	return nil
}

// Read calls visit with each entry of a manifest, until visit returns an error. It accepts UTF-8, UTF-16 with a byte
// order mark, and any line terminator. path labels errors.
func Read(input io.Reader, path string, visit func(Entry) error) error {
	return checksumDialect.readEntries(input, path, visit)
}

func (d dialect) newLineScanner(input io.Reader) *bufio.Scanner {
	lines := bufio.NewScanner(transform.NewReader(input, unicode.BOMOverride(d.encoding.NewDecoder())))
	lines.Buffer(nil, maxLineBytes)
	lines.Split(scanLine)
	return lines
}

func (d dialect) readEntries(input io.Reader, path string, visit func(Entry) error) error {
	lines := d.newLineScanner(input)
	// The form of "sha256sum --tag", "shasum --tag" and "openssl dgst".
	taggedForm := regexp.MustCompile(`^([A-Za-z][A-Za-z0-9-]{1,15}) ?\((.*)\) ?= *(\S+)\s*$`)
	lineNumber, entryCount := 1, 0
	for ; lines.Scan(); lineNumber++ {
		// Concatenated files have a byte order mark at the start of a later line.
		line := strings.TrimLeft(lines.Text(), " \t\ufeff")
		if line == "" || line[0] == '#' {
			continue
		}
		entry, err := d.parseLine(line, taggedForm)
		if err != nil {
			return fmt.Errorf("%s, line %d: %w", path, lineNumber, err)
		}
		if err := visit(entry); err != nil {
			return err
		}
		entryCount++
	}
	switch err := lines.Err(); {
	case errors.Is(err, bufio.ErrTooLong):
		return fmt.Errorf("%s, line %d: length exceeds the limit of %d bytes", path, lineNumber, maxLineBytes)
	case err != nil:
		return fmt.Errorf("read %s: %w", path, err)
	case entryCount == 0:
		return fmt.Errorf("%s has no checksum lines", path)
	}
	return nil
}

// scanLine is a bufio.SplitFunc for lines that end in LF, CRLF or CR.
func scanLine(data []byte, atEOF bool) (advance int, line []byte, err error) {
	if index := bytes.IndexAny(data, "\r\n"); index >= 0 && index+1 < len(data) && data[index] == '\r' && data[index+1] != '\n' {
		return index + 1, data[:index], nil
	}
	return bufio.ScanLines(data, atEOF)
}

func (d dialect) parseLine(line string, taggedForm *regexp.Regexp) (entry Entry, err error) {
	if strings.ContainsRune(line, 0) {
		return entry, errors.New("found a NUL byte: expected lines in UTF-8, or in UTF-16 with a byte order mark")
	}
	line, isEscaped := strings.CutPrefix(line, `\`)
	checksum := line
	if match := taggedForm.FindStringSubmatch(line); match != nil {
		if algorithm := strings.ToUpper(match[1]); algorithm != "SHA256" && algorithm != "SHA2-256" && algorithm != "SHA-256" {
			return entry, fmt.Errorf("algorithm is %s, expected SHA256", match[1])
		}
		entry.Name, checksum = match[2], match[3]
	} else if index := strings.IndexAny(line, " \t"); index >= 0 {
		checksum, entry.Name = line[:index], line[index+1:]
		// sha256sum puts a space or "*" (binary mode) before the name, which may itself start with either.
		if strings.HasPrefix(entry.Name, " ") || strings.HasPrefix(entry.Name, "*") {
			entry.Name = entry.Name[1:]
		}
	}
	if strings.Trim(entry.Name, " \t") == "" { // A list of keys may have trailing white space.
		entry.Name = ""
	}
	if entry.Key, err = record.ParseKey(checksum); err != nil {
		if _, err := hex.DecodeString(checksum); err == nil {
			return entry, fmt.Errorf("checksum has %d hexadecimal digits, expected the 64 of SHA-256 (MD5 has 32, SHA-1 40 and SHA-512 128)", len(checksum))
		}
		return entry, fmt.Errorf("expected a SHA-256 checksum of 64 hexadecimal digits, then white space and a name, found %.80q", line)
	}
	entry.Name, entry.Ambiguity = d.decodeName(entry.Name, isEscaped)
	return entry, nil
}

package manifest

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"

	"golang.org/x/text/unicode/norm"

	"github.com/fenwick-commons/fenwick/internal/platform/outputfile"
)

// ErrIncompleteBag reports a bag with payload files that its SHA-256 manifest does not list.
var ErrIncompleteBag = errors.New(bagManifestName + " does not list the whole payload")

var (
	manifestLinePattern = regexp.MustCompile(`^[0-9A-Fa-f]+[ \t]+\*?(.+)$`)
	fetchLinePattern    = regexp.MustCompile(`^\S+[ \t]+(?:\d+|-)[ \t]+(.+)$`)
	payloadOxumPattern  = regexp.MustCompile(`(?i)^Payload-Oxum[ \t]*:[ \t]*\d+\.(\d+)`)
)

// bag has the names in the SHA-256 manifest of the bag in directory.
type bag struct {
	dialect
	directory   string
	listedNames map[string]bool
	entryCount  int
}

// normalizeName makes a name equal to the form that a filesystem of macOS returns.
func normalizeName(name string) string { return norm.NFC.String(path.Clean("/" + name)) }

func (b *bag) addEntry(entry Entry) {
	b.listedNames[normalizeName(entry.Name)] = true
	b.entryCount++
}

// checkComplete compares the manifest with everything else that describes the payload: the other manifests,
// fetch.txt, Payload-Oxum and the files under data. Each of these may be absent.
func (b *bag) checkComplete() error {
	entries, err := os.ReadDir(b.directory)
	if err != nil {
		return err
	}
	for _, entry := range entries {
		checkEncodedName := func(name string) error {
			decoded, _ := b.decodeName(name, false)
			return b.checkListed(decoded, entry.Name())
		}
		switch name := entry.Name(); {
		case strings.HasPrefix(name, "manifest-") && strings.HasSuffix(name, ".txt") && name != bagManifestName:
			err = b.scanTagFile(name, manifestLinePattern, checkEncodedName)
		case name == "fetch.txt":
			err = b.scanTagFile(name, fetchLinePattern, checkEncodedName)
		case name == "data":
			err = filepath.WalkDir(filepath.Join(b.directory, name)+"/", b.checkPayloadFile) // The slash follows a link.
		}
		if err != nil {
			return err
		}
	}
	err = b.scanTagFile("bag-info.txt", payloadOxumPattern, b.checkFileCount)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

func (b *bag) checkPayloadFile(filePath string, entry fs.DirEntry, err error) error {
	// A restore into the bag has temporary files there.
	if err != nil || entry.IsDir() || strings.HasPrefix(entry.Name(), outputfile.TemporaryPrefix) {
		return err
	}
	name, err := filepath.Rel(b.directory, filePath)
	if err != nil {
		return err
	}
	return b.checkListed(name, "the bag's directory")
}

func (b *bag) checkListed(name, source string) error {
	if !b.listedNames[normalizeName(name)] {
		return fmt.Errorf("%w: %s has %q", ErrIncompleteBag, source, name)
	}
	return nil
}

func (b *bag) checkFileCount(text string) error {
	if fileCount, err := strconv.Atoi(text); err != nil || fileCount > b.entryCount {
		return fmt.Errorf("%w: it has %d files, and Payload-Oxum counts %s", ErrIncompleteBag, b.entryCount, text)
	}
	return nil
}

// scanTagFile calls visit with the submatch of pattern in each line of the file name that has one.
func (b *bag) scanTagFile(name string, pattern *regexp.Regexp, visit func(string) error) error {
	file, err := os.Open(filepath.Join(b.directory, name))
	if err != nil {
		return err
	}
	defer file.Close()
	lines := b.newLineScanner(file)
	for lines.Scan() {
		if match := pattern.FindStringSubmatch(lines.Text()); match != nil {
			if err := visit(match[1]); err != nil {
				return err
			}
		}
	}
	if err := lines.Err(); err != nil {
		return fmt.Errorf("read %s: %w", name, err)
	}
	return nil
}

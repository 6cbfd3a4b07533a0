package manifest

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"regexp"
	"strings"
	"unicode/utf8"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/htmlindex"
	"golang.org/x/text/encoding/unicode"

	"github.com/fenwick-commons/fenwick/internal/platform/textfile"
)

const bagDeclarationName = "bagit.txt"

// Ambiguity says how a name with more than one possible meaning was read.
type Ambiguity string

// The ambiguities.
const (
	AmbiguityBackslash Ambiguity = "a backslash is read as the directory separator of Windows"
	AmbiguityBagSlash  Ambiguity = "a backslash is kept in the name, because BagIt separates directories with \"/\""
	AmbiguityEncoding  Ambiguity = "the name is not UTF-8, and its bytes are kept; if the manifest has another encoding, convert it with iconv"
	AmbiguityPercent   Ambiguity = "a percent sign is kept, because no " + bagDeclarationName + " is beside the manifest; for a bag, pass its directory"
	AmbiguitySpace     Ambiguity = "white space at the start or end of the name is kept"
)

// dialect is the rules by which a manifest encodes names.
type dialect struct {
	encoding encoding.Encoding
	// bagUnescaper is nil unless the manifest belongs to a bag.
	bagUnescaper *strings.Replacer
}

var (
	checksumDialect    = dialect{encoding: encoding.Nop}
	bagVersionPattern  = regexp.MustCompile(`(?i)BagIt-Version[ \t]*:[ \t]*(\d+)\.\d+`)
	bagEncodingPattern = regexp.MustCompile(`(?i)Tag-File-Character-Encoding[ \t]*:[ \t]*(\S+)`)
	bagEscapePattern   = regexp.MustCompile(`^data/.*%(25|0[AaDd])`)
)

// findDialect reads the declaration of the bag that the manifest at path belongs to, if there is one.
func findDialect(path string) (dialect, error) {
	if name := filepath.Base(path); name != bagManifestName && name != "tag"+bagManifestName {
		return checksumDialect, nil
	}
	path = filepath.Join(filepath.Dir(path), bagDeclarationName)
	declaration, err := textfile.Read(path)
	if errors.Is(err, fs.ErrNotExist) {
		return checksumDialect, nil
	} else if err != nil {
		return dialect{}, err
	}
	version, encodingName := bagVersionPattern.FindSubmatch(declaration), bagEncodingPattern.FindSubmatch(declaration)
	if version == nil || encodingName == nil {
		return dialect{}, fmt.Errorf("%s: expected the lines \"BagIt-Version: M.N\" and \"Tag-File-Character-Encoding: NAME\"", path)
	}
	bag := dialect{bagUnescaper: strings.NewReplacer("%25", "%", "%0A", "\n", "%0a", "\n", "%0D", "\r", "%0d", "\r")}
	if string(version[1]) == "0" { // Before version 1.0, writers escaped line ends but not the percent sign.
		bag.bagUnescaper = strings.NewReplacer("%0A", "\n", "%0D", "\r")
	}
	if bag.encoding, err = htmlindex.Get(string(encodingName[1])); err != nil {
		return dialect{}, fmt.Errorf("%s: Tag-File-Character-Encoding %q is not supported", path, encodingName[1])
	}
	if bag.encoding == unicode.UTF8 {
		bag.encoding = encoding.Nop // The decoder would silently replace invalid bytes.
	}
	return bag, nil
}

// decodeName returns the path that name stands for. isEscaped reports that its line has the escapes of sha256sum.
func (d dialect) decodeName(name string, isEscaped bool) (path string, ambiguity Ambiguity) {
	isBag := d.bagUnescaper != nil
	if isBag { // BagIt permits any amount of white space before the name.
		name = d.bagUnescaper.Replace(strings.TrimLeft(name, " \t"))
	}
	switch hasBackslash := strings.Contains(name, `\`); {
	case isEscaped:
		name = unescaper.Replace(name)
	case hasBackslash && isBag && strings.HasPrefix(name, "data/"):
		ambiguity = AmbiguityBagSlash
	case hasBackslash: // sha256sum would have escaped one that is part of a name.
		name, ambiguity = strings.ReplaceAll(name, `\`, "/"), AmbiguityBackslash
	}
	switch {
	case !utf8.ValidString(name):
		ambiguity = AmbiguityEncoding
	case !isBag && bagEscapePattern.MatchString(name):
		ambiguity = AmbiguityPercent
	case strings.Trim(name, " \t\u00a0") != name:
		ambiguity = AmbiguitySpace
	}
	return name, ambiguity
}

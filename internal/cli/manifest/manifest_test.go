package manifest

import (
	"cmp"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/iotest"

	"golang.org/x/text/encoding/unicode"

	"github.com/fenwick-commons/fenwick/internal/core/record"
)

var testKey = record.ComputeKey([]byte("record"))

// expand replaces HEX with testKey, and UPPER with its upper-case form.
var expand = strings.NewReplacer("HEX", testKey.String(), "UPPER", strings.ToUpper(testKey.String())).Replace

func readNames(t *testing.T, content string) (names []string, err error) {
	// The one-byte reads separate each CR from its LF.
	input := strings.NewReader(content)
	err = Read(io.MultiReader(iotest.OneByteReader(io.LimitReader(input, 1024)), input), "sums", func(entry Entry) error {
		if entry.Key != testKey {
			t.Errorf("key of %q = %s, expected %s", entry.Name, entry.Key, testKey)
		}
		names = append(names, entry.Name)
		return nil
	})
	return names, err
}

func TestRead(t *testing.T) {
	utf16, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(expand("UPPER  a\r\nUPPER  é\r\n"))
	if err != nil {
		t.Fatal(err)
	}
	for _, testCase := range []struct {
		name, content string
		expected      []string
	}{
		{"sha256sum", "HEX  a b\nHEX *c\nHEX  *d", []string{"a b", "c", "*d"}},
		{"leading white space in names", "HEX   a\nHEX  \tb\nHEX * c\nHEX   \t\n", []string{" a", "\tb", " c", ""}},
		{"escaped names", `\HEX  a\nb\\n\r` + "\n", []string{"a\nb\\n\r"}},
		{"Windows paths", "\ufeffUPPER *dir\\new%25\r\n\r\n", []string{"dir/new%25"}},
		{"UTF-16 from PowerShell", utf16, []string{"a", "é"}},
		{"concatenated files", "\ufeffHEX  a\n\ufeffHEX  b\n", []string{"a", "b"}},
		{"tagged", "SHA256 (a (1)) = HEX\nSHA2-256(b)= HEX\n", []string{"a (1)", "b"}},
		{"keys and comments", "# comment\n  HEX\n \t\n", []string{""}},
	} {
		if actual, err := readNames(t, expand(testCase.content)); err != nil || !slices.Equal(actual, testCase.expected) {
			t.Errorf("%s: names = %q with error %v, expected %q", testCase.name, actual, err, testCase.expected)
		}
	}
}

func TestReadErrors(t *testing.T) {
	for content, expected := range map[string]string{
		"":                                    "no checksum lines",
		"HEX  a\r\n\r\nHEXHEX  b\r\n":         "line 3: checksum has 128 hexadecimal digits",
		"d41d8cd98f00b204e9800998ecf8427e  a": "line 1: checksum has 32 hexadecimal digits",
		"BLAKE2b-256 (a) = HEX":               "algorithm is BLAKE2b-256",
		"name,checksum":                       `found "name,checksum"`,
		"a\x00b\x00":                          "NUL byte",
		strings.Repeat("x", maxLineBytes):     "line 1: length exceeds",
	} {
		if _, err := readNames(t, expand(content)); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("Read(%.40q) returned error %v, expected %q", content, err, expected)
		}
	}
}

func TestEntryRoundTripsThroughBagDirectory(t *testing.T) {
	bag, expected := t.TempDir(), Entry{testKey, "a\\b\nc\r\xff ", AmbiguityEncoding}
	if err := os.WriteFile(filepath.Join(bag, "manifest-sha256.txt"), []byte(expected.String()), 0o600); err != nil {
		t.Fatal(err)
	}
	var actual Entry
	if err := ReadFile(bag, func(entry Entry) error { actual = entry; return nil }); err != nil || actual != expected {
		t.Errorf("read %q with error %v, expected %q", actual, err, expected)
	}
}

func TestNamesFollowBagDeclaration(t *testing.T) {
	for _, testCase := range []struct {
		version, encoding, name string
		expected                string
		expectedAmbiguity       Ambiguity
		expectedError           string
	}{
		{"1.0", "UTF-8", "\t data/a%0Ab%250A 100%", "data/a\nb%0A 100%", "", ""},
		{"0.97", "utf8", "data/page%2520one%0a%0D", "data/page%2520one%0a\r", "", ""},
		{"0.97", "ISO-8859-1", "data/caf\xe9", "data/café", "", ""},
		{"0.97", "Shift_JIS", "data/\x95\\", "data/表", "", ""},
		{"0.97", "UTF-8", `data\minutes\june`, "data/minutes/june", AmbiguityBackslash, ""},
		{"1.0", "UTF-8", `data/a\b`, `data/a\b`, AmbiguityBagSlash, ""},
		{"1.0", "UTF-8", "data/caf\xe9", "data/caf\xe9", AmbiguityEncoding, ""},
		{"", "", "data/100%25", "data/100%25", AmbiguityPercent, ""},
		{"", "", "100%25", "100%25", "", ""},
		{"", "", "name ", "name ", AmbiguitySpace, ""},
		{"1.0", "EBCDIC", "data/a", "", "", `"EBCDIC" is not supported`},
		{"one", "UTF-8", "data/a", "", "", "BagIt-Version: M.N"},
	} {
		bag := t.TempDir()
		err := os.WriteFile(filepath.Join(bag, bagManifestName), []byte(expand("HEX  ")+testCase.name+"\r"), 0o600)
		if err == nil && testCase.version != "" {
			declaration := "\ufeffBagIt-Version: " + testCase.version + "\r\nTag-File-Character-Encoding: " + testCase.encoding + "\r\n"
			err = os.WriteFile(filepath.Join(bag, bagDeclarationName), []byte(declaration), 0o600)
		}
		if err != nil {
			t.Fatal(err)
		}
		var actual Entry
		err = ReadFile(bag, func(entry Entry) error { actual = entry; return nil })
		if actual.Name != testCase.expected || actual.Ambiguity != testCase.expectedAmbiguity || !strings.Contains(fmt.Sprint(err), cmp.Or(testCase.expectedError, "<nil>")) {
			t.Errorf("read %q (%s) with error %v, expected %q", actual.Name, actual.Ambiguity, err, testCase)
		}
	}
}

package denylist

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/ipfs/go-cid"

	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/storage/tree"
)

// The CIDs and their double hashes are test vectors of IPIP-383.
const (
	cidV0, cidV1 = "QmVTF1yEejXd9iMgoRTFDxBv7HAz9kuZcQNBzHrceuK9HR", "bafybeidjwik6im54nrpfg7osdvmx7zojl5oaxqel5cmsz46iuelwf5acja"
	modernRule   = "//QmX9dhRcQcKUw3Ws8485T5a9dtjrSCQaUAHnG4iK9i4ceM"

	legacyCID      = "bafybeiefwqslmf6zyyrxodaxx4vwqircuxpza5ri45ws3y5a62ypxti42e"
	legacyRule     = "//d9d295bde21f422d471a90f2a37ec53049fdf3e5fa3ee2e8f20e10003da429e7"
	legacyPathRule = "//3f8b9febd851873b3774b937cce126910699ceac56e72e64b866f8e258d09572"
)

func getKey(text string) record.Key {
	key, _ := tree.ExtractKey(cid.MustParse(text))
	return key
}

func TestRules(t *testing.T) {
	const root = "/ipfs/" + cidV0
	hexKey := getKey(cidV1).String()
	for _, testCase := range []struct {
		content, id               string
		deniedPaths, allowedPaths []string
	}{
		{"", cidV1, nil, []string{""}},
		{root, cidV1, []string{""}, []string{"a"}},
		{root, legacyCID, nil, []string{""}},
		{cidV1 + " reason:court", cidV1, []string{""}, nil},
		{"# comment\r\n\r\n  " + strings.ToUpper(hexKey) + "  name.pdf\r\n", cidV1, []string{""}, nil},
		{"# comment\r" + hexKey + "\r", cidV1, []string{""}, nil},
		{`\` + hexKey + `  a\nb`, cidV1, []string{""}, nil},
		{"version: 1\nname: list\nhints:\n  a: b\n---\n/ipns/example.org\n" + root, cidV1, []string{""}, nil},
		{"---\r\n" + root + "/a%20b/c/", cidV1, []string{"a b/c", "a b/c/d"}, []string{"", "a b", "a b/cd"}},
		{root + "/a\n!" + root + "/a/b\n!" + root + "/a/c*", cidV1, []string{"a", "a/d/e", "a/b/e"}, []string{"ab", "a/b", "a/c/e"}},
		{root + "/a/b\n" + root + "/a\n!" + root + "/a", cidV1, []string{"a/b", "a/b/c"}, []string{"a", "a/c"}},
		{root + "/a*\n!" + root + "/a", cidV1, []string{"a/b"}, []string{"a"}},
		{root + "/a%3Fb%23c # order 7", cidV1, []string{"a?b#c"}, []string{"", "a"}},
		{root + "/a reason:court # order 7", cidV1, []string{"a"}, []string{""}},
		{root + "/*", cidV1, []string{"", "a"}, nil},
		{root + "/ab/*", cidV1, []string{"ab", "abc", "ab/c"}, []string{"", "a"}},
		{root + "/a%2A", cidV1, []string{"a*"}, []string{"ab"}},
		{root + "/a*\n!" + root + "/ab*\n" + root + "/abc", cidV1, []string{"a", "abc"}, []string{"ab", "abd"}},
		{modernRule, cidV1, []string{""}, []string{"a"}},
		{modernRule + "\n!" + hexKey, cidV1, nil, []string{""}},
		{"!" + hexKey + "\n" + modernRule, cidV1, []string{""}, nil},
		{"//gW813G35CnLsy7gRYYHuf63hrz71U1xoLFDVeV7actx6oX\n/ipfs/bafyb4ieqht3b2rssdmc7sjv2cy2gfdilxkfh7623nvndziyqnawkmo266a", cidV1, nil, []string{""}},
		{legacyRule, legacyCID, []string{""}, []string{"path"}},
		{legacyPathRule, legacyCID, []string{"path"}, []string{"", "path2"}},
	} {
		list, err := Parse(testCase.content)
		if err != nil {
			t.Errorf("Parse(%q): %v", testCase.content, err)
		}
		for expected, paths := range map[bool][]string{true: testCase.deniedPaths, false: testCase.allowedPaths} {
			for _, path := range paths {
				if list.IsDenied(getKey(testCase.id), path) != expected {
					t.Errorf("list %q: IsDenied(%s, %q) = %t", testCase.content, testCase.id, path, !expected)
				}
			}
		}
	}
}

func TestInvalidLineIsNamed(t *testing.T) {
	for content, expected := range map[string]string{
		"name: a\n---\n\n/ipfs/typo": "line 4", "//0OIl": "line 1", cidV0 + "/%zz": "line 1",
		"version: 2\n---\n": "version 2", "[\n---\n": "YAML", "/ipfs/" + cidV0 + "/annual report.pdf": "%20",
	} {
		list, err := Parse(content + "\n" + legacyCID)
		if err == nil || !strings.Contains(err.Error(), expected) || !list.IsDenied(getKey(legacyCID), "") {
			t.Errorf("Parse(%q) = %v, expected an error with %q, and the valid rule", content, err, expected)
		}
	}
}

func TestRuleWithAQueryIsReportedAndApplied(t *testing.T) {
	const root = "/ipfs/" + cidV0
	for content, deniedPaths := range map[string][]string{
		root + "/g?download=1": {"g", "g?download=1"}, root + "/g#page=2": {"g", "g#page=2"}, root + "?format=car": {""},
		root + "/a b?download=1": {"a b"}, legacyCID + " " + root + "/g?x": {"g"}, root + "/g?x\n---": {"g"}, root + "/*\n!" + root + "/g?x": {"g", "g?x"},
	} {
		list, err := Parse(content)
		for _, path := range deniedPaths {
			if isDenied := list.IsDenied(getKey(cidV0), path); err == nil || !isDenied {
				t.Errorf("Parse(%q) = %v, and IsDenied(%q) = %t, expected an error and true", content, err, path, isDenied)
			}
		}
	}
}

func TestMistakeLiftsNoRule(t *testing.T) {
	path := filepath.Join(t.TempDir(), "list.deny")
	if _, err := OpenFile(path); err == nil {
		t.Error("OpenFile() accepts a missing file")
	}
	if err := os.WriteFile(path, []byte("\ufeff"+cidV0), 0o600); err != nil {
		t.Fatal(err)
	}
	file, err := OpenFile(path)
	if err != nil {
		t.Fatal(err)
	}
	now := time.Now()
	expectState := func(step string, changeErr error, isValid, isFirstDenied, isSecondDenied bool) {
		_, _ = file.Reload(now)
		now = now.Add(unverifiedCompletionDelay)
		_, err := file.Reload(now)
		first, second := file.IsDenied(getKey(cidV0), ""), file.IsDenied(getKey(legacyCID), "")
		if changeErr != nil || (err == nil) != isValid || first != isFirstDenied || second != isSecondDenied {
			t.Errorf("%s (%v): Reload() = %v, and the records are denied: %t, %t", step, changeErr, err, first, second)
		}
	}
	expectState("start", nil, true, true, false)
	expectState("typo", os.WriteFile(path, []byte(cidV0[1:]+"\n"+legacyCID), 0o600), false, true, true)
	expectState("removal", os.Remove(path), false, true, true)
	expectState("valid file", os.WriteFile(path, []byte(legacyCID), 0o600), true, false, true)
}

func FuzzParse(f *testing.F) {
	f.Add("version: 1\n---\n!/ipfs/" + cidV0 + "/a%20*\n" + modernRule + "\n" + legacyRule)
	f.Fuzz(func(t *testing.T, content string) {
		if list, _ := Parse(content + "\n" + cidV1); !list.IsDenied(getKey(cidV1), "") {
			t.Errorf("%q overrides the rule after it", content)
		}
	})
}

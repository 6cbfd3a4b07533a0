package denylist

import (
	"cmp"
	"errors"
	"fmt"
	"net/url"
	"regexp"
	"slices"
	"strings"

	"github.com/ipfs/go-cid"
	"github.com/multiformats/go-multihash"
	"go.yaml.in/yaml/v4"

	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/storage/tree"
)

const (
	maxHeaderBytes = 1 << 20
	formatVersion  = 1
	// maxHashFunctionCount bounds the work of one lookup.
	maxHashFunctionCount = 8
)

var (
	headerEndPattern = regexp.MustCompile(`(?m)^---[ \t]*$`)
	lineEndReplacer  = strings.NewReplacer("\r\n", "\n", "\r", "\n")
)

// Parse returns the valid rules of content, and an error that names the first invalid line, if any.
func Parse(content string) (*List, error) {
	list := &List{
		keyRules: map[record.Key]decision{}, pathRules: map[record.Key][]pathRule{},
		hashedRules: map[string]decision{}, legacyRules: map[record.Key]decision{},
	}
	content = lineEndReplacer.Replace(content)
	var firstErr error
	var lineNumber int32
	if bounds := headerEndPattern.FindStringIndex(content[:min(len(content), maxHeaderBytes)]); bounds != nil {
		header := content[:bounds[0]]
		firstErr, lineNumber, content = checkHeader(header), int32(strings.Count(header, "\n")), content[bounds[1]:]
	}
	for line := range strings.Lines(content) {
		lineNumber++
		fields := strings.Fields(line)
		if len(fields) == 0 || strings.HasPrefix(fields[0], "#") {
			continue
		}
		rule, isAllowed := strings.CutPrefix(fields[0], "!")
		if err := list.addRule(rule, fields[1:], decision{lineNumber, !isAllowed}); err != nil {
			firstErr = cmp.Or(firstErr, fmt.Errorf("line %d: rule %.200q: %w", lineNumber, fields[0], err))
		} else {
			list.ruleCount++
		}
	}
	return list, firstErr
}

func checkHeader(text string) error {
	header := struct {
		Version int `yaml:"version"`
	}{formatVersion}
	if err := yaml.Unmarshal([]byte(text), &header); err != nil {
		return fmt.Errorf("parse the YAML header before \"---\": %w", err)
	}
	if header.Version != formatVersion {
		return fmt.Errorf("the header has version %d, expected %d", header.Version, formatVersion)
	}
	return nil
}

// checkHints rejects the remainder of a path that has an unescaped space. The format defines no hint, so their values are ignored.
func checkHints(hints []string) error {
	for _, hint := range hints {
		if strings.HasPrefix(hint, "#") {
			break
		}
		if !strings.Contains(hint, ":") {
			return fmt.Errorf("the path is followed by %.200q, expected a hint NAME:VALUE; write a space in a path as %%20", hint)
		}
	}
	return nil
}

func (l *List) addRule(rule string, hints []string, effect decision) error {
	if doubleHash, isHashed := strings.CutPrefix(rule, "//"); isHashed {
		return l.addDoubleHash(doubleHash, effect)
	}
	if strings.HasPrefix(rule, "/ipns/") {
		return nil // A gateway resolves no names.
	}
	subject, escapedPath, _ := strings.Cut(strings.TrimPrefix(rule, "/ipfs/"), "/")
	key, err := record.ParseKey(strings.TrimPrefix(subject, `\`)) // sha256sum marks an escaped name with a backslash.
	if err != nil {
		id, err := cid.Decode(subject)
		if err != nil {
			return errors.New("expected a key, a CID, /ipfs/CID[/PATH][*], /ipns/NAME or //DOUBLE-HASH")
		}
		if key, err = tree.ExtractKey(id); err != nil {
			return nil //nolint:nilerr // The rule is valid, but no record has such a CID.
		}
	}
	if escapedPath != "" {
		if err := checkHints(hints); err != nil {
			return err
		}
	}
	escapedPath, isPrefix := strings.CutSuffix(escapedPath, "*")
	path, err := url.PathUnescape(escapedPath)
	if err != nil {
		return err
	}
	path = strings.Join(strings.FieldsFunc(path, func(character rune) bool { return character == '/' }), "/")
	if path == "" && !isPrefix {
		l.keyRules[key] = effect
	} else {
		l.pathRules[key] = append(l.pathRules[key], pathRule{effect, path, isPrefix})
	}
	return nil
}

// addDoubleHash adds both forms of the rule if text is valid as both.
func (l *List) addDoubleHash(text string, effect decision) error {
	digest, legacyErr := record.ParseKey(text)
	if legacyErr == nil {
		l.legacyRules[digest] = effect
	}
	err := l.addMultihash(text, effect)
	if legacyErr != nil && err != nil {
		return fmt.Errorf("expected 64 hexadecimal digits or a base58 multihash: %w", err)
	}
	return nil
}

func (l *List) addMultihash(text string, effect decision) error {
	hash, err := multihash.FromB58String(text)
	if err != nil {
		return err
	}
	decoded, err := multihash.Decode(hash)
	if err != nil {
		return err
	}
	function := hashFunction{decoded.Code, decoded.Length}
	if !slices.Contains(l.hashFunctions, function) {
		if len(l.hashFunctions) == maxHashFunctionCount {
			return fmt.Errorf("the list has more than %d hash functions", maxHashFunctionCount)
		}
		if _, err := multihash.Sum(nil, function.code, function.length); err != nil {
			return err
		}
		l.hashFunctions = append(l.hashFunctions, function)
	}
	l.hashedRules[string(hash)] = effect
	return nil
}

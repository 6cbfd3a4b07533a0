package denylist

import (
	"cmp"
	"errors"
	"fmt"
	"net/url"
	"path"
	"regexp"
	"slices"
	"strings"

	"github.com/ipfs/go-cid"
	"github.com/multiformats/go-multihash"
	"go.yaml.in/yaml/v4"

	"github.com/fenwick-commons/fenwick/internal/core/record"
)

const (
	maxHeaderBytes = 1 << 20
	formatVersion  = 1
	// maxHashFunctionCount bounds the work of one lookup.
	maxHashFunctionCount = 8
	// maxPathWordCount bounds the rules of one line whose path may have unescaped spaces.
	maxPathWordCount = 32
)

var (
	headerEndPattern = regexp.MustCompile(`(?m)^---[ \t]*$`)
	wordPattern      = regexp.MustCompile(`[^\s\pZ\x{85}\v]+`)
	// checksumPattern matches the start of a line of sha256sum. A file name follows, which may look like a rule.
	checksumPattern = regexp.MustCompile(`^\\?[[:xdigit:]]{64} [ *]`)
	lineEndReplacer = strings.NewReplacer("\r\n", "\n", "\r", "\n")
)

// Parse returns the valid rules of content, and an error that names the first invalid line, if any.
func Parse(content string) (*List, error) {
	list := newList()
	content = lineEndReplacer.Replace(content)
	var firstErr error
	var lineNumber int32
	if bounds := headerEndPattern.FindStringIndex(content[:min(len(content), maxHeaderBytes)]); bounds != nil {
		header := content[:bounds[0]]
		firstErr, lineNumber, content = cmp.Or(list.addMisplacedRules(header), checkHeader(header)), int32(strings.Count(header, "\n")), content[bounds[1]:]
	}
	for line := range strings.Lines(content) {
		lineNumber++
		fields := strings.Fields(line)
		if len(fields) == 0 || strings.HasPrefix(fields[0], "#") {
			continue
		}
		rule, isAllowed := strings.CutPrefix(strings.TrimSpace(line), "!")
		if err := list.addLine(rule, decision{lineNumber, !isAllowed}); err != nil {
			firstErr = cmp.Or(firstErr, fmt.Errorf("line %d: rule %.200q: %w", lineNumber, fields[0], err))
		} else {
			list.ruleCount++
		}
	}
	return list, firstErr
}

// addMisplacedRules adds the denying rules that start a line of header, as after a concatenation of two lists, and names the first.
func (l *List) addMisplacedRules(header string) (firstErr error) {
	var lineNumber int32
	for line := range strings.Lines(header) {
		lineNumber++
		if words := strings.Fields(line); len(words) > 0 && strings.HasPrefix(line, words[0]) && isRuleRecognized(l.addRule(words[0], decision{lineNumber, true})) {
			firstErr = cmp.Or(firstErr, fmt.Errorf("line %d: rule %.200q is in the header; move it below \"---\"", lineNumber, words[0]))
		}
	}
	return firstErr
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

// addLine adds the rule at the start of line. The words after it are hints or a comment, but may be meant as more of its path, or as
// further rules. A denying line has those meanings too, even if it is invalid.
func (l *List) addLine(line string, effect decision) error {
	words := strings.Fields(line)
	switch {
	case len(words) == 0 || !strings.HasPrefix(line, words[0]):
		return errors.New("expected a rule directly after \"!\"")
	case len(words) == 1:
		return l.addRule(words[0], effect)
	case checksumPattern.MatchString(line):
		if key, err := record.ParseKey(strings.TrimPrefix(words[0], `\`)); err == nil && effect.isDenied && !strings.HasPrefix(words[1], "#") {
			l.checksumLines = append(l.checksumLines, checksumLine{effect.lineNumber, key})
		}
		return l.addRule(words[0], effect)
	}
	hints := words[1:]
	if index := slices.IndexFunc(hints, func(word string) bool { return strings.HasPrefix(word, "#") }); index >= 0 {
		hints = hints[:index]
	}
	_, escapedPath := splitRule(words[0])
	otherRules, hintErr := checkHints(hints, escapedPath != "")
	if !effect.isDenied && hintErr != nil {
		return hintErr
	}
	if effect.isDenied && (escapedPath != "" || strings.HasSuffix(words[0], "/")) {
		for _, bounds := range wordPattern.FindAllStringIndex(line, maxPathWordCount) {
			if bounds[0] > 0 && bounds[1] < len(line) {
				otherRules = append(otherRules, line[:bounds[1]])
			}
		}
		otherRules = append(otherRules, line)
	}
	for _, rule := range otherRules {
		_ = l.addRule(rule, effect) // The other meanings need not be valid.
	}
	if errors.Is(hintErr, errUnescapedSpace) {
		return hintErr // The first word alone is an unrelated path.
	}
	return cmp.Or(l.addRule(words[0], effect), hintErr)
}

var errUnescapedSpace = errors.New("expected a hint NAME:VALUE; write a space in a path as %20")

// checkHints rejects the words that are rules, which it returns, and the remainder of a path. The format defines no hint, so their values are ignored.
func checkHints(hints []string, followsPath bool) (rules []string, err error) {
	for _, hint := range hints {
		if isRuleRecognized(newList().addRule(hint, decision{})) {
			rules, err = append(rules, hint), cmp.Or(err, fmt.Errorf("it is followed by the rule %.200q, expected one rule on each line", hint))
		} else if followsPath && !strings.Contains(hint, ":") {
			err = cmp.Or(err, fmt.Errorf("the path is followed by %.200q, %w", hint, errUnescapedSpace))
		}
	}
	return rules, err
}

// splitRule returns the key or CID of rule, and what follows its slash. A double hash has neither.
func splitRule(rule string) (subject, escapedPath string) {
	if strings.HasPrefix(rule, "//") || strings.HasPrefix(rule, "/ipns/") {
		return "", ""
	}
	subject, escapedPath, _ = strings.Cut(strings.TrimPrefix(rule, "/ipfs/"), "/")
	return subject, escapedPath
}

var errURLSuffix = errors.New(`expected no query or fragment; write "?" in a name as %3F, and "#" as %23`)

// isRuleRecognized reports whether addRule, which returned err, was given a rule and not other text.
func isRuleRecognized(err error) bool { return err == nil || errors.Is(err, errURLSuffix) }

// addRule adds both meanings of a denying rule with "?" or "#", which may start the query or fragment of a copied URL, or be part of a name.
func (l *List) addRule(rule string, effect decision) error {
	suffixIndex := strings.IndexAny(rule, "?#")
	if suffixIndex < 0 || strings.HasPrefix(rule, "/ipns/") {
		return l.addLiteralRule(rule, effect)
	}
	target := l
	if !effect.isDenied {
		target = newList() // An ambiguous exception opens nothing.
	}
	_ = target.addLiteralRule(rule, effect) // It is invalid if the suffix follows the CID.
	return cmp.Or(target.addLiteralRule(rule[:suffixIndex], effect), errURLSuffix)
}

func (l *List) addLiteralRule(rule string, effect decision) error {
	if doubleHash, isHashed := strings.CutPrefix(rule, "//"); isHashed {
		return l.addDoubleHash(doubleHash, effect)
	}
	if strings.HasPrefix(rule, "/ipns/") {
		return nil // A gateway resolves no names.
	}
	subject, escapedPath := splitRule(rule)
	key, err := record.ParseKey(strings.TrimPrefix(subject, `\`)) // sha256sum marks an escaped name with a backslash.
	if err != nil {
		id, err := cid.Decode(subject)
		if err != nil {
			return errors.New("expected a key, a CID, /ipfs/CID[/PATH][*], /ipns/NAME or //DOUBLE-HASH")
		}
		var hasKey bool
		if key, hasKey = findBlockKey(id); !hasKey {
			return nil // The rule is valid, but a gateway serves no such CID.
		}
	}
	escapedPath, isPrefix := strings.CutSuffix(escapedPath, "*")
	names, err := url.PathUnescape(escapedPath)
	if err != nil && !effect.isDenied {
		return err
	} else if err != nil {
		names = escapedPath // It is probably a name with a percent sign.
	}
	if pattern := (pathPattern{cleanPath(names, isPrefix), isPrefix}); pattern == (pathPattern{}) {
		l.keyRules[key] = effect
	} else {
		l.pathRules[key] = append(l.pathRules[key], pathRule{effect, pattern})
	}
	return err
}

// cleanPath removes empty and dot segments, as the gateway does in a URL. The last segment of a prefix is only the start of a name.
func cleanPath(names string, isPrefix bool) string {
	var partialName string
	if isPrefix {
		names, partialName = path.Split(names)
	}
	return strings.Trim(strings.TrimSuffix(path.Clean("/"+names), "/")+"/"+partialName, "/")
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

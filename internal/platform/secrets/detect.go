package secrets

import (
	"bytes"
	"encoding/base64"
	"encoding/hex"
	"encoding/json"
	"regexp"
	"slices"
	"strings"

	"github.com/pelletier/go-toml/v2"

	"github.com/fenwick-commons/fenwick/internal/core/invitation"
)

const (
	// maxKeyFileBytes is the size below which a file is also tested as a whole.
	maxKeyFileBytes = 64 << 10
	// MaxSecretBytes is how many bytes, from its first, decide whether a secret is embedded in other content.
	MaxSecretBytes = 8 << 10
)

// kind names a secret in an error. The zero value means none.
type kind string

const (
	kindPrivateKey kind = "a private key"
	kindToken      kind = "a gateway token"
	kindInvitation kind = "an invitation code"
)

// format recognizes one encoding of a secret. Only content that has marker is passed to isSecret, which is slower than a search.
type format struct {
	kind     kind
	marker   string
	isSecret func(content []byte) bool
}

func compileMatcher(pattern string) func([]byte) bool { return regexp.MustCompile(pattern).Match }

// embeddedFormats apply at any offset. Their isSecret receives the content from marker on.
var embeddedFormats = []format{
	{kindPrivateKey, "-----BEGIN ", isArmoredKey},
	{kindPrivateKey, "AGE-SECRET-KEY-1", compileMatcher(`^AGE-SECRET-KEY-1[02-9AC-HJ-NP-Z]{58}\b`)},
	{kindToken, TokenPrefix, compileMatcher(`^` + TokenPrefix + `[A-Z2-7]{26}\b`)},
	{kindToken, "FENWICK_TOKEN", isTokenAssignment},
}

// fileFormats apply to a whole file below maxKeyFileBytes.
var fileFormats = []format{
	{kindToken, "", isUnprefixedToken},
	{kindToken, "gateway", hasGatewayToken},
	{kindInvitation, "fenwick1", hasInvitation},
	{kindPrivateKey, "", isBinaryKey},
	{kindPrivateKey, "", isOpenPGPKey},
	{kindPrivateKey, encodedArmorPrefix, hasEncodedKey},
	{kindPrivateKey, "", compileMatcher(`^PuTTY-User-Key-File-\d: (?s:.*)\nPrivate-Lines: \d+\s+[\w+/]{40}`)},
	{kindPrivateKey, "", compileMatcher(`^(Created: .*\n)?(Key: )?\((\d+:)?(protected-)?private-key ?\(`)}, // GnuPG.
	{kindPrivateKey, `"PrivKey"`, compileMatcher(`"PrivKey": *"CA[\w+/]{80}`)},                             // Kubo's configuration.
	{kindPrivateKey, `"kty"`, isJSONWebKey},
}

// credentialNames are the files that Fenwick writes. One that is damaged may still reveal its secret.
var credentialNames = map[string]kind{"node.key": kindPrivateKey, "authority.key": kindPrivateKey, "admin.token": kindToken}

// findEmbedded returns the kind of a secret that starts in content before endOffset.
func findEmbedded(content []byte, endOffset int) kind {
	for _, candidate := range embeddedFormats {
		for offset := 0; ; offset++ {
			index := bytes.Index(content[offset:], []byte(candidate.marker))
			if offset += index; index < 0 || offset >= endOffset {
				break
			}
			if candidate.isSecret(content[offset:min(len(content), offset+MaxSecretBytes)]) {
				return candidate.kind
			}
		}
	}
	return ""
}

// findInFile returns the kind of a secret in the whole content of a file whose last path component is name.
func findInFile(name string, content []byte) kind {
	if len(content) >= maxKeyFileBytes {
		return findEmbedded(content, len(content))
	}
	if bytes.HasPrefix(content, []byte("\xff\xfe")) || bytes.HasPrefix(content, []byte("\xfe\xff")) {
		content = bytes.ReplaceAll(content[2:], []byte{0}, nil) // ASCII text in UTF-16.
	}
	content = bytes.TrimPrefix(content, []byte("\ufeff"))
	if found := credentialNames[strings.ToLower(name)]; found != "" && len(bytes.TrimSpace(content)) > 0 {
		return found
	}
	for _, candidate := range fileFormats {
		if bytes.Contains(content, []byte(candidate.marker)) && candidate.isSecret(content) {
			return candidate.kind
		}
	}
	return findEmbedded(content, len(content))
}

var (
	armorHeaderPattern = regexp.MustCompile(`^-----BEGIN [A-Z0-9 ]{0,32}PRIVATE KEY( BLOCK)?-----`)
	// base64LinePattern matches every line of a key but a short last one, and no word of prose.
	base64LinePattern   = regexp.MustCompile(`[A-Za-z0-9+/]{40,}`)
	encodedArmorPattern = regexp.MustCompile(encodedArmorPrefix + `[A-Za-z0-9+/\r\n]+`)
	escapeReplacer      = strings.NewReplacer(`\n`, "\n", `\r`, "\n", `\/`, "/", `\u002B`, "+", `\u002b`, "+")
)

// isArmoredKey reports whether content starts with a PEM, OpenSSH or OpenPGP private key, which may be indented, quoted or escaped.
// A header alone is none, nor is an abbreviated example.
func isArmoredKey(content []byte) bool {
	header := armorHeaderPattern.Find(content)
	if header == nil {
		return false
	}
	body, _, _ := bytes.Cut(content[len(header):], []byte("-----"))
	lines := base64LinePattern.FindAllString(escapeReplacer.Replace(string(body)), -1)
	remainingBytes := base64.RawStdEncoding.DecodedLen(len(strings.Join(lines, "")))
	if bytes.Contains(body, []byte("Proc-Type: 4,ENCRYPTED")) {
		return remainingBytes >= 96
	}
	for _, line := range lines { // A comment may precede the key.
		// No key starts with "+" or "/", but a line of a patch or a comment does. The pattern admits only valid digits.
		start, _ := base64.RawStdEncoding.DecodeString((strings.TrimLeft(line, "+/") + line)[:40])
		if minBytes, isKey := getMinKeyBytes(start); isKey && remainingBytes >= minBytes {
			return true
		}
		remainingBytes -= base64.RawStdEncoding.DecodedLen(len(line))
	}
	return false
}

// encodedArmorPrefix is the start of "-----BEGIN " in base64.
const encodedArmorPrefix = "LS0tLS1CRUdJTi"

// hasEncodedKey recognizes the base64 of a key file, as in a kubeconfig or the attachment of an email.
func hasEncodedKey(content []byte) bool {
	return slices.ContainsFunc(encodedArmorPattern.FindAll(content, -1), func(encoded []byte) bool {
		decoded, _ := base64.RawStdEncoding.AppendDecode(nil, encoded) // It returns the bytes before an error.
		return findEmbedded(decoded, len(decoded)) != ""
	})
}

// getMinKeyBytes returns the size from which a key that begins with the 30 bytes of start is not an abbreviation.
func getMinKeyBytes(start []byte) (minBytes int, isKey bool) {
	const sequenceTag, lastLineBytes = 0x30, 30
	switch {
	case start[0] == sequenceTag && start[1] < 0x80:
		return max(int(start[1])-lastLineBytes, 48), true
	case start[0] == sequenceTag && start[1] == 0x81:
		return int(start[2]) - lastLineBytes, true
	case start[0] == sequenceTag && start[1] == 0x82:
		return min(int(start[2])<<8|int(start[3])-lastLineBytes, 384), true
	}
	// OpenPGP's packet of a secret key has these tags.
	return 192, bytes.HasPrefix(start, []byte("openssh-key-v1\x00")) || slices.Contains([]byte{0x94, 0x95, 0xc5}, start[0])
}

// keyBagPrefix starts the object identifiers of a plain and of an encrypted key in PKCS #12, which end with 1 and 2.
const keyBagPrefix = "\x2a\x86\x48\x86\xf7\x0d\x01\x0c\x0a\x01"

// derKeyPattern matches the hexadecimal start of PKCS #8, PKCS #1, SEC 1 and encrypted PKCS #8. crypto/x509 parses only some algorithms and curves.
var derKeyPattern = regexp.MustCompile(`^30([0-7].|81..|82....)(0201(0030(..|82....)06|01300506032b65|0002(41|81|82)|0104(1[c-f]|[23].|4[0-2]))|30(..|81..)060[9a]2a864886f70d01(05|0c01))`)

// isBinaryKey recognizes DER, PKCS #12 and an Ed25519 key of libp2p.
func isBinaryKey(content []byte) bool {
	if !bytes.HasPrefix(content, []byte{0x30}) {
		return len(content) == 68 && bytes.HasPrefix(content, []byte("\x08\x01\x12\x40"))
	}
	return derKeyPattern.MatchString(hex.EncodeToString(content[:min(len(content), 32)])) ||
		bytes.Contains(content, []byte(keyBagPrefix+"\x01")) || bytes.Contains(content, []byte(keyBagPrefix+"\x02"))
}

// isOpenPGPKey recognizes the output of "gpg --export-secret-keys": a packet with a secret key, and then one with a user ID or a signature.
func isOpenPGPKey(content []byte) bool {
	if len(content) < 64 {
		return false
	}
	var offset, length int
	switch tag, first, second := content[0], int(content[1]), int(content[2]); {
	case tag == 0x94 || tag == 0xc5 && first < 192:
		offset, length = 2, first
	case tag == 0x95:
		offset, length = 3, first<<8|second
	case tag == 0xc5:
		offset, length = 3, (first-192)<<8+second+192
	default:
		return false
	}
	const versions, algorithms, nextTags = "\x04\x05\x06", "\x01\x11\x13\x16\x1b\x1c", "\xb4\xcd\xc2"
	return offset+length < len(content) && strings.IndexByte(versions, content[offset]) >= 0 &&
		strings.IndexByte(algorithms, content[offset+5]) >= 0 && strings.IndexByte(nextTags, content[offset+length]) >= 0
}

var (
	assignmentPattern      = regexp.MustCompile(`^FENWICK_TOKEN["' ]*[=:]?["' ]*([A-Z2-7]{26})\b`)
	privateExponentPattern = regexp.MustCompile(`"d"\s*:\s*"[\w-]{43,}"`)
	unprefixedTokenPattern = regexp.MustCompile(`^[A-Z2-7]{26}\s*$`)
	invitationPattern      = regexp.MustCompile(`fenwick1[a-z2-7]+`)
)

func isJSONWebKey(content []byte) bool {
	return privateExponentPattern.Match(content) && json.Valid(content)
}

// isUnprefixedToken recognizes an administration token that was created without TokenPrefix. Letters alone may be ordinary text.
func isUnprefixedToken(content []byte) bool {
	return unprefixedTokenPattern.Match(content) && bytes.ContainsAny(content, "234567") && bytes.ContainsAny(content, "GHIJKLMNOPQRSTUVWXYZ")
}

// isTokenAssignment recognizes such a token as the value of the variable, as in a shell's profile or history.
func isTokenAssignment(content []byte) bool {
	match := assignmentPattern.FindSubmatch(content)
	return match != nil && isUnprefixedToken(match[1])
}

// hasGatewayToken recognizes a node's configuration that sets gateway.token.
func hasGatewayToken(content []byte) bool {
	var config struct{ Gateway struct{ Token string } }
	return toml.Unmarshal(content, &config) == nil && config.Gateway.Token != ""
}

func hasInvitation(content []byte) bool {
	return slices.ContainsFunc(invitationPattern.FindAll(content, -1), func(code []byte) bool {
		_, err := invitation.Parse(string(code))
		return err == nil
	})
}

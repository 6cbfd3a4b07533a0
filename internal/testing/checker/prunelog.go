package checker

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"
)

// The format of docs/prune-log.md.
const (
	logMagic           = "fenwick-prunelog"
	termsDomain        = "fenwick certificate v2\x00"
	statementDomain    = "fenwick statement v1\x00"
	checkpointSize     = 152
	ringPrefixesDomain = "fenwick ring prefixes v1\x00"
	commitMarker       = "--fenwick-commit"
	certificateDomain  = "fenwick certificate v1\x00"
	entryDomain        = "fenwick prune log entry v1\x00"
	proofDomain        = "fenwick proof v1\x00"
	minEntrySize       = 125
	maxEntrySize       = 1 << 20
	maxBatchCount      = 8192
	checksumSize       = 4
)

// readAuthority returns the authority's public key from a network file.
func readAuthority(networkPath string) (Hash, error) {
	var network struct{ Authority Hash }
	text, err := os.ReadFile(networkPath)
	if err == nil {
		err = json.Unmarshal(bytes.TrimPrefix(text, []byte("\uFEFF")), &network)
	}
	if err == nil && network.Authority == (Hash{}) {
		err = errors.New(`no field "authority"`)
	}
	if err != nil {
		return Hash{}, fmt.Errorf("read network file %s: %w", networkPath, err)
	}
	return network.Authority, nil
}

// fieldReader consumes big-endian fields. Past the end it returns zeros and sets isShort.
type fieldReader struct {
	rest    []byte
	isShort bool
}

func (r *fieldReader) readBytes(size int) []byte {
	if size > len(r.rest) {
		r.rest, r.isShort = nil, true
		return make([]byte, size)
	}
	field := r.rest[:size]
	r.rest = r.rest[size:]
	return field
}

func (r *fieldReader) readHash() Hash     { return Hash(r.readBytes(len(Hash{}))) }
func (r *fieldReader) readUint32() uint32 { return binary.BigEndian.Uint32(r.readBytes(4)) }
func (r *fieldReader) readUint64() uint64 { return binary.BigEndian.Uint64(r.readBytes(8)) }
func (r *fieldReader) readTime() time.Time {
	return time.Unix(0, int64(r.readUint64()))
}
func (r *fieldReader) readBitmap(bitCount int) bitmap { return r.readBytes((bitCount + 7) / 8) }

type certificate struct{ publicKey, position, issuer Hash }

// logParser verifies the files of one node's log in order.
type logParser struct {
	authority Hash
	audits    []Audit
	// The fields below describe the current file, and its last entry so far.
	pruner       certificate
	chain        uint64
	fileIndex    uint32
	previousHash Hash
	isSealed     bool
	version      uint32
	// ringPrefixes has the latest ring assignment of each party.
	ringPrefixes map[certificate][]byte
	// intents maps entry numbers to indexes into audits.
	intents map[uint32]int
}

// readPruneLog parses the log in directory. It leaves the number of proofs per deletion to Judge.
func readPruneLog(directory string, authority Hash) PruneLog {
	files, err := os.ReadDir(directory)
	parser := &logParser{authority: authority}
	for _, file := range files {
		if strings.HasPrefix(file.Name(), ".") || !strings.HasSuffix(file.Name(), ".log") {
			continue
		}
		if err = parser.parseFile(filepath.Join(directory, file.Name())); err != nil {
			break
		}
	}
	return PruneLog{Audits: parser.audits, Err: err}
}

func hasValidChecksum(data []byte) bool {
	end := len(data) - checksumSize
	return crc32.ChecksumIEEE(data[:end]) == binary.BigEndian.Uint32(data[end:])
}

// cutEntry returns the intact entry at the start of content, or nil.
func cutEntry(content []byte) []byte {
	length := int((&fieldReader{rest: content}).readUint32())
	if length < minEntrySize || length > min(maxEntrySize, len(content)) || !hasValidChecksum(content[:length]) {
		return nil
	}
	return content[:length]
}

func (p *logParser) parseFile(path string) error {
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	preamble := &fieldReader{rest: content}
	magic, version := string(preamble.readBytes(len(logMagic))), preamble.readUint32()
	preambleSize := len(logMagic) + 4 + checksumSize
	if len(content) < preambleSize || magic != logMagic || version < 1 || version > 3 ||
		!hasValidChecksum(content[:preambleSize]) || cutEntry(content[preambleSize:]) == nil {
		return fmt.Errorf("%s: no intact preamble and header of format version 1 to 3", path)
	}
	p.version, p.ringPrefixes = version, map[certificate][]byte{}
	content = content[preambleSize:]
	for number := uint32(0); ; number++ {
		for bytes.HasPrefix(content, []byte(commitMarker)) {
			content = content[len(commitMarker):]
		}
		location := fmt.Sprintf("%s entry %d", path, number)
		entry := cutEntry(content)
		if entry == nil {
			if bytes.Contains(content, []byte(commitMarker)) || len(content) == len(commitMarker) && !slices.Contains(content, 0) {
				return fmt.Errorf("%s: committed bytes are damaged", location)
			}
			return nil
		}
		if err := p.parseEntry(entry, number, location); err != nil {
			return fmt.Errorf("%s: %w", location, err)
		}
		content = content[len(entry):]
	}
}

func (p *logParser) parseEntry(entry []byte, number uint32, location string) (err error) {
	signed := entry[:len(entry)-ed25519.SignatureSize-checksumSize]
	entryHash, fields := Hash(sha256.Sum256(signed)), &fieldReader{rest: signed[4:]}
	entryType, statedNumber, loggedAt := fields.readBytes(1)[0], fields.readUint32(), fields.readTime()
	fields.readUint64() // uptime
	previousHash := fields.readHash()
	switch {
	case statedNumber != number || (entryType == 'H') != (number == 0):
		return fmt.Errorf("type %q with number %d is out of order", entryType, statedNumber)
	case entryType == 'H':
		err = p.parseHeader(fields, previousHash)
	case p.isSealed || previousHash != p.previousHash:
		return errors.New("does not continue the hash chain")
	case entryType == 'I':
		p.intents[number] = len(p.audits)
		err = p.parseIntent(fields, Audit{Location: location, EntryHash: entryHash, Pruner: p.pruner.position, Proofs: map[Hash]bitmap{}})
	case entryType == 'O':
		err = p.parseOutcome(fields, loggedAt)
	case entryType != 'S':
		return fmt.Errorf("unknown type %q", entryType)
	}
	p.previousHash, p.isSealed = entryHash, entryType == 'S'
	switch {
	case err != nil:
		return err
	case fields.isShort || len(fields.rest) > 0:
		return errors.New("body has the wrong length")
	case !verifySignature(p.pruner.publicKey, entry[len(signed):][:ed25519.SignatureSize], []byte(entryDomain), entryHash[:]):
		return errors.New("the pruner's signature is invalid")
	}
	return nil
}

func verifySignature(publicKey Hash, signature []byte, messageParts ...[]byte) bool {
	return ed25519.Verify(publicKey[:], slices.Concat(messageParts...), signature)
}

func (p *logParser) parseCertificate(fields *fieldReader) (certificate, error) {
	parsed := certificate{publicKey: fields.readHash(), position: fields.readHash(), issuer: p.authority}
	signature, domain, isPermitted := fields.readBytes(ed25519.SignatureSize), certificateDomain, true
	var terms []byte
	if p.version >= 3 {
		terms = fields.readBytes(int(binary.BigEndian.Uint16(fields.readBytes(2))))
	}
	if len(terms) > 0 {
		domain = termsDomain
		parsed.issuer, isPermitted = p.findIssuer(&fieldReader{rest: terms})
	}
	if !isPermitted || !verifySignature(parsed.issuer, signature, []byte(domain), p.authority[:], parsed.publicKey[:], parsed.position[:], terms) {
		return parsed, fmt.Errorf("the certificate of %s is invalid", parsed.position)
	}
	return parsed, nil
}

// findIssuer returns the key that must have signed a certificate with terms, and whether that key may sign it.
func (p *logParser) findIssuer(terms *fieldReader) (issuer Hash, isPermitted bool) {
	const registrarRole = 3
	serial, issuedAt, _ := terms.readUint64(), int64(terms.readUint64()), terms.readUint64()
	terms.readBytes(int(terms.readBytes(1)[0]))
	if hasDelegation := terms.readBytes(1)[0] != 0; !hasDelegation {
		return p.authority, !terms.isShort
	}
	content, signature := terms.readBytes(65), terms.readBytes(ed25519.SignatureSize)
	delegation := &fieldReader{rest: content}
	role, issuer, _ := delegation.readBytes(1)[0], delegation.readHash(), delegation.readUint64()
	expiresAt, firstSerial, lastSerial := int64(delegation.readUint64()), delegation.readUint64(), delegation.readUint64()
	return issuer, role == registrarRole && issuedAt <= expiresAt && firstSerial <= serial && serial <= lastSerial &&
		verifySignature(p.authority, signature, []byte(statementDomain), p.authority[:], content)
}

// readAddedCount reads a count that version 3 has added.
func (p *logParser) readAddedCount(fields *fieldReader) int {
	if p.version < 3 {
		return 0
	}
	return int(fields.readBytes(1)[0])
}

func (p *logParser) parseHeader(fields *fieldReader, previousHash Hash) error {
	if network := fields.readHash(); network != p.authority {
		return fmt.Errorf("network is %s, expected %s", network, p.authority)
	}
	pruner, err := p.parseCertificate(fields)
	chain, fileIndex, _ := fields.readUint64(), fields.readUint32(), fields.readUint64()
	isFirst := p.intents == nil
	if err == nil && !isFirst && (!p.isSealed || pruner != p.pruner || chain != p.chain || fileIndex != p.fileIndex+1 || previousHash != p.previousHash) {
		err = errors.New("does not continue the previous file")
	}
	p.pruner, p.chain, p.fileIndex, p.intents = pruner, chain, fileIndex, map[uint32]int{}
	return err
}

func (p *logParser) parseIntent(fields *fieldReader, audit Audit) error {
	audit.Nonce, audit.ChallengedAt = fields.readHash(), fields.readTime()
	keyCount, proofCount := int(fields.readUint32()), int(fields.readBytes(1)[0])
	if keyCount < 1 || keyCount > maxBatchCount {
		return fmt.Errorf("%d keys, expected 1 to %d", keyCount, maxBatchCount)
	}
	var publicKeys []Hash
	var parties []certificate
	var groupBytes []byte
	for range groupSize {
		member, err := p.parseCertificate(fields)
		if err != nil {
			return err
		}
		if slices.Contains(audit.Group, member.position) || slices.Contains(publicKeys, member.publicKey) || member.publicKey == p.pruner.publicKey {
			return fmt.Errorf("group member %s is a duplicate or the pruner", member.position)
		}
		parties = append(parties, member)
		audit.Group, publicKeys, groupBytes = append(audit.Group, member.position), append(publicKeys, member.publicKey), append(groupBytes, member.position[:]...)
	}
	checkpoints := make([][]byte, p.readAddedCount(fields))
	for index := range checkpoints {
		checkpoints[index] = fields.readBytes(checkpointSize)
	}
	for range keyCount {
		audit.Keys, audit.Digests = append(audit.Keys, fields.readHash()), append(audit.Digests, fields.readHash())
	}
	for range proofCount {
		memberIndex, signature, held := int(fields.readBytes(1)[0]), fields.readBytes(ed25519.SignatureSize), fields.readBitmap(keyCount)
		if memberIndex >= groupSize || audit.Proofs[audit.Group[memberIndex]] != nil {
			return fmt.Errorf("prover index %d is out of range or repeated", memberIndex)
		}
		prover, heldHash := audit.Group[memberIndex], sha256.New()
		for index := range keyCount {
			if held.hasBit(index) {
				heldHash.Write(audit.Keys[index][:])
				heldHash.Write(audit.Digests[index][:])
			}
		}
		cited, suffix := fields.readBitmap(len(checkpoints)), slices.Clone(groupBytes)
		for index, checkpoint := range checkpoints {
			if cited.hasBit(index) {
				suffix = append(suffix, checkpoint...)
			}
		}
		if !verifySignature(publicKeys[memberIndex], signature, []byte(proofDomain), p.authority[:], audit.Pruner[:], prover[:], audit.Nonce[:], heldHash.Sum(nil), suffix) {
			return fmt.Errorf("the proof of %s is invalid", prover)
		}
		audit.Proofs[prover] = held
	}
	p.audits = append(p.audits, audit)
	if p.version == 2 || p.version == 3 && len(fields.rest)+len(p.ringPrefixes) > 0 {
		return p.parseRingAssignments(fields, append(parties, p.pruner))
	}
	return nil
}

// parseRingAssignments leaves it to Judge whether the group is on the ring of each key.
func (p *logParser) parseRingAssignments(fields *fieldReader, parties []certificate) error {
	for index, party := range parties {
		if len(fields.rest) > 0 && int(fields.rest[0]) == index {
			size, signature := int(binary.BigEndian.Uint16(fields.readBytes(3)[1:])), fields.readBytes(ed25519.SignatureSize)
			p.ringPrefixes[party] = fields.readBytes(size)
			if !verifySignature(party.issuer, signature, []byte(ringPrefixesDomain), p.authority[:], party.publicKey[:], party.position[:], p.ringPrefixes[party]) {
				return fmt.Errorf("the ring assignment of %s is invalid", party.position)
			}
		}
		if p.ringPrefixes[party] == nil {
			return fmt.Errorf("%s has no ring assignment", party.position)
		}
	}
	return nil
}

func (p *logParser) parseOutcome(fields *fieldReader, loggedAt time.Time) error {
	number := fields.readUint32()
	index, isOpen := p.intents[number]
	if !isOpen {
		return fmt.Errorf("entry %d is not an intent without an outcome", number)
	}
	delete(p.intents, number)
	audit := &p.audits[index]
	audit.DecidedAt, audit.OutcomeLoggedAt, audit.ChangedGroups = fields.readTime(), loggedAt, map[int][]Hash{}
	for range p.readAddedCount(fields) {
		start, end, group := int(fields.readUint32()), int(fields.readUint32()), make([]Hash, groupSize)
		for memberIndex := range group {
			group[memberIndex] = fields.readHash()
		}
		for keyIndex := start; keyIndex < min(end, len(audit.Keys)); keyIndex++ {
			audit.ChangedGroups[keyIndex] = group
		}
	}
	audit.Deleted = fields.readBitmap(len(audit.Keys))
	return nil
}

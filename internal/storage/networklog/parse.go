package networklog

import (
	"bytes"
	"errors"
	"fmt"
	"iter"
	"slices"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/proof"
)

// Log is a verified network log. It is immutable.
type Log struct {
	*Outline
	// UnsignedSize is the number of ignored bytes after the last checkpoint.
	UnsignedSize int

	members map[placement.Position]*memberHistory
	// ring has every member that the log names.
	ring *placement.Ring
}

// RecordedHead is a head with the time of the checkpoint that follows it.
type RecordedHead struct {
	proof.LogHead
	Time time.Duration
}

type memberHistory struct {
	holder placement.Holder
	// changes and heads are in order of time.
	changes []stateChange
	heads   []RecordedHead
}

type stateChange struct {
	time  time.Duration
	state State
	// takeovers has those up to the next change.
	takeovers []takeover
}

// splitEntries returns the entries of content up to the first that is torn or of an unknown type.
func splitEntries(content []byte) (entries [][]byte) {
	for len(content) >= entryPrefixSize {
		size, kind := int(byteOrder.Uint32(content)), getKind(content)
		isKnown := slices.Contains([]byte{kindHeader, kindMember, kindTakeover, kindHeads, kindWitnessed}, kind) ||
			kind == kindCheckpoint && size == checkpointEntrySize
		if !isKnown || size < entryPrefixSize || size > len(content) {
			break
		}
		entries, content = append(entries, content[:size]), content[size:]
	}
	return entries
}

func getKind(entry []byte) byte { return entry[entryPrefixSize-1] }

func decodeCheckpoint(entry []byte) proof.NotaryCheckpoint {
	return proof.DecodeNotaryCheckpoint([proof.NotaryCheckpointSize]byte(entry[entryPrefixSize:]))
}

type header struct {
	authority  identity.PublicKey
	id         proof.NetworkLogID
	delegation identity.Delegation
}

func decodeHeader(entries [][]byte) (decoded header, err error) {
	const fixedSize = 4 + 32 + 32 + 8
	if len(entries) == 0 || getKind(entries[0]) != kindHeader {
		return header{}, errors.New("the file does not start with the header of a network log")
	}
	body, hasMagic := bytes.CutPrefix(entries[0][entryPrefixSize:], []byte(magic))
	if !hasMagic || len(body) < fixedSize {
		return header{}, errors.New("the header of the network log is malformed")
	}
	if version := byteOrder.Uint32(body); version != formatVersion {
		return header{}, fmt.Errorf("the network log has format version %d, this build supports %d", version, formatVersion)
	}
	decoded.authority = identity.PublicKey(body[4:])
	decoded.id = proof.NetworkLogID{Notary: identity.PublicKey(body[36:]), StartedAt: int64(byteOrder.Uint64(body[68:]))}
	if len(body) > fixedSize {
		err = decoded.delegation.UnmarshalBinary(body[fixedSize:])
	}
	return decoded, err
}

// MaxHeaderSize bounds the first entry of a valid log.
const MaxHeaderSize = 512

// Identify returns the ID in the header at the start of content. It verifies nothing.
func Identify(content []byte) (proof.NetworkLogID, error) {
	first, err := decodeHeader(splitEntries(content))
	return first.id, err
}

// HasValidHeader reports whether content starts with the header of a log of a notary of network.
func HasValidHeader(content []byte, network *identity.Network) bool {
	first, err := decodeHeader(splitEntries(content))
	return err == nil && first.authority == network.Authority && isAppointed(network, first.id.Notary, first.delegation)
}

// walkUpdates passes each verified checkpoint to visit, with the entries since the previous one or the header.
// It returns the size of the log up to the last of those checkpoints.
func (h *header) walkUpdates(entries [][]byte, visit func(proof.NotaryCheckpoint, [][]byte) error) (signedSize int, _ error) {
	var tree merkleTree
	size, firstIndex := 0, 1
	for index, entry := range entries {
		size += len(entry)
		if getKind(entry) == kindCheckpoint {
			checkpoint := decodeCheckpoint(entry)
			if !checkpoint.Verify(h.authority) {
				break // A crash has torn it.
			}
			if checkpoint.Log != h.id || checkpoint.EntryCount != tree.entryCount || checkpoint.Root != tree.computeRoot() {
				return 0, fmt.Errorf("the checkpoint in entry %d does not match the entries before it: the log was altered", index)
			}
			if err := visit(checkpoint, entries[firstIndex:index]); err != nil {
				return 0, fmt.Errorf("entries %d to %d: %w", firstIndex, index, err)
			}
			signedSize, firstIndex = size, index+1
		}
		tree.addEntry(entry)
	}
	if signedSize == 0 {
		return 0, errors.New("the network log has no signed checkpoint")
	}
	return signedSize, nil
}

// TrimUnsigned returns content up to its last checkpoint, or an error unless it is consistent with its own header.
func TrimUnsigned(content []byte) ([]byte, error) {
	entries := splitEntries(content)
	first, err := decodeHeader(entries)
	if err != nil {
		return nil, err
	}
	signedSize, err := first.walkUpdates(entries, func(proof.NotaryCheckpoint, [][]byte) error { return nil })
	return content[:signedSize], err
}

// Parse verifies content as the log of a notary of network.
func Parse(content []byte, network *identity.Network) (*Log, error) {
	entries := splitEntries(content)
	first, err := decodeHeader(entries)
	switch {
	case err != nil:
		return nil, err
	case len(content) > MaxFileSize:
		return nil, fmt.Errorf("the network log exceeds the limit of %d bytes", MaxFileSize)
	case first.authority != network.Authority:
		return nil, fmt.Errorf("the log belongs to network %s, expected %s", first.authority, network.Authority)
	case !isAppointed(network, first.id.Notary, first.delegation):
		return nil, fmt.Errorf("%s is not a notary of this network", first.id.Notary)
	}
	log := &Log{
		Outline: &Outline{ID: first.id, tolerance: network.DepartureTimeout()},
		members: map[placement.Position]*memberHistory{},
	}
	state := parser{log: log, network: network, references: make([]*memberHistory, len(entries))}
	signedSize, err := first.walkUpdates(entries, state.applyUpdate)
	if err != nil {
		return nil, err
	}
	holders := make([]placement.Holder, 0, len(log.members))
	for _, member := range log.members {
		holders = append(holders, member.holder)
	}
	log.UnsignedSize, log.ring = len(content)-signedSize, placement.NewRings(network.GetRingCount(), holders)
	return log, nil
}

type parser struct {
	log     *Log
	network *identity.Network
	// references has the member of each member entry so far, by the index of the entry.
	references []*memberHistory
}

// splitReference returns the member that body starts with, or nil if there is none, and the rest of body.
func (p *parser) splitReference(body []byte) (*memberHistory, []byte) {
	if len(body) < referenceSize || decodeUnsigned(body[:referenceSize]) >= uint64(len(p.references)) {
		return nil, nil
	}
	return p.references[decodeUnsigned(body[:referenceSize])], body[referenceSize:]
}

func (p *parser) applyUpdate(checkpoint proof.NotaryCheckpoint, entries [][]byte) (err error) {
	isFirst := len(p.log.checkpoints) == 0
	if isFirst && checkpoint.Time != 0 || !isFirst && checkpoint.Time <= p.log.GetLastCheckpoint().Time {
		return fmt.Errorf("checkpoint has time %v, expected times that ascend strictly from 0", checkpoint.Time)
	}
	p.log.checkpoints = append(p.log.checkpoints, checkpoint)
	for offset, entry := range entries {
		switch body := entry[entryPrefixSize:]; getKind(entry) {
		case kindMember:
			err = p.applyMember(body, int(checkpoint.EntryCount)-len(entries)+offset, checkpoint.Time)
		case kindTakeover:
			err = p.applyTakeover(body, checkpoint.Time)
		case kindWitnessed:
			err = p.applyWitnessed(body, checkpoint.Time)
		case kindHeads:
			err = p.applyHeads(body, checkpoint.Time)
		default:
			err = errors.New("the log has a second header")
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (p *parser) applyMember(body []byte, entryIndex int, logTime time.Duration) error {
	const stateOffset = len(placement.Position{})
	expectedSize := stateOffset + 1
	if p.network.GetRingCount() > 1 {
		expectedSize += 4 * p.network.GetRingCount()
	}
	if len(body) != expectedSize || State(body[stateOffset]) > StateLeaving {
		return fmt.Errorf("member entry has %d bytes, expected %d with a state from 0 to %d", len(body), expectedSize, StateLeaving)
	}
	position := placement.Position(body)
	member := p.log.members[position]
	if member == nil {
		member = &memberHistory{holder: placement.Holder{Position: position, Prefixes: placement.RingPrefixes(body[stateOffset+1:])}}
		p.log.members[position] = member
	}
	member.changes = append(member.changes, stateChange{time: logTime, state: State(body[stateOffset])})
	p.references[entryIndex] = member
	return nil
}

func (m *memberHistory) getLastChange() *stateChange { return &m.changes[len(m.changes)-1] }

func (p *parser) applyTakeover(body []byte, logTime time.Duration) error {
	member, ranges := p.splitReference(body)
	if member == nil || member.getLastChange().state != StateJoining || !areValidRanges(ranges) {
		return fmt.Errorf("takeover of %d bytes is malformed, expected a joining member and 1 or more ranges", len(body))
	}
	change := member.getLastChange()
	change.takeovers = append(change.takeovers, takeover{logTime, slices.Clone(ranges)})
	return nil
}

func (p *parser) applyWitnessed(body []byte, logTime time.Duration) error {
	var checkpoint proof.NotaryCheckpoint
	notary, encoded := p.splitReference(body)
	if notary == nil || checkpoint.UnmarshalBinary(encoded) != nil || !checkpoint.Verify(p.network.Authority) {
		return fmt.Errorf("witnessed checkpoint of %d bytes is malformed, expected a member and a valid signature", len(body))
	}
	p.log.Witnessed = append(p.log.Witnessed, WitnessedCheckpoint{checkpoint, notary.holder.Position, logTime})
	return nil
}

func (p *parser) applyHeads(body []byte, logTime time.Duration) error {
	if len(body)%headRowSize != 0 {
		return fmt.Errorf("entry of heads has %d bytes, expected a multiple of %d", len(body), headRowSize)
	}
	for row := range slices.Chunk(body, headRowSize) {
		member, fields := p.splitReference(row)
		if member == nil || decodeUnsigned(fields[:countSize]) == 0 {
			return fmt.Errorf("head %x is malformed, expected an earlier member entry and at least 1 deletion", row)
		}
		head := proof.LogHead{DeletionCount: int64(decodeUnsigned(fields[:countSize])), Hash: proof.HeadHash(fields[countSize:])}
		member.heads = append(member.heads, RecordedHead{head, logTime})
	}
	return nil
}

// ListHeads returns the heads of the member at position, in order of time. The caller must not modify them.
func (l *Log) ListHeads(position placement.Position) []RecordedHead {
	if member := l.members[position]; member != nil {
		return member.heads
	}
	return nil
}

// WalkMembers yields each member that l names, in no order, and whether it is present at the end of l.
func (l *Log) WalkMembers() iter.Seq2[placement.Position, bool] {
	return func(yield func(placement.Position, bool) bool) {
		for position, member := range l.members {
			if !yield(position, member.getLastChange().state != StateAbsent) {
				return
			}
		}
	}
}

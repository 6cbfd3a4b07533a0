package networklog

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/proof"
)

// Log is a verified network log. It is immutable.
type Log struct {
	ID proof.NetworkLogID
	// UnsignedSize is the number of ignored bytes after the last checkpoint.
	UnsignedSize int
	// Heads has the heads of each member's prune log, in order of time.
	Heads map[placement.Position][]RecordedHead

	// tolerance is the time that a change of the member table may take to spread.
	tolerance   time.Duration
	checkpoints []proof.NotaryCheckpoint
	members     map[placement.Position]*memberHistory
	// getRing returns the ring of every member that the log names.
	getRing func() *placement.Ring
}

// RecordedHead is a head with the time of the checkpoint that follows it.
type RecordedHead struct {
	proof.LogHead
	Time time.Duration
}

type memberHistory struct {
	holder placement.Holder
	// changes are in order of time.
	changes []stateChange
}

type stateChange struct {
	time  time.Duration
	state State
}

// splitEntries returns the entries of content up to the first that is torn or of an unknown type.
func splitEntries(content []byte) (entries [][]byte) {
	for len(content) >= entryPrefixSize {
		size, kind := int(byteOrder.Uint32(content)), getKind(content)
		isKnown := kind == kindHeader || kind == kindMember || kind == kindHeads || kind == kindCheckpoint && size == checkpointEntrySize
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
		ID: first.id, tolerance: network.DepartureTimeout(),
		Heads: map[placement.Position][]RecordedHead{}, members: map[placement.Position]*memberHistory{},
	}
	log.getRing = sync.OnceValue(func() *placement.Ring {
		holders := make([]placement.Holder, 0, len(log.members))
		for _, member := range log.members {
			holders = append(holders, member.holder)
		}
		return placement.NewRings(network.GetRingCount(), holders)
	})
	state := parser{log: log, ringCount: network.GetRingCount(), positions: map[uint32]placement.Position{}}
	signedSize, err := first.walkUpdates(entries, state.applyUpdate)
	if err != nil {
		return nil, err
	}
	log.UnsignedSize = len(content) - signedSize
	return log, nil
}

type parser struct {
	log       *Log
	ringCount int
	// positions has the member of each member entry, by the index of the entry.
	positions map[uint32]placement.Position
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
			err = p.applyMember(body, uint32(int(checkpoint.EntryCount)-len(entries)+offset), checkpoint.Time)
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

func (p *parser) applyMember(body []byte, entryIndex uint32, logTime time.Duration) error {
	const stateOffset = len(placement.Position{})
	expectedSize := stateOffset + 1
	if p.ringCount > 1 {
		expectedSize += 4 * p.ringCount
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
	member.changes = append(member.changes, stateChange{logTime, State(body[stateOffset])})
	p.positions[entryIndex] = position
	return nil
}

func (p *parser) applyHeads(body []byte, logTime time.Duration) error {
	if len(body)%headRowSize != 0 {
		return fmt.Errorf("entry of heads has %d bytes, expected a multiple of %d", len(body), headRowSize)
	}
	for row := range slices.Chunk(body, headRowSize) {
		position, isMember := p.positions[byteOrder.Uint32(row)]
		head := proof.LogHead{DeletionCount: int64(byteOrder.Uint64(row[4:])), Hash: proof.HeadHash(row[12:])}
		if !isMember || !head.IsValid() {
			return fmt.Errorf("head names entry %d and %d deletions, expected an earlier member entry and 1 to 2^40",
				byteOrder.Uint32(row), head.DeletionCount)
		}
		p.log.Heads[position] = append(p.log.Heads[position], RecordedHead{head, logTime})
	}
	return nil
}

// GetLastCheckpoint returns the checkpoint that ends l.
func (l *Log) GetLastCheckpoint() proof.NotaryCheckpoint { return l.checkpoints[len(l.checkpoints)-1] }

// GetEndTime returns the time of the last checkpoint, by the notary's clock.
func (l *Log) GetEndTime() time.Time {
	return time.Unix(0, l.ID.StartedAt).Add(l.GetLastCheckpoint().Time)
}

// findCheckpoint returns the index of checkpoint in l.checkpoints, and whether l has it.
func (l *Log) findCheckpoint(checkpoint proof.NotaryCheckpoint) (int, bool) {
	index, found := slices.BinarySearchFunc(l.checkpoints, checkpoint.EntryCount,
		func(other proof.NotaryCheckpoint, entryCount int64) int {
			return cmp.Compare(other.EntryCount, entryCount)
		})
	return index, found && l.checkpoints[index] == checkpoint
}

// IsForkedBy reports whether checkpoint is the notary's signature over another version of a prefix of l.
func (l *Log) IsForkedBy(checkpoint proof.NotaryCheckpoint, authority identity.PublicKey) bool {
	_, found := l.findCheckpoint(checkpoint)
	return !found && checkpoint.Log == l.ID && checkpoint.EntryCount <= l.GetLastCheckpoint().EntryCount && checkpoint.Verify(authority)
}

// IsPresent reports whether the member at position is joining, active or leaving at the end of l.
func (l *Log) IsPresent(position placement.Position) bool {
	member := l.members[position]
	return member != nil && member.changes[len(member.changes)-1].state != StateAbsent
}

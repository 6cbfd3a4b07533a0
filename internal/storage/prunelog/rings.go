package prunelog

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/quorum"
)

// In a network with several rings, an intent ends with the ring assignments of those of its parties that the file has not
// stated yet. The parties are the members of the group, followed by the pruner.
const (
	partyCount           = quorum.GroupSize + 1
	assignmentPrefixSize = 1 + 2 + signatureSize
)

func (i *Intent) listParties(pruner identity.Certificate) []identity.Certificate {
	return append(slices.Clip(i.Group), pruner)
}

// appendAssignments appends the ring assignments of the parties that isStated lacks, and adds them to it.
func appendAssignments(body []byte, parties []identity.Certificate, isStated map[identity.Signature]bool) []byte {
	for index, party := range parties {
		if party.RingPrefixes != "" && !isStated[party.RingSignature] {
			body = byteOrder.AppendUint16(append(body, byte(index)), uint16(len(party.RingPrefixes)))
			body, isStated[party.RingSignature] = append(append(body, party.RingSignature[:]...), party.RingPrefixes...), true
		}
	}
	return body
}

// decodeAssignments returns the parties for which data has a ring assignment, with that assignment.
func decodeAssignments(data []byte, parties []identity.Certificate) (assigned []identity.Certificate, err error) {
	for fields, minIndex := (decoder{data: data}), 0; len(fields.data) > 0; {
		if len(fields.data) < assignmentPrefixSize {
			return nil, fmt.Errorf("the last %d bytes are not a ring assignment", len(fields.data))
		}
		index, size := int(fields.readByte()), int(fields.readUint16())
		if index < minIndex || index >= len(parties) || size == 0 || signatureSize+size > len(fields.data) {
			return nil, fmt.Errorf("ring assignment has party index %d and %d bytes of prefixes, expected ascending indexes below %d and 1 to %d bytes",
				index, size, len(parties), len(fields.data)-signatureSize)
		}
		party := parties[index]
		fields.readInto(party.RingSignature[:])
		if err := party.RingPrefixes.UnmarshalBinary(fields.readBytes(size)); err != nil {
			return nil, err
		}
		assigned, minIndex = append(assigned, party), index+1
	}
	return assigned, nil
}

// checkRings returns the parties of current with their rings. stated has the assignments of the earlier intents of the file,
// by the certificate without rings, and receives those of current.
func (v *verification) checkRings(current *batch, stated map[identity.Certificate]identity.Certificate) ([]identity.Certificate, error) {
	network, keys, parties := v.options.Network, current.intent.Keys, current.intent.listParties(current.file.header.pruner)
	var err error
	for _, party := range current.assigned {
		err = cmp.Or(err, v.checkCertificate(party), network.CheckRingCount(party))
		stated[party.WithoutRings()] = party
	}
	if err != nil || network.GetRingCount() == 1 {
		return parties, err
	}
	ringIndex := placement.FindRingIndex(keys[0], network.GetRingCount())
	if lastIndex := placement.FindRingIndex(keys[len(keys)-1], network.GetRingCount()); lastIndex != ringIndex {
		return nil, fmt.Errorf("the keys are on rings %d to %d, expected one ring", ringIndex, lastIndex)
	}
	for index, party := range parties {
		var isStated bool
		if parties[index], isStated = stated[party]; !isStated {
			return nil, fmt.Errorf("no intact intent of the file up to this one has the ring assignment of %s", party.Position)
		}
		if index < quorum.GroupSize && !parties[index].RingPrefixes.HasRing(ringIndex) {
			return nil, fmt.Errorf("group member %s is not on ring %d, which has the keys", party.Position, ringIndex)
		}
	}
	return parties, nil
}

package voting

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/fenwick-commons/fenwick/internal/core/placement"
)

// TruncateEvictions makes nearby, whose lists are ascending, acceptable to peers. A result with MaxFormerHolderCount elements
// is truncated: it has the lowest positions, and the last element of Returned is the digest of the omitted ones.
func TruncateEvictions(nearby NearbyEvictions) NearbyEvictions {
	if !isAtLimit(nearby) {
		return nearby
	}
	listed, omitted := splitEvictions(nearby, findLastListed(nearby))
	listed.Returned = append(listed.Returned, computeEvictionDigest(omitted))
	return listed
}

// RestoreEvictions reverses TruncateEvictions for each peer among Sources, with listKnown, which returns the asker's whole list.
// If that list does not have exactly the elements that a peer has omitted, the nearby members cannot complete the survey.
func (s *Survey) RestoreEvictions(listKnown func() NearbyEvictions) {
	for index := 1; index < len(s.Sources); index++ {
		nearby := &s.Sources[index].Report.Nearby
		if !isAtLimit(*nearby) {
			continue
		}
		var digest placement.Position
		if last := len(nearby.Returned) - 1; last >= 0 {
			digest, nearby.Returned = nearby.Returned[last], nearby.Returned[:last]
		}
		_, omitted := splitEvictions(listKnown(), findLastListed(*nearby))
		if computeEvictionDigest(omitted) != digest {
			s.hasUnknownEvictions = true
			continue
		}
		nearby.Evicted = slices.Concat(nearby.Evicted, omitted.Evicted)
		nearby.Returned = slices.Concat(nearby.Returned, omitted.Returned)
	}
}

func isAtLimit(nearby NearbyEvictions) bool {
	return len(nearby.Evicted)+len(nearby.Returned) >= MaxFormerHolderCount
}

// findLastListed returns the highest position of nearby that fits into a truncated list.
func findLastListed(nearby NearbyEvictions) placement.Position {
	positions := slices.Clone(nearby.Returned)
	for _, tenure := range nearby.Evicted {
		positions = append(positions, tenure.Position)
	}
	slices.SortFunc(positions, placement.Position.Compare)
	return positions[MaxFormerHolderCount-2]
}

// splitEvictions divides nearby after the position lastListed.
func splitEvictions(nearby NearbyEvictions, lastListed placement.Position) (listed, omitted NearbyEvictions) {
	selectPart := func(position placement.Position) *NearbyEvictions {
		if position.Compare(lastListed) <= 0 {
			return &listed
		}
		return &omitted
	}
	for _, tenure := range nearby.Evicted {
		part := selectPart(tenure.Position)
		part.Evicted = append(part.Evicted, tenure)
	}
	for _, position := range nearby.Returned {
		part := selectPart(position)
		part.Returned = append(part.Returned, position)
	}
	return listed, omitted
}

func computeEvictionDigest(nearby NearbyEvictions) placement.Position {
	input := binary.BigEndian.AppendUint64(nil, uint64(len(nearby.Evicted)))
	for _, tenure := range nearby.Evicted {
		input = binary.BigEndian.AppendUint64(append(input, tenure.Position[:]...), tenure.Incarnation)
	}
	for _, position := range nearby.Returned {
		input = append(input, position[:]...)
	}
	return sha256.Sum256(input)
}

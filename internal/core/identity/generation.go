package identity

import "math"

// Generation numbers the starts of a network from a list that the authority has signed. The founders of the network file
// start generation 0, and each recovery starts a higher one.
//
// It is the high half of Member.Incarnation, so every record, vote and log of a generation outranks those of earlier ones.
type Generation uint32

const (
	generationShift = 32
	// revocationGeneration is that of math.MaxUint64, the incarnation of a revocation. No snapshot has it.
	revocationGeneration Generation = math.MaxUint32
)

// ExtractGeneration returns the generation of incarnation.
func ExtractGeneration(incarnation uint64) Generation {
	return Generation(incarnation >> generationShift)
}

// GetFounderIncarnation returns the lowest incarnation of g, with which its founders start.
func (g Generation) GetFounderIncarnation() uint64 { return uint64(g) << generationShift }

// Includes reports whether a table of generation g may have a record with incarnation.
// A revocation belongs to every generation.
func (g Generation) Includes(incarnation uint64) bool {
	return ExtractGeneration(incarnation) == g || incarnation == math.MaxUint64
}

// NewFounder returns the authority-signed record of a member that is active from the start of g.
func (g Generation) NewFounder(authority PrivateKey, certificate Certificate, addresses []string) Member {
	founder := Member{Certificate: certificate, Addresses: addresses, Incarnation: g.GetFounderIncarnation(), State: StateActive}
	return founder.Sign(authority.Public(), authority)
}

// GetRelativeIncarnation returns Incarnation within its generation. A founder starts with 0, and another member with 1.
func (m *Member) GetRelativeIncarnation() uint32 { return uint32(m.Incarnation) }

// IsFounderRecord reports whether m is the first record of a founder of its generation, which the authority signs.
func (m *Member) IsFounderRecord() bool { return m.GetRelativeIncarnation() == 0 && m.Sequence == 0 }

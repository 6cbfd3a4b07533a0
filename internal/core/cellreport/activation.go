package cellreport

import (
	"crypto/sha256"
	"encoding/binary"
)

// activationIncarnation is in the reserved generation of revocations, so no member has it.
const activationIncarnation = markerIncarnation + 1

// NewActivation returns the tenure that stands for every group from before member became active with stateSequence.
// A checkpoint covers it as it covers an eviction: its key list has the records that those groups have saved.
func NewActivation(member Tenure, stateSequence uint32) Tenure {
	input := append(make([]byte, 0, 64), member.Position[:]...)
	input = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(input, member.Incarnation), stateSequence)
	return Tenure{Position: sha256.Sum256(input), Incarnation: activationIncarnation}
}

// IsActivation reports whether t is a result of NewActivation.
func (t Tenure) IsActivation() bool { return t.Incarnation == activationIncarnation }

package cellreport

// markerIncarnation is in the reserved generation of revocations, so no member has it.
const markerIncarnation = 0xffff_ffff_0000_0000

// NewMarker returns the tenure that stands for every tenure that the membership snapshot with digest omits.
// Reports and checkpoints treat it as an eviction near every cell.
func NewMarker(digest [32]byte) Tenure {
	return Tenure{Position: digest, Incarnation: markerIncarnation}
}

// IsMarker reports whether t is a result of NewMarker.
func (t Tenure) IsMarker() bool { return t.Incarnation == markerIncarnation }

package membership

import (
	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
)

// ListPanel returns the panel of subject, in a slice that the caller owns.
func (v *View) ListPanel(subject placement.Position) []*identity.Member {
	return v.findPanel(subject, 1)
}

package authority

import (
	"fmt"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
)

// AddLoggedMembers gives Recover the members that a notary's network log names. A log can outlast every member table.
func (a *Authority) AddLoggedMembers(positions []placement.Position) {
	a.loggedPositions = append(a.loggedPositions, positions...)
}

// checkLoggedMembers returns an error wrapping ErrOutdatedLedger if a network log names a position that is not in known.
func (a *Authority) checkLoggedMembers(known map[placement.Position]identity.PublicKey) error {
	for _, position := range a.loggedPositions {
		if _, isKnown := known[position]; !isKnown {
			return fmt.Errorf("%w: it lacks member %s of a notary's network log, whose records would get 404; "+
				"use the latest authority directory, or start every member and pass --force", ErrOutdatedLedger, position)
		}
	}
	return nil
}

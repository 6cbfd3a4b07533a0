package lifecycle

import (
	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/quorum"
)

// TableState is how far a node may rely on its member table.
type TableState uint8

// The states of a table.
const (
	// TableLost belongs to a node that may have run before, but whose saved table is missing or damaged. The network file stands in for it,
	// and its founders may have been replaced long ago.
	TableLost TableState = iota
	// TableInitial belongs to a new identity that has never held a lease. Its founders may be starting the network.
	TableInitial
	// TableEstablished has been the basis of a lease, or has been recovered from peers.
	TableEstablished
)

// ClassifyTable returns the state at a start. isEstablished reports that an established table was saved, and has loaded without damage.
func ClassifyTable(isEstablished, isNewIdentity bool) TableState {
	switch {
	case isEstablished:
		return TableEstablished
	case isNewIdentity:
		return TableInitial
	}
	return TableLost
}

// AllowsLeases reports whether the node may take and grant leases. Nodes with lost tables would otherwise start a second network.
func (s TableState) AllowsLeases() bool { return s != TableLost }

// IsTableRecovered reports whether a lost table is established after exchanges with sourceCount members whose own are.
// A member without a lease may have been away while the network changed, but at most a third of a panel can have missed the first such change.
func IsTableRecovered(hasLeasedSource bool, sourceCount, panelSize int) bool {
	return hasLeasedSource || sourceCount >= quorum.OverOneThird(panelSize)
}

// MayKeepRetired reports whether a process stores member although snapshots have retired its tenure. That is the first record of a node
// without a table, which is in no group and on no panel. If most tables are lost, nobody can tell that node its incarnation, and a recovery must find it.
// After a lease, the process has a table in which the node finds its later record, or a confirmation of the retirement.
func MayKeepRetired(member *identity.Member, hasHeldLease bool) bool {
	return !hasHeldLease && member.GetState() == identity.StateJoining && len(member.Reach) == 0 && member.GetRelativeIncarnation() == 1
}

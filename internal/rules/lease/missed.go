package lease

// MissedRemovals bounds the evicted and the revoked members that a member may still regard as active. A grantor counts them
// from that member's last heartbeat with a table equal to its own.
type MissedRemovals struct {
	_            struct{} `cbor:",toarray"`
	EvictedCount uint8
	// RevokedCount leaves out the members that had departed before their revocation, because those hold no lease.
	RevokedCount uint8
}

// ExcludesLease reports whether the member, whose own panel has panelSize members, has no lease if its only grantors are
// the missed members and silentCount other active ones.
func (m MissedRemovals) ExcludesLease(panelSize, silentCount int) bool {
	leasedCount := silentCount + int(m.RevokedCount)
	return !GrantTally{PanelSize: panelSize, GrantCount: leasedCount + int(m.EvictedCount), LeasedCount: leasedCount}.IsQuorum()
}

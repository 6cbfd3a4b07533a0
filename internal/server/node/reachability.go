package node

import "github.com/fenwick-commons/fenwick/internal/core/identity"

// GetAddresses returns the addresses in the node's member record.
func (n *Node) GetAddresses() []string { return n.membership.GetLocalState().Self.Addresses }

// IsMember reports whether key has a record that is not revoked.
func (n *Node) IsMember(key identity.PublicKey) bool { return n.membership.FindSender(key) != nil }

// listReachabilityAlarms leaves out a joining node, whose join raises its own alarm.
func (n *Node) listReachabilityAlarms(state identity.State) []string {
	if n.getReachabilityAlarm == nil || state != identity.StateActive && state != identity.StateLeaving {
		return nil
	}
	if err := n.getReachabilityAlarm(); err != nil {
		return []string{err.Error()}
	}
	return nil
}

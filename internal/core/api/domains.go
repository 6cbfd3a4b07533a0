package api

import "github.com/fenwick-commons/fenwick/internal/core/identity"

// Domains describes the failure domains of a network's present members.
type Domains struct {
	// Count includes the members that are domains of their own.
	Count int `json:"count"`
	// ViolatingKeyShare is the fraction of all keys whose group has more than 2 members of one domain.
	ViolatingKeyShare float64 `json:"violating_key_share"`
	// Largest is nil if no member has a named domain.
	Largest  *DomainLoss `json:"largest"`
	Warnings []string    `json:"warnings"`
}

// DomainLoss is what the loss of every member of one domain would leave.
type DomainLoss struct {
	identity.DomainSize
	// RemainingCopyShares has the fractions of all keys by their live copies outside the domain.
	RemainingCopyShares CopyShares `json:"remaining_copy_shares"`
	// UnwritableShare is the fraction of all keys that would accept no uploads until the members are evicted.
	UnwritableShare float64 `json:"unwritable_share"`
}

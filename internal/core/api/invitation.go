package api

import "time"

// The default and the limit of an invitation's lifetime.
const (
	DefaultInvitationLifetime = 7 * 24 * time.Hour
	MaxInvitationLifetime     = 365 * 24 * time.Hour
)

// Invitation lets one volunteer join the network.
type Invitation struct {
	// Code is the secret argument of "fenwick join".
	Code      string    `json:"code"`
	ExpiresAt time.Time `json:"expires_at"`
	// Warnings are about the rule for failure domains.
	Warnings []string `json:"warnings,omitempty"`
}

package identity

import (
	"cmp"
	"encoding/json"
	"fmt"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/codec"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
)

const (
	// NetworkFormatVersion is the version of the file of a network with one ring.
	NetworkFormatVersion = 1
	// multiRingFormatVersion is that of a network with several, so that a build that would ignore ring_count refuses the file.
	multiRingFormatVersion = 2
	// CurrentNetworkVersion allows any ring count, statements, and certificates with terms.
	CurrentNetworkVersion = 3
	// foundersBaseVersion is CurrentNetworkVersion with founders_base. A build that would take the listed founders for all refuses it.
	foundersBaseVersion = 4

	// DefaultRepairDelayBytes applies to a network file without repair_delay_bytes.
	DefaultRepairDelayBytes = 250_000_000_000

	foundersDomain = "fenwick founders v1\x00"
)

// Duration is a time.Duration whose text form is that of time.ParseDuration.
type Duration time.Duration

// MarshalText implements encoding.TextMarshaler.
func (d Duration) MarshalText() ([]byte, error) { return []byte(time.Duration(d).String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (d *Duration) UnmarshalText(text []byte) error {
	parsed, err := time.ParseDuration(string(text))
	*d = Duration(parsed)
	return err
}

// Network is the content of the network file, which every node and auditor trusts.
type Network struct {
	Version   int       `json:"version"`
	Authority PublicKey `json:"authority"`
	// Hour scales every policy timer. It is one hour outside tests.
	Hour Duration `json:"hour"`
	// RingCount is a power of two. Zero means 1.
	RingCount int `json:"ring_count,omitempty"`
	// StandardCapacityBytes is the capacity of a node that is on every ring. Zero means that the network states none.
	StandardCapacityBytes int64 `json:"standard_capacity_bytes,omitempty"`
	// RepairDelayBytes is the data of a standard node for which a repair of the seventh copy waits one scaled hour. Zero means the default.
	RepairDelayBytes int64 `json:"repair_delay_bytes,omitempty"`
	// SpareBytes is the most that a node on every ring keeps of the copies from whose groups it was displaced, for the next departure.
	// In the capacity model, a tenth of the capacity saves 45% of the repair traffic. It is zero by default, because spare copies are
	// not freed within 30 minutes after churn stops. Set it if uplinks are scarcer than disks. See journal/decisions/spare-copies.md.
	SpareBytes int64 `json:"spare_bytes,omitempty"`
	// Founders starts with the founding notaries. It has every founder unless FoundersBase is set.
	Founders     []Member      `json:"founders"`
	FoundersBase *FoundersBase `json:"founders_base,omitempty"`
	// FoundersSignature, unless nil, is the authority's over all of Founders. It spares each start two verifications per founder.
	FoundersSignature *Signature `json:"founders_signature,omitempty"`
	Revocations       []Member   `json:"revocations,omitempty"`
	// Statements has the latest that the authority had signed when it wrote the file. Nodes learn of later ones from their peers.
	Statements []Statement `json:"statements,omitempty"`
	// IsAbridged marks a registrar's copy that omits stolen keys and void certificates for their size. It verifies no receipt.
	IsAbridged bool `json:"abridged,omitempty"`
}

// ParseNetwork parses and validates a network file.
func ParseNetwork(content []byte) (*Network, error) {
	var network Network
	if err := json.Unmarshal(content, &network); err != nil {
		return nil, fmt.Errorf("parse network file: %w", err)
	}
	if err := network.Verify(); err != nil {
		return nil, err
	}
	return &network, nil
}

// Verify is Validate, and checks every signature.
func (n *Network) Verify() error {
	if err := n.Validate(); err != nil {
		return err
	}
	if err := cmp.Or(n.verifyFounders(), verifyRecords(n.Authority, "revocations", n.Revocations)); err != nil {
		return err
	}
	for index := range n.Statements {
		if err := n.Statements[index].Verify(n.Authority); err != nil {
			return fmt.Errorf("network file: statements[%d] is not as the authority signed it; get an unedited copy of the file: %w", index, err)
		}
	}
	return nil
}

// SetStatements replaces Statements, and raises Version to one that allows them.
func (n *Network) SetStatements(statements []Statement) {
	if n.Statements = statements; len(statements) > 0 {
		n.Version = max(n.Version, CurrentNetworkVersion)
	}
}

// SignFounders sets FoundersSignature. The caller has verified each of Founders.
func (n *Network) SignFounders(authority PrivateKey) {
	n.FoundersSignature = new(authority.Sign(n.buildFoundersMessage()))
}

func (n *Network) buildFoundersMessage() []byte {
	return append([]byte(foundersDomain), codec.Encode(&n.Founders)...)
}

// verifyFounders checks the records one by one unless FoundersSignature covers them, so that the error names the edited one.
func (n *Network) verifyFounders() error {
	if n.FoundersBase != nil {
		return n.verifyFoundersBase()
	}
	if n.FoundersSignature != nil && n.Authority.Verify(n.buildFoundersMessage(), *n.FoundersSignature) {
		return nil
	}
	return verifyRecords(n.Authority, "founders", n.Founders)
}

// Validate checks the version and the settings.
func (n *Network) Validate() error {
	switch ringErr := placement.CheckRingCount(n.GetRingCount()); {
	case n.Version < NetworkFormatVersion || n.Version > foundersBaseVersion:
		return fmt.Errorf("network file has format version %d, this build supports up to %d", n.Version, foundersBaseVersion)
	case n.Authority == PublicKey{}:
		return fmt.Errorf("network file has no %q field", "authority")
	case time.Duration(n.Hour) < time.Second:
		return fmt.Errorf("network file has hour %v, expected at least 1s", time.Duration(n.Hour))
	case ringErr != nil:
		return fmt.Errorf("network file: %w", ringErr)
	case n.Version < CurrentNetworkVersion && n.Version != SelectNetworkVersion(n.GetRingCount()):
		return fmt.Errorf("network file has format version %d, expected %d with ring_count %d", n.Version, SelectNetworkVersion(n.GetRingCount()), n.GetRingCount())
	case n.StandardCapacityBytes < 0 || n.RepairDelayBytes < 0:
		return fmt.Errorf("network file has standard_capacity_bytes %d and repair_delay_bytes %d, expected no negative value", n.StandardCapacityBytes, n.RepairDelayBytes)
	case n.SpareBytes < 0:
		return fmt.Errorf("network file has spare_bytes %d, expected no negative value", n.SpareBytes)
	}
	for index := range n.Founders {
		if err := n.CheckRingCount(n.Founders[index].Certificate); err != nil {
			return err
		}
	}
	return n.checkFoundersBaseVersion()
}

// SelectNetworkVersion returns the oldest format version of the file of a network with ringCount rings.
func SelectNetworkVersion(ringCount int) int {
	if ringCount > 1 {
		return multiRingFormatVersion
	}
	return NetworkFormatVersion
}

// GetRingCount returns the number of rings.
func (n *Network) GetRingCount() int { return cmp.Or(n.RingCount, 1) }

// GetRepairDelayBytes returns RepairDelayBytes or its default.
func (n *Network) GetRepairDelayBytes() int64 {
	return cmp.Or(n.RepairDelayBytes, DefaultRepairDelayBytes)
}

// CheckRingCount returns an error unless certificate was issued for the ring count of n.
func (n *Network) CheckRingCount(certificate Certificate) error {
	if actual := certificate.RingPrefixes.GetRingCount(); actual != n.GetRingCount() {
		return fmt.Errorf("network file has ring_count %d, but the certificate of position %s is for a ring count of %d", n.GetRingCount(), certificate.Position, actual)
	}
	return nil
}

// Scale converts a policy duration to this network's time scale.
func (n *Network) Scale(duration time.Duration) time.Duration {
	return time.Duration(float64(duration) * float64(n.Hour) / float64(time.Hour))
}

// DepartureTimeout is the silence after which a member's panel evicts it.
func (n *Network) DepartureTimeout() time.Duration {
	return max(n.Scale(10*time.Minute), 4*time.Second)
}

// LeaseDuration is how long a member may vote after it sent the heartbeats that renewed its lease.
func (n *Network) LeaseDuration() time.Duration { return n.DepartureTimeout() / 2 }

// MaxRetryDelay bounds the backoff of background work that waits for peers or for space.
func (n *Network) MaxRetryDelay() time.Duration {
	return max(n.Scale(5*time.Second), 500*time.Millisecond)
}

// ProofLifetime is the longest time from a challenge to the decision to delete that relies on it.
func (n *Network) ProofLifetime() time.Duration { return max(n.Scale(time.Minute), 2*time.Second) }

package identity

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/record"
)

const (
	memberDomain          = "fenwick member v1\x00"
	multiRingMemberDomain = "fenwick multi-ring member v1\x00"
	extendedMemberDomain  = "fenwick extended member v1\x00"
	evictionDomain        = "fenwick eviction v1\x00"

	// MaxAddressCount, MaxAddressLength, MaxEvictionCount and MaxExtensionSize bound a member record.
	MaxAddressCount  = 16
	MaxAddressLength = 256
	MaxEvictionCount = 32
	MaxExtensionSize = 1024

	// usualMessageSize holds the signed bytes of a member on 32 rings with a few addresses.
	usualMessageSize = 448
)

// ErrInvalidMember reports a member record that is malformed or wrongly signed.
var ErrInvalidMember = errors.New("invalid member record")

// State is a member's stage in its life cycle.
type State string

// The states of a member.
const (
	// StateJoining copies its future range, and is eligible for close groups only within its reach.
	StateJoining State = "joining"
	// StateActive is eligible for every close group and for panels.
	StateActive State = "active"
	// StateLeaving is in no group, still serves as a source, and prunes everything.
	StateLeaving State = "leaving"
	// StateDeparted has left or was evicted. It can return through StateJoining.
	StateDeparted State = "departed"
	// StateRevoked was excluded by the authority, permanently.
	StateRevoked State = "revoked"
)

// Member is a signed statement of a node's addresses and state. A published record is immutable.
// The authority signs founder records (IsFounderRecord) and revocations; the member signs all others.
type Member struct {
	_           struct{}    `cbor:",toarray"`
	Certificate Certificate `json:"certificate"`
	// Addresses are multiaddresses without a /p2p component.
	Addresses []string `json:"addresses,omitempty"`
	// Incarnation increases to supersede an eviction; Sequence counts the other changes, as GetStateSequence and GetAddressSequence define.
	Incarnation uint64 `json:"incarnation,omitempty"`
	Sequence    uint64 `json:"sequence,omitempty"`
	State       State  `json:"state"`
	// Reach is the keys that a joining member has taken over so far.
	Reach     record.RangeSet `json:"reach,omitempty"`
	Signature Signature       `json:"signature"`
	// Evictions, which Signature does not cover, mark this incarnation as departed.
	Evictions []EvictionVote `json:"evictions,omitempty"`
	// Extension is signed, saved and relayed verbatim. Its first byte has flags, and the rest is for the fields that later releases add.
	Extension []byte `json:"extension,omitempty"`
	// Acknowledgement, which Signature does not cover, is nil unless the member has acknowledged its revocation.
	Acknowledgement *Acknowledgement `json:"acknowledgement,omitempty"`
}

// EvictionVote is a panel member's signature for the eviction of one incarnation of a member.
type EvictionVote struct {
	_         struct{}           `cbor:",toarray"`
	Signer    placement.Position `json:"signer"`
	Signature Signature          `json:"signature"`
}

// NewFounder returns the authority-signed record of a member that starts active.
func NewFounder(authority PrivateKey, certificate Certificate, addresses []string) Member {
	return Generation(0).NewFounder(authority, certificate, addresses)
}

// Position returns the member's position.
func (m *Member) Position() placement.Position { return m.Certificate.Position }

// GetState returns State, or StateDeparted for an evicted member.
func (m *Member) GetState() State {
	if len(m.Evictions) > 0 {
		return StateDeparted
	}
	return m.State
}

// GetMaxReachCount returns the most ranges that Reach may have: enough for every second piece of each ring.
func (m *Member) GetMaxReachCount() int { return 8 * (m.Certificate.RingPrefixes.GetRingCount() + 1) }

// IsPresent reports whether the member is joining, active or leaving.
func (m *Member) IsPresent() bool { return m.GetState() != StateDeparted && m.State != StateRevoked }

// Sign returns m without evictions and with signer's signature, for the network of authority.
func (m Member) Sign(authority PublicKey, signer PrivateKey) Member {
	m.Evictions = nil
	m.Signature = signer.Sign(m.buildMessage(authority))
	return m
}

func (m *Member) buildMessage(authority PublicKey) []byte {
	message := make([]byte, 0, usualMessageSize)
	if prefixes := m.Certificate.RingPrefixes; prefixes != "" { // Otherwise a peer could remove them and keep the record valid.
		message = append(append(m.appendPrefix(message, multiRingMemberDomain, authority), byte(prefixes.GetRingCount())), prefixes...)
	} else {
		message = m.appendPrefix(message, memberDomain, authority)
	}
	message = binary.BigEndian.AppendUint64(message, m.Sequence)
	message = binary.BigEndian.AppendUint32(message, uint32(len(m.Addresses)))
	for _, text := range append([]string{string(m.State)}, m.Addresses...) {
		message = append(binary.BigEndian.AppendUint32(message, uint32(len(text))), text...)
	}
	for _, reach := range m.Reach {
		message = append(append(message, reach.First[:]...), reach.Last[:]...)
	}
	if len(m.Extension) > 0 {
		prefix := binary.BigEndian.AppendUint32([]byte(extendedMemberDomain), uint32(len(m.Extension)))
		return slices.Concat(prefix, m.Extension, message)
	}
	return message
}

func (m *Member) appendPrefix(message []byte, domain string, authority PublicKey) []byte {
	for _, field := range [][]byte{[]byte(domain), authority[:], m.Certificate.PublicKey[:], m.Certificate.Position[:]} {
		message = append(message, field...)
	}
	return binary.BigEndian.AppendUint64(message, m.Incarnation)
}

// BuildEvictionMessage returns the bytes that a panel member signs to evict this incarnation.
func (m *Member) BuildEvictionMessage(authority PublicKey) []byte {
	return m.appendPrefix(nil, evictionDomain, authority)
}

// Verify checks the record's limits, certificate and signature. It does not check Evictions, which need a member table.
func (m *Member) Verify(authority PublicKey) error { return m.VerifyUpdate(authority, nil) }

// VerifyUpdate is Verify, but does not check a certificate again that equals that of verified, which may be nil.
func (m *Member) VerifyUpdate(authority PublicKey, verified *Member) error {
	if reason := m.findDefect(); reason != "" {
		return fmt.Errorf("%w: position %s: %s", ErrInvalidMember, m.Position(), reason)
	}
	if verified == nil || verified.Certificate != m.Certificate {
		if err := m.Certificate.Verify(authority); err != nil {
			return err
		}
	}
	signer := m.Certificate.PublicKey
	if m.IsFounderRecord() || m.State == StateRevoked {
		signer = authority
	}
	if !signer.Verify(m.buildMessage(authority), m.Signature) {
		return fmt.Errorf("%w: position %s: signature does not verify", ErrInvalidMember, m.Position())
	}
	return m.verifyRevocationFields(authority)
}

func (m *Member) findDefect() string {
	switch {
	case !slices.Contains([]State{StateJoining, StateActive, StateLeaving, StateDeparted, StateRevoked}, m.State):
		return fmt.Sprintf("unknown state %.32q", m.State)
	case (m.State == StateRevoked) != (m.Incarnation == math.MaxUint64):
		return fmt.Sprintf("incarnation %d is not valid in state %s", m.Incarnation, m.State)
	case len(m.Addresses) > MaxAddressCount || slices.ContainsFunc(m.Addresses, func(address string) bool { return len(address) > MaxAddressLength }):
		return fmt.Sprintf("addresses exceed the limit of %d entries of %d bytes", MaxAddressCount, MaxAddressLength)
	case len(m.Reach) > m.GetMaxReachCount() || !m.Reach.IsValid() || len(m.Reach) > 0 && m.State != StateJoining:
		return fmt.Sprintf("reach of %d ranges is not valid in state %s", len(m.Reach), m.State)
	case len(m.Evictions) > MaxEvictionCount || len(m.Evictions) > 0 && m.State == StateRevoked:
		return fmt.Sprintf("%d eviction votes are not valid in state %s", len(m.Evictions), m.State)
	case len(m.Extension) > MaxExtensionSize:
		return fmt.Sprintf("extension has %d bytes, expected at most %d", len(m.Extension), MaxExtensionSize)
	}
	return ""
}

// verifyRecords checks members, which are the value of field in the network file of authority.
func verifyRecords(authority PublicKey, field string, members []Member) error {
	for index := range members {
		err := members[index].Verify(authority)
		if err == nil && len(members[index].Evictions) > 0 {
			err = fmt.Errorf("%w: position %s has eviction votes", ErrInvalidMember, members[index].Position())
		}
		if err != nil {
			return fmt.Errorf("network file: %s[%d] is not as the authority signed it; get an unedited copy of the file: %w", field, index, err)
		}
	}
	return nil
}

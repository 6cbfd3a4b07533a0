package identity

import (
	"encoding/binary"
	"fmt"
	"time"
)

const (
	delegationBodySize = 3 * 8
	// DelegationSize is the size of the binary form of a Delegation.
	DelegationSize = statementHeadSize + delegationBodySize + len(Signature{})
)

// Role is a task that the authority delegates to a member.
type Role StatementKind

// The roles.
const (
	// RoleNotary keeps a signed log of the network's history.
	RoleNotary = Role(KindNotary)
	// RoleRegistrar signs certificates.
	RoleRegistrar = Role(KindRegistrar)
)

// String returns the name of the role.
func (r Role) String() string {
	switch r {
	case RoleNotary:
		return "notary"
	case RoleRegistrar:
		return "registrar"
	}
	return fmt.Sprintf("role %d", uint8(r))
}

// MarshalText implements encoding.TextMarshaler.
func (r Role) MarshalText() ([]byte, error) { return []byte(r.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (r *Role) UnmarshalText(text []byte) error {
	for _, role := range []Role{RoleNotary, RoleRegistrar} {
		if string(text) == role.String() {
			*r = role
			return nil
		}
	}
	return fmt.Errorf("role is %.32q, expected %q or %q", text, RoleNotary, RoleRegistrar)
}

// GetRevocationKind returns the kind of the statement that revokes the role.
func (r Role) GetRevocationKind() StatementKind {
	if r == RoleNotary {
		return KindNotaryRevocation
	}
	return KindRegistrarRevocation
}

// Delegation is the authority's grant of a role to a key. It is a Statement with named fields, and has the same signature.
type Delegation struct {
	Role      Role      `json:"role"`
	PublicKey PublicKey `json:"public_key"`
	// IssuedAt and ExpiresAt are seconds since the Unix epoch. A notary's ExpiresAt is zero, and it does not expire.
	IssuedAt  int64 `json:"issued_at"`
	ExpiresAt int64 `json:"expires_at,omitempty"`
	// A registrar may issue the serials from FirstSerial to LastSerial, which limits its admissions.
	FirstSerial uint64    `json:"first_serial,omitempty"`
	LastSerial  uint64    `json:"last_serial,omitempty"`
	Signature   Signature `json:"signature"`
}

// ToStatement returns d in the form in which it spreads.
func (d Delegation) ToStatement() Statement {
	body := make([]byte, 0, delegationBodySize)
	for _, value := range []uint64{uint64(d.ExpiresAt), d.FirstSerial, d.LastSerial} {
		body = binary.BigEndian.AppendUint64(body, value)
	}
	return Statement{
		Kind: StatementKind(d.Role), Subject: d.PublicKey, Sequence: uint64(d.IssuedAt), Body: body, Signature: d.Signature,
	}
}

// Sign returns d with the signature of authority.
func (d Delegation) Sign(authority PrivateKey) Delegation {
	statement := d.ToStatement()
	d.Signature = authority.Sign(statement.buildMessage(authority.Public()))
	return d
}

// Verify returns an error wrapping ErrInvalidStatement unless authority has signed d. The caller checks Role.
func (d Delegation) Verify(authority PublicKey) error {
	statement := d.ToStatement()
	return statement.Verify(authority)
}

// IsExpired reports whether d has expired at now.
func (d Delegation) IsExpired(now time.Time) bool {
	return d.Role == RoleRegistrar && now.Unix() > d.ExpiresAt
}

// CheckAdmission returns an error unless d permits a certificate with serial that is issued at issuedAt.
func (d Delegation) CheckAdmission(serial uint64, issuedAt time.Time) error {
	switch {
	case d.Role != RoleRegistrar:
		return fmt.Errorf("%s is a %s, expected a %s", d.PublicKey, d.Role, RoleRegistrar)
	case d.IsExpired(issuedAt):
		return fmt.Errorf("the delegation of registrar %s expired at %s",
			d.PublicKey, time.Unix(d.ExpiresAt, 0).UTC().Format(time.RFC3339))
	case serial < d.FirstSerial || serial > d.LastSerial:
		return fmt.Errorf("the delegation of registrar %s is limited to %d admissions, with the serials %d to %d, which exclude %d",
			d.PublicKey, d.LastSerial-d.FirstSerial+1, d.FirstSerial, d.LastSerial, serial)
	}
	return nil
}

// MarshalBinary implements encoding.BinaryMarshaler.
func (d Delegation) MarshalBinary() ([]byte, error) { return d.appendBinary(nil), nil }

func (d Delegation) appendBinary(data []byte) []byte {
	statement := d.ToStatement()
	return append(statement.appendContent(data), d.Signature[:]...)
}

// UnmarshalBinary implements encoding.BinaryUnmarshaler.
func (d *Delegation) UnmarshalBinary(data []byte) error {
	if len(data) != DelegationSize {
		return fmt.Errorf("delegation has %d bytes, expected %d", len(data), DelegationSize)
	}
	integers := data[1+len(PublicKey{}):]
	*d = Delegation{
		Role: Role(data[0]), PublicKey: PublicKey(data[1:]),
		IssuedAt: int64(binary.BigEndian.Uint64(integers)), ExpiresAt: int64(binary.BigEndian.Uint64(integers[8:])),
		FirstSerial: binary.BigEndian.Uint64(integers[16:]), LastSerial: binary.BigEndian.Uint64(integers[24:]),
		Signature: Signature(integers[32:]),
	}
	return nil
}

package identity

import (
	"encoding/binary"
	"encoding/hex"
	"fmt"
)

const (
	// MaxTermsSize bounds Terms, and MaxDomainLength the domain in them.
	MaxTermsSize    = 512
	MaxDomainLength = 255
	allowanceOffset = 2 * 8
	// domainOffset follows the serial, the time, the allowance and the length of the domain.
	domainOffset = 3*8 + 1
)

// Terms is the encoded TermFields of a certificate, or empty in one of version 1. It is signed, stored and relayed
// verbatim, so that a later build can append fields. It is a string so that certificates are immutable and comparable.
type Terms string

// TermFields is the content of Terms. The zero value describes a certificate of version 1.
type TermFields struct {
	// Serial is positive, and ascends with each certificate of one issuer. There may be gaps.
	Serial uint64
	// IssuedAt is in seconds since the Unix epoch, by the issuer's clock.
	IssuedAt int64
	// UploadAllowanceBytes is per 24 scaled hours. Zero means no limit.
	UploadAllowanceBytes uint64
	// Domain is the failure domain. If it is empty, the member is a domain of its own.
	Domain string
	// Delegation is that of the issuer, or zero if the issuer is the authority.
	Delegation Delegation
}

// IsDelegated reports whether the issuer is a registrar.
func (f *TermFields) IsDelegated() bool { return f.Delegation != Delegation{} }

func (f *TermFields) getIssuer(authority PublicKey) PublicKey {
	if f.IsDelegated() {
		return f.Delegation.PublicKey
	}
	return authority
}

func (f *TermFields) encode() Terms {
	if len(f.Domain) > MaxDomainLength {
		panic(fmt.Sprintf("domain has %d bytes, expected at most %d", len(f.Domain), MaxDomainLength))
	}
	var data []byte
	for _, value := range []uint64{f.Serial, uint64(f.IssuedAt), f.UploadAllowanceBytes} {
		data = binary.BigEndian.AppendUint64(data, value)
	}
	data = append(append(data, byte(len(f.Domain))), f.Domain...)
	if f.IsDelegated() {
		return Terms(f.Delegation.appendBinary(append(data, 1)))
	}
	return Terms(append(data, 0))
}

// Parse returns the fields of t, and ignores the bytes that follow them. It cannot fail for a verified certificate.
func (t Terms) Parse() (fields TermFields, err error) {
	if t == "" {
		return fields, nil
	}
	if len(t) <= domainOffset || len(t) > MaxTermsSize {
		return fields, fmt.Errorf("terms have %d bytes, expected %d to %d", len(t), domainOffset+1, MaxTermsSize)
	}
	data, domainEnd := []byte(t), domainOffset+int(t[domainOffset-1])
	if len(data) <= domainEnd {
		return fields, fmt.Errorf("terms have %d bytes, but their domain ends at offset %d", len(data), domainEnd)
	}
	fields = TermFields{
		Serial: binary.BigEndian.Uint64(data), IssuedAt: int64(binary.BigEndian.Uint64(data[8:])),
		UploadAllowanceBytes: binary.BigEndian.Uint64(data[allowanceOffset:]), Domain: string(t[domainOffset:domainEnd]),
	}
	switch hasDelegation, remainder := data[domainEnd], data[domainEnd+1:]; {
	case fields.Serial == 0 || hasDelegation > 1:
		return TermFields{}, fmt.Errorf("terms have serial %d and has_delegation %d, expected a positive serial, and 0 or 1",
			fields.Serial, hasDelegation)
	case hasDelegation == 1:
		if err := fields.Delegation.UnmarshalBinary(remainder[:min(len(remainder), DelegationSize)]); err != nil {
			return TermFields{}, err
		}
		if !fields.IsDelegated() {
			return TermFields{}, fmt.Errorf("terms have a delegation of %d zero bytes", DelegationSize)
		}
	}
	return fields, nil
}

// MarshalBinary implements encoding.BinaryMarshaler.
func (t Terms) MarshalBinary() ([]byte, error) { return []byte(t), nil }

// UnmarshalBinary implements encoding.BinaryUnmarshaler.
func (t *Terms) UnmarshalBinary(data []byte) error {
	*t = Terms(data)
	_, err := t.Parse()
	return err
}

// MarshalText implements encoding.TextMarshaler.
func (t Terms) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, []byte(t)), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (t *Terms) UnmarshalText(text []byte) error {
	data, err := hex.AppendDecode(nil, text)
	if err != nil {
		return fmt.Errorf("terms: %w", err)
	}
	return t.UnmarshalBinary(data)
}

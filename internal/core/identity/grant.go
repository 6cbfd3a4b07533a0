package identity

import (
	"encoding/binary"
	"fmt"
	"math"
	"strings"
	"unicode"
	"unicode/utf8"
)

// DefaultUploadAllowanceBytes is the upload allowance of a volunteer.
const DefaultUploadAllowanceBytes = 10_000_000_000

// maxUploadAllowanceBytes keeps every sum of a few allowances within an int64.
const maxUploadAllowanceBytes = math.MaxInt64 >> 10

// Grant is the part of a certificate's terms that the operator chooses.
type Grant struct {
	// UploadAllowanceBytes and Domain are those of TermFields.
	UploadAllowanceBytes uint64
	Domain               string
}

// Validate returns an error unless g fits into a certificate, and its domain can be printed and typed.
func (g Grant) Validate() error {
	isUnprintable := func(character rune) bool { return !unicode.IsPrint(character) }
	if len(g.Domain) > MaxDomainLength || !utf8.ValidString(g.Domain) || strings.ContainsFunc(g.Domain, isUnprintable) ||
		strings.TrimSpace(g.Domain) != g.Domain {
		return fmt.Errorf("domain is %.64q, expected up to %d bytes of printable text, without a space at either end",
			g.Domain, MaxDomainLength)
	}
	return nil
}

// WithGrant returns f with the fields of grant.
func (f TermFields) WithGrant(grant Grant) TermFields {
	f.UploadAllowanceBytes, f.Domain = grant.UploadAllowanceBytes, grant.Domain
	return f
}

// GetUploadAllowance returns the new bytes that the member may upload in 24 scaled hours, or zero for no limit.
// It does not allocate.
func (c *Certificate) GetUploadAllowance() int64 {
	if len(c.Terms) <= domainOffset {
		return 0
	}
	return int64(min(binary.BigEndian.Uint64([]byte(c.Terms[allowanceOffset:][:8])), maxUploadAllowanceBytes))
}

// GetDomain returns the member's failure domain, which is empty if it is a domain of its own. It does not allocate.
func (c *Certificate) GetDomain() string {
	if len(c.Terms) <= domainOffset {
		return ""
	}
	return string(c.Terms[domainOffset:min(domainOffset+int(c.Terms[domainOffset-1]), len(c.Terms))])
}

package datadir

import (
	"fmt"
	"math"
	"regexp"
	"strings"

	"github.com/dustin/go-humanize"
)

// Size is a number of bytes. Its text form takes decimal and binary units, such as "2TB" and "2 TiB".
// It implements pflag.Value.
type Size int64

// bitUnitPattern matches units such as "Mb". All in lower case, they are taken as bytes.
var bitUnitPattern = regexp.MustCompile(`[KMGT]i?b\s*$`)

// Set parses text.
func (s *Size) Set(text string) error {
	if strings.Contains(text, ",") {
		return fmt.Errorf("size %q is ambiguous: use a decimal point and no thousands separator", text)
	}
	if bitUnitPattern.MatchString(text) {
		return fmt.Errorf("size %q is ambiguous: it may mean bits; give bytes, as in \"5MB\" for 40 megabits", text)
	}
	byteCount, err := humanize.ParseBytes(strings.TrimSpace(text))
	if err != nil || byteCount > math.MaxInt64 {
		return fmt.Errorf("size %q is not valid, expected a value below 8 EiB such as \"500GB\" or \"2 TiB\"", text)
	}
	*s = Size(byteCount)
	return nil
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (s *Size) UnmarshalText(text []byte) error { return s.Set(string(text)) }

// MarshalText implements encoding.TextMarshaler.
func (s Size) MarshalText() ([]byte, error) { return []byte(s.String()), nil }

// String returns a short text that parses to exactly s.
func (s Size) String() string {
	for _, text := range []string{humanize.IBytes(uint64(s)), humanize.Bytes(uint64(s))} {
		if parsed, err := humanize.ParseBytes(text); err == nil && parsed == uint64(s) {
			return text
		}
	}
	return fmt.Sprintf("%d B", int64(s))
}

// Type names the value in flag help.
func (*Size) Type() string { return "size" }

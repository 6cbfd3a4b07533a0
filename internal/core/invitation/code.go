// Package invitation defines the one-time code with which a volunteer gets a certificate from a registrar.
package invitation

import (
	"encoding/base32"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"strings"

	"github.com/fenwick-commons/fenwick/internal/core/codec"
	"github.com/fenwick-commons/fenwick/internal/core/identity"
)

// prefix ends with the format version.
const prefix = "fenwick1"

var encoding = base32.NewEncoding("abcdefghijklmnopqrstuvwxyz234567").WithPadding(base32.NoPadding)

// Code is the content of an invitation. The handshake with the registrar checks both keys, so nobody on the path can
// substitute another network.
type Code struct {
	_                    struct{} `cbor:",toarray"`
	Authority, Registrar identity.PublicKey
	// Addresses are the registrar's multiaddresses.
	Addresses []string
	// Ticket is the secret that the volunteer presents. Only the registrar interprets it.
	Ticket []byte
}

// Format returns one word of lower-case letters and digits, which ends with a checksum.
func (c Code) Format() string {
	content := codec.Encode(&c)
	return prefix + encoding.EncodeToString(binary.BigEndian.AppendUint32(content, crc32.ChecksumIEEE(content)))
}

// Parse accepts a result of Format in either case, and with white space anywhere, as an email may wrap it.
func Parse(text string) (code Code, _ error) {
	text = strings.ToLower(strings.Join(strings.Fields(strings.TrimPrefix(text, "\ufeff")), ""))
	encoded, hasPrefix := strings.CutPrefix(text, prefix)
	if !hasPrefix {
		return code, fmt.Errorf("the invitation code starts with %.8q, expected %q", text, prefix)
	}
	content, err := encoding.DecodeString(encoded)
	end := len(content) - crc32.Size
	if err != nil || end < 0 || crc32.ChecksumIEEE(content[:end]) != binary.BigEndian.Uint32(content[end:]) {
		return code, errors.New("the invitation code is incomplete or mistyped; copy all of it again")
	}
	err = codec.Decode(content[:end], &code)
	return code, err
}

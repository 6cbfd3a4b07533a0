package datadir

import (
	"crypto/ed25519"
	"crypto/x509"
	"encoding/pem"
	"fmt"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/platform/textfile"
)

// FormatKey returns key as a PEM-encoded PKCS #8 document.
func FormatKey(key identity.PrivateKey) []byte {
	encoded, _ := x509.MarshalPKCS8PrivateKey(key.Ed25519()) // Fails only for an unsupported key type.
	return pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encoded})
}

// ReadKey reads a file that holds the output of FormatKey.
func ReadKey(path string) (identity.PrivateKey, error) {
	content, err := textfile.Read(path)
	if err != nil {
		return identity.PrivateKey{}, err
	}
	if block, _ := pem.Decode(content); block != nil {
		parsed, _ := x509.ParsePKCS8PrivateKey(block.Bytes)
		if key, ok := parsed.(ed25519.PrivateKey); ok {
			return identity.DeriveKey(identity.Seed(key.Seed())), nil
		}
	}
	return identity.PrivateKey{}, fmt.Errorf("%s does not hold a PEM-encoded PKCS #8 Ed25519 private key", path)
}

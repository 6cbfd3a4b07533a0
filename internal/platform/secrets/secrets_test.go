package secrets

import (
	"bytes"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/rsa"
	"crypto/x509"
	"encoding/base64"
	"encoding/json"
	"encoding/pem"
	"errors"
	"io"
	"math/big"
	"os"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/fenwick-commons/fenwick/internal/core/invitation"
	"github.com/fenwick-commons/fenwick/test/knownbug"
)

func must[Value any](value Value, err error) Value {
	if err != nil {
		panic(err)
	}
	return value
}

func encodeArmor(label string, content []byte, headers map[string]string) string {
	return string(pem.EncodeToMemory(&pem.Block{Type: label, Bytes: content, Headers: headers}))
}

// appendRandomBytes returns prefix and count random bytes.
func appendRandomBytes(prefix string, count int) []byte {
	return append([]byte(prefix), must(io.ReadAll(io.LimitReader(rand.Reader, int64(count))))...)
}

var (
	edwardsKey = ed25519.NewKeyFromSeed(appendRandomBytes("", ed25519.SeedSize))
	edwardsDER = must(x509.MarshalPKCS8PrivateKey(edwardsKey))
	nodeKey    = encodeArmor("PRIVATE KEY", edwardsDER, nil)
	rsaKeyPair = must(rsa.GenerateKey(rand.Reader, 2048))
	rsaDER     = x509.MarshalPKCS1PrivateKey(rsaKeyPair)
	rsaKey     = encodeArmor("RSA PRIVATE KEY", rsaDER, nil)
	ecdsaKey   = must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader))
	sshKey     = encodeArmor("OPENSSH PRIVATE KEY", appendRandomBytes("openssh-key-v1\x00", 219), nil)
	token      = TokenPrefix + rand.Text()
)

// checkBothWays returns the result of CheckFile, which must be that of a reader too.
func checkBothWays(t *testing.T, guard *Guard, path, content string) error {
	t.Helper()
	err := guard.CheckFile(path, []byte(content))
	actual, readErr := io.ReadAll(guard.NewReader(path, iotest.HalfReader(strings.NewReader(content))))
	if errors.Is(readErr, ErrSecret) != errors.Is(err, ErrSecret) || err == nil && string(actual) != content {
		t.Errorf("CheckFile returned %v, but a reader returned %d of %d bytes and %v", err, len(actual), len(content), readErr)
	}
	return err
}

// createSecretFiles returns the content of each by its name.
func createSecretFiles() map[string]string {
	digits := strings.Repeat("Ab3", 40)
	return map[string]string{
		"Ed25519":             nodeKey,
		"RSA":                 rsaKey,
		"SEC 1":               encodeArmor("EC PRIVATE KEY", must(x509.MarshalECPrivateKey(ecdsaKey)), nil),
		"ECDSA in PKCS 8":     encodeArmor("PRIVATE KEY", must(x509.MarshalPKCS8PrivateKey(ecdsaKey)), nil),
		"OpenSSH":             sshKey,
		"OpenPGP":             encodeArmor("PGP PRIVATE KEY BLOCK", appendRandomBytes("\x95", 20000), map[string]string{"Comment": digits}),
		"encrypted":           encodeArmor("RSA PRIVATE KEY", appendRandomBytes("\x00", 1200), map[string]string{"Proc-Type": "4,ENCRYPTED"}),
		"after a public key":  encodeArmor("PUBLIC KEY", must(x509.MarshalPKIXPublicKey(edwardsKey.Public())), nil) + nodeKey,
		"CRLF":                "\ufeff" + strings.ReplaceAll(nodeKey, "\n", "\r\n"),
		"UTF-16":              "\xff\xfe" + strings.Join(strings.Split(nodeKey, ""), "\x00"),
		"indented":            "key: |\n  " + strings.ReplaceAll(rsaKey, "\n", "\n  "),
		"in JSON":             strings.ReplaceAll(string(must(json.Marshal(map[string]string{"private_key": nodeKey}))), "/", `\/`),
		"in a patch":          "+" + strings.ReplaceAll(nodeKey, "\n", "\n+"),
		"in a comment":        "//" + strings.ReplaceAll(rsaKey, "\n", "\n//"),
		"in JSON of .NET":     strings.ReplaceAll(encodeArmor("PRIVATE KEY", append(edwardsDER[:18:18], bytes.Repeat([]byte{0xf8, 0, 0}, 10)...), nil), "+", `\u002B`),
		"in a kubeconfig":     "client-key-data: " + base64.StdEncoding.EncodeToString([]byte(nodeKey)) + "\n",
		"Ed448 in DER":        string(appendRandomBytes("\x30\x47\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x71\x04\x3b\x04\x39", 57)),
		"secp256k1 in DER":    string(appendRandomBytes("\x30\x74\x02\x01\x01\x04\x20", 111)),
		"encrypted DER":       string(appendRandomBytes("\x30\x82\x05\x2d\x30\x57\x06\x09\x2a\x86\x48\x86\xf7\x0d\x01\x05\x0d", 1312)),
		"binary OpenPGP":      string(appendRandomBytes("\x94\x58\x04time\x16", 82)) + "\xb4\x04name",
		"binary OpenPGP, RSA": string(appendRandomBytes("\xc5\xc2\xd8\x04time\x01", 914)) + "\xcd\x04name",
		"unprefixed variable": "export FENWICK_TOKEN='Q7" + rand.Text()[2:] + "'\n",
		"without its end":     rsaKey[:1000],
		"PKCS 8 in DER":       string(edwardsDER),
		"PKCS 1 in DER":       string(rsaDER),
		"PKCS 12":             "\x30\x82\x09\x00" + keyBagPrefix + "\x02",
		"libp2p":              "\x08\x01\x12\x40" + string(edwardsKey),
		"Kubo":                `{"Identity": {"PrivKey": "CAES` + digits + `"}}`,
		"JSON Web Key":        `{"kty": "OKP", "d": "` + digits + `"}`,
		"PuTTY":               "PuTTY-User-Key-File-3: ssh-ed25519\r\nPrivate-Lines: 1\r\n" + digits,
		"GnuPG":               "Created: 20260101T000000\nKey: (protected-private-key (ecc",
		"age":                 "# created\nAGE-SECRET-KEY-1" + strings.Repeat("Q2", 29) + "\n",
		"token":               "export FENWICK_TOKEN=" + token + "\n",
		"unprefixed token":    "Q7" + rand.Text()[2:] + "\n",
		"configuration":       "capacity = '1TB'\n[gateway]\ntoken = 'swordfish'\n",
		"invitation":          "Run: fenwick join " + invitation.Code{Ticket: []byte("ticket")}.Format() + "\n",
		"admin.token":         "swordfish",
		"node.key":            nodeKey[5:],
		"Authority.key":       nodeKey[5:],
	}
}

func TestSecretsAreRefused(t *testing.T) {
	for name, content := range createSecretFiles() {
		t.Run(name, func(t *testing.T) {
			if err := checkBothWays(t, &Guard{}, "home/"+name, content); !errors.Is(err, ErrSecret) {
				t.Errorf("CheckFile returned %v, expected ErrSecret", err)
			}
		})
	}
}

func TestKnownBugKeyInALargeUTF16FileIsAccepted(t *testing.T) {
	content := "\xff\xfe" + strings.Join(strings.Split(nodeKey+strings.Repeat(" ", maxKeyFileBytes), ""), "\x00")
	var symptom error
	if checkBothWays(t, &Guard{}, "transcript.txt", content) == nil {
		symptom = errors.New("CheckFile has accepted a private key")
	}
	knownbug.Expect(t, "K159", symptom)
}

func createOrdinaryFiles() map[string]string {
	template := &x509.Certificate{SerialNumber: big.NewInt(1)}
	certificate := must(x509.CreateCertificate(rand.Reader, template, template, edwardsKey.Public(), edwardsKey))
	const header, footer = "-----BEGIN PRIVATE KEY-----\n", "\n-----END PRIVATE KEY-----\n"
	return map[string]string{
		"empty":                 "",
		"certificate":           encodeArmor("CERTIFICATE", certificate, nil),
		"certificate in DER":    string(certificate),
		"public key":            encodeArmor("PUBLIC KEY", must(x509.MarshalPKIXPublicKey(ecdsaKey.Public())), nil),
		"public JSON Web Key":   `{"kty": "OKP", "x": "` + strings.Repeat("Ab3", 15) + `"}`,
		"header in prose":       "A key starts with " + header + strings.Repeat("and goes on for many lines. ", 100),
		"header, then a bundle": header + encodeArmor("CERTIFICATE", certificate, nil),
		"abbreviated RSA":       rsaKey[:230] + "..." + footer,
		"abbreviated Ed25519":   nodeKey[:70] + "..." + footer,
		"abbreviated OpenSSH":   sshKey[:170] + "..." + footer,
		"placeholder":           header + strings.Repeat(strings.Repeat("X", 64)+"\n", 25) + footer,
		"encoded certificate":   base64.StdEncoding.EncodeToString([]byte(encodeArmor("CERTIFICATE", certificate, nil))),
		"curve parameters":      "\x30\x81\xf7\x02\x01\x01\x30\x2c\x06\x07\x2a\x86\x48\xce\x3d\x01\x01",
		"public key in DER":     string(must(x509.MarshalPKIXPublicKey(rsaKeyPair.Public()))),
		"public OpenPGP key":    string(appendRandomBytes("\x98\x58\x04time\x16", 82)) + "\xb4\x04name",
		"OpenPGP's first byte":  "\x94\x58\x04time\x16" + strings.Repeat("a", 200),
		"variable in a manual":  "export FENWICK_TOKEN=ABCDEFGHIJKLMNOPQRSTUVWXYZ\n",
		"alphabet":              "ABCDEFGHIJKLMNOPQRSTUVWXYZ\n",
		"digits":                strings.Repeat("23", 13),
		"metric":                "fenwick_records_total 5\nfenwick_" + strings.Repeat("A", 27),
		"invitation in prose":   "A code looks like fenwick1abcdefghijklmnop.",
		"config.toml":           "[gateway]\ntoken = ''\n",
		"manual":                "Write this:\n\n[gateway]\ntoken = 'example'\n",
		"admin.token":           "\n",
		"slides.key":            "PK\x03\x04",
		"node.key":              string(appendRandomBytes("PK\x03\x04", 3*maxKeyFileBytes)),
	}
}

func TestOrdinaryFilesAreAccepted(t *testing.T) {
	for name, content := range createOrdinaryFiles() {
		t.Run(name, func(t *testing.T) {
			if err := checkBothWays(t, &Guard{}, name, content); err != nil {
				t.Error(err)
			}
		})
	}
}

func TestReaderReturnsNoByteOfASecret(t *testing.T) {
	const stepBytes = maxKeyFileBytes - MaxSecretBytes
	for _, secret := range []string{nodeKey, rsaKey, token + "\n"} {
		for _, boundary := range []int{stepBytes, maxKeyFileBytes, 2 * stepBytes, stepBytes + maxKeyFileBytes} {
			for _, offset := range []int{boundary - len(secret), boundary - 40, boundary - 1, boundary, boundary + 1} {
				for _, suffixBytes := range []int{0, maxKeyFileBytes} {
					content := strings.Repeat(" ", offset) + secret + strings.Repeat(" ", suffixBytes)
					if actual, err := io.ReadAll(new(Guard).NewReader("backup.tar", strings.NewReader(content))); !errors.Is(err, ErrSecret) || len(actual) > offset {
						t.Errorf("with a secret at offset %d, the reader returned %d bytes and %v", offset, len(actual), err)
					}
				}
			}
		}
	}
}

func TestReaderReturnsNoUncheckedBytesBeforeAnError(t *testing.T) {
	content := io.MultiReader(strings.NewReader(nodeKey[:80]), iotest.ErrReader(io.ErrClosedPipe))
	if actual, err := io.ReadAll(new(Guard).NewReader("-", content)); len(actual) > 0 || !errors.Is(err, io.ErrClosedPipe) {
		t.Errorf("the reader returned %q and %v, expected only the error", actual, err)
	}
}

func TestOnlyNamedPathsAreAllowed(t *testing.T) {
	t.Chdir(t.TempDir())
	must(0, errors.Join(os.Mkdir("keys", 0o700), os.WriteFile("keys/a", nil, 0o600), os.WriteFile("keys2", nil, 0o600), os.Symlink("../keys2", "keys/link")))
	for _, testCase := range []struct {
		allowedPath, path string
		expected          bool
	}{
		{"keys/a", "./keys//a", true},
		{"keys/", must(os.Getwd()) + "/keys/a", true},
		{"-", "-", true},
		{"keys", "keys2", false},
		{"keys", "keys/link", false},
		{"", "keys/a", false},
		{".", "-", false},
	} {
		if err := checkBothWays(t, &Guard{AllowedPaths: []string{testCase.allowedPath}}, testCase.path, nodeKey); (err == nil) != testCase.expected {
			t.Errorf("with %q allowed, CheckFile(%q) returned %v", testCase.allowedPath, testCase.path, err)
		}
	}
}

func FuzzCheckFile(f *testing.F) {
	for _, seed := range []string{nodeKey, sshKey, token, string(edwardsDER), "[gateway]\ntoken = 'a'"} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, content string) { _ = checkBothWays(t, &Guard{}, "file", content) })
}

func BenchmarkReader(b *testing.B) {
	for name, content := range map[string][]byte{"random": appendRandomBytes("", 4<<20), "text": bytes.Repeat(must(os.ReadFile("detect.go")), 600)} {
		b.Run(name, func(b *testing.B) {
			b.SetBytes(int64(len(content)))
			for b.Loop() {
				must(io.Copy(io.Discard, new(Guard).NewReader("file", bytes.NewReader(content))))
			}
		})
	}
}

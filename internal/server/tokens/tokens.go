// Package tokens keeps a gateway's named tokens and their usage, in the directory "tokens" of a data directory.
//
// Commands write the list of tokens, and the node writes the usage files, so neither waits for the other.
// The list has only the SHA-256 of each secret.
package tokens

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"time"
	"unicode/utf8"

	"github.com/gofrs/flock"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/platform/secrets"
	"github.com/fenwick-commons/fenwick/internal/platform/textfile"
)

const (
	directoryName = "tokens"
	listFileName  = "tokens.json"
	lockFileName  = "lock"
	formatVersion = 1
)

const maxNameLength = 64

// namePattern has no bound on the length, with which it would compile to 1.5 MB.
var namePattern = regexp.MustCompile(`^[\pL\pN][\pL\pM\pN._@-]*$`)

// Token is one element of the list.
type Token struct {
	Name       string     `json:"name"`
	SecretHash record.Key `json:"secret_sha256"`
	// QuotaBytes is what the token may upload in each Period, or in total if Period is zero. Zero means no limit.
	QuotaBytes int64             `json:"quota_bytes"`
	Period     identity.Duration `json:"period,omitzero"`
	CreatedAt  time.Time         `json:"created_at"`
	RevokedAt  time.Time         `json:"revoked_at,omitzero"`
}

// IsRevoked reports whether the token has been revoked.
func (t Token) IsRevoked() bool { return !t.RevokedAt.IsZero() }

type listDocument struct {
	Version int     `json:"version"`
	Tokens  []Token `json:"tokens"`
}

// Directory is the path of the directory that has the list and the usage files.
type Directory string

// GetDirectory returns the Directory of the node at dataDirectory.
func GetDirectory(dataDirectory string) Directory {
	return Directory(filepath.Join(dataDirectory, directoryName))
}

func (d Directory) getPath(name string) string { return filepath.Join(string(d), name) }

// ListTokens returns every token in the order of creation, revoked ones included.
func (d Directory) ListTokens() ([]Token, error) {
	var document listDocument
	path := d.getPath(listFileName)
	if err := textfile.ReadJSON(path, &document); errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	if document.Version != formatVersion {
		return nil, fmt.Errorf("%s has format version %d, expected %d", path, document.Version, formatVersion)
	}
	return document.Tokens, nil
}

// updateList replaces the list by the result of update, under a lock that excludes other commands.
func (d Directory) updateList(update func([]Token) ([]Token, error)) error {
	if err := os.MkdirAll(string(d), 0o700); err != nil {
		return err
	}
	lock := flock.New(d.getPath(lockFileName))
	if err := lock.Lock(); err != nil {
		return err
	}
	defer lock.Close()
	list, err := d.ListTokens()
	if err != nil {
		return err
	}
	if list, err = update(list); err != nil {
		return err
	}
	return textfile.WriteJSON(d.getPath(listFileName), listDocument{formatVersion, list}, 0o600)
}

func findActive(list []Token, name string) int {
	return slices.IndexFunc(list, func(token Token) bool { return token.Name == name && !token.IsRevoked() })
}

// CreateToken adds a token and returns its secret. The name of a revoked token may be used again.
func (d Directory) CreateToken(name string, quotaBytes int64, period time.Duration, now time.Time) (secret string, err error) {
	switch {
	case !namePattern.MatchString(name) || utf8.RuneCountInString(name) > maxNameLength:
		return "", fmt.Errorf("token name is %.100q, expected 1 to 64 letters, digits or \"._@-\", with a letter or digit first", name)
	case period != 0 && (period < time.Second || quotaBytes == 0):
		return "", fmt.Errorf("period is %v and the quota %d bytes, expected at least 1s and a positive quota", period, quotaBytes)
	}
	secret = secrets.TokenPrefix + rand.Text()
	token := Token{
		Name: name, SecretHash: record.ComputeKey([]byte(secret)), QuotaBytes: quotaBytes,
		Period: identity.Duration(period), CreatedAt: now.UTC().Truncate(time.Second),
	}
	defer time.Sleep(absenceLifetime) // Afterwards, a running node requires a token.
	return secret, d.updateList(func(list []Token) ([]Token, error) {
		if findActive(list, name) >= 0 {
			return nil, fmt.Errorf("token %q exists: revoke it, or choose another name", name)
		}
		// The file is durable before its first use, so that a power loss cannot leave it empty.
		return append(list, token), textfile.Write(d.getUsagePath(token), Usage{PeriodStart: token.CreatedAt}.encode(), 0o600)
	})
}

func (d Directory) updateToken(name string, update func(*Token)) error {
	return d.updateList(func(list []Token) ([]Token, error) {
		index := findActive(list, name)
		if index < 0 {
			return nil, fmt.Errorf("no active token has the name %.100q", name)
		}
		update(&list[index])
		return list, nil
	})
}

// SetQuota changes the quota of the active token name, and keeps its usage.
func (d Directory) SetQuota(name string, quotaBytes int64) error {
	return d.updateToken(name, func(token *Token) { token.QuotaBytes = quotaBytes })
}

// RevokeToken revokes the active token name. It stays in the list, so that the gateway keeps requiring a token.
func (d Directory) RevokeToken(name string, now time.Time) error {
	return d.updateToken(name, func(token *Token) { token.RevokedAt = now.UTC().Truncate(time.Second) })
}

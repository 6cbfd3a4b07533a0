package datadir

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"strings"

	"github.com/fenwick-commons/fenwick/internal/platform/secrets"
	"github.com/fenwick-commons/fenwick/internal/platform/textfile"
)

// AdminTokenFile holds the credential with which local commands write, and make a node leave. Only the node's owner can read it.
const AdminTokenFile = "admin.token"

// ReadAdminToken returns the administration token of the data directory at path.
// It refuses a symbolic link out of path, through which another user could have it read any of the caller's files.
func ReadAdminToken(path string) (string, error) {
	root, err := os.OpenRoot(path)
	if err != nil {
		return "", err
	}
	defer root.Close()
	content, err := root.ReadFile(AdminTokenFile)
	if err != nil {
		return "", fmt.Errorf("%s: %w", path, err)
	}
	return strings.Trim(string(content), "\ufeff \t\r\n"), nil
}

// LoadAdminToken returns the administration token, which it first creates if there is none.
func (d *Directory) LoadAdminToken() (string, error) {
	token, err := ReadAdminToken(d.path)
	if token != "" || err != nil && !errors.Is(err, fs.ErrNotExist) {
		return token, err
	}
	token = secrets.TokenPrefix + rand.Text()
	if err := textfile.Write(d.GetPath(AdminTokenFile), []byte(token+"\n"), 0o600); err != nil {
		return "", err
	}
	return token, nil
}

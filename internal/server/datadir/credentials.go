package datadir

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"reflect"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/platform/textfile"
)

// Credentials are a key, and the certificate that admits it to a network.
type Credentials struct {
	Key         identity.PrivateKey
	Certificate identity.Certificate
	// Contacts are those of the certificate file.
	Contacts []identity.Contact
	Network  *identity.Network
}

// ReadNetwork reads and validates the network file at path.
func ReadNetwork(path string) (*identity.Network, error) {
	content, err := textfile.Read(path)
	if err != nil {
		return nil, err
	}
	network, err := identity.ParseNetwork(content)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return network, nil
}

// LoadCredentials returns the directory's credentials after checking that they belong together.
// networkPath and certificatePath, unless empty, name files to use instead, which are then copied into the directory.
// They cannot move the node to another network or position, because its records and logs belong to the current ones.
func (d *Directory) LoadCredentials(networkPath, certificatePath string) (Credentials, error) {
	installed, installedError := d.readCredentials("", "")
	if networkPath == "" && certificatePath == "" {
		return installed, installedError
	}
	offered, err := d.readCredentials(networkPath, certificatePath)
	if err != nil {
		return Credentials{}, err
	}
	if installedError == nil && installed.Certificate != offered.Certificate {
		return Credentials{}, fmt.Errorf("%s belongs to position %s of network %s, but the given certificate is for position %s of network %s",
			d.path, installed.Certificate.Position, installed.Network.Authority, offered.Certificate.Position, offered.Network.Authority)
	}
	if installedError == nil && reflect.DeepEqual(installed, offered) {
		return installed, nil // No write, so that a node with a full disk starts.
	}
	return offered, d.InstallCredentials(offered)
}

// InstallCredentials writes the network file and then the certificate, which therefore marks a complete admission.
func (d *Directory) InstallCredentials(credentials Credentials) error {
	if err := textfile.WriteJSON(d.GetPath(NetworkFile), credentials.Network, 0o644); err != nil {
		return err
	}
	admission := identity.Admission{Certificate: credentials.Certificate, Contacts: credentials.Contacts}
	return textfile.WriteJSON(d.GetPath(CertificateFile), admission, 0o644)
}

func (d *Directory) readCredentials(networkPath, certificatePath string) (credentials Credentials, err error) {
	if credentials.Key, err = ReadKey(d.GetPath(KeyFile)); err != nil {
		return credentials, err
	}
	publicKey, certificate := credentials.Key.Public(), &credentials.Certificate
	networkPath, certificatePath = cmp.Or(networkPath, d.GetPath(NetworkFile)), cmp.Or(certificatePath, d.GetPath(CertificateFile))
	if credentials.Network, err = ReadNetwork(networkPath); err == nil {
		var admission identity.Admission
		err = textfile.ReadJSON(certificatePath, &admission)
		credentials.Certificate, credentials.Contacts = admission.Certificate, admission.Contacts
	}
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return credentials, fmt.Errorf("%w; run \"fenwick join\" with an invitation, or have the network's authority admit public key %s, then pass --network and --certificate", err, publicKey)
	case err != nil:
		return credentials, err
	}
	if err := cmp.Or(certificate.Verify(credentials.Network.Authority), credentials.Network.CheckRingCount(*certificate)); err != nil {
		return credentials, fmt.Errorf("%s: %w", certificatePath, err)
	}
	if certificate.PublicKey != publicKey {
		return credentials, fmt.Errorf("%s: certificate is for public key %s, but this node's is %s", certificatePath, certificate.PublicKey, publicKey)
	}
	for _, revocation := range credentials.Network.Revocations {
		if revocation.Certificate == *certificate {
			return credentials, fmt.Errorf("%s: certificate of position %s is revoked in %s", certificatePath, certificate.Position, networkPath)
		}
	}
	return credentials, nil
}

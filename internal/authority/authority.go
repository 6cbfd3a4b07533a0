// Package authority keeps a network's signing key, and issues and revokes certificates with it.
//
// Invariant: a certificate is in the durable ledger before it is returned, so no position or key is ever admitted twice.
package authority

import (
	"errors"
	"fmt"
	"path/filepath"
	"time"

	"github.com/gofrs/flock"

	"github.com/fenwick-commons/fenwick/internal/datadir"
	"github.com/fenwick-commons/fenwick/internal/identity"
	"github.com/fenwick-commons/fenwick/internal/placement"
	"github.com/fenwick-commons/fenwick/internal/quorum"
	"github.com/fenwick-commons/fenwick/internal/textfile"
	"github.com/fenwick-commons/fenwick/internal/transport"
)

const (
	keyFile    = "authority.key"
	ledgerFile = "ledger.json"
	lockFile   = "authority.lock"

	ledgerFormatVersion = 1
)

// ledger lists every certificate ever issued.
type ledger struct {
	Version      int                    `json:"version"`
	Certificates []identity.Certificate `json:"certificates"`
}

// Authority is an authority directory that this process has locked. It is not safe for concurrent use.
type Authority struct {
	directory string
	lock      *flock.Flock
	key       identity.PrivateKey
	network   *identity.Network
	ledger    ledger
}

// Create starts a new network in the empty directory, with founders at evenly spaced positions in the given order.
func Create(directory string, hour time.Duration, founders []transport.Peer) (*identity.Network, error) {
	if len(founders) < quorum.GroupSize {
		return nil, fmt.Errorf("a network needs at least %d founders, got %d", quorum.GroupSize, len(founders))
	}
	if hour < time.Second {
		return nil, fmt.Errorf("hour is %v, expected at least 1s", hour)
	}
	key := identity.GenerateKey()
	network := &identity.Network{Version: identity.NetworkFormatVersion, Authority: key.Public(), Hour: identity.Duration(hour)}
	issued := ledger{Version: ledgerFormatVersion}
	isListed := map[identity.PublicKey]bool{}
	for index, position := range placement.SpreadPositions(len(founders)) {
		founder := founders[index]
		if isListed[founder.PublicKey] {
			return nil, fmt.Errorf("founder %s is listed twice", founder.PublicKey)
		}
		isListed[founder.PublicKey] = true
		if len(founder.Addresses) == 0 {
			return nil, fmt.Errorf("founder %s has no address", founder.PublicKey)
		}
		member := identity.NewFounder(key, identity.IssueCertificate(key, founder.PublicKey, position), founder.Addresses)
		if err := errors.Join(datadir.ValidateAddresses("founder "+founder.PublicKey.String(), founder.Addresses), member.Verify(network.Authority)); err != nil {
			return nil, err
		}
		network.Founders = append(network.Founders, member)
		issued.Certificates = append(issued.Certificates, member.Certificate)
	}
	if err := datadir.CreateEmpty(directory); err != nil {
		return nil, err
	}
	return network, errors.Join(
		textfile.Write(filepath.Join(directory, keyFile), datadir.FormatKey(key), 0o600),
		textfile.WriteJSON(filepath.Join(directory, ledgerFile), issued, 0o644),
		textfile.WriteJSON(filepath.Join(directory, datadir.NetworkFile), network, 0o644))
}

// Open waits for the lock of the authority directory and reads it.
func Open(directory string) (*Authority, error) {
	key, err := datadir.ReadKey(filepath.Join(directory, keyFile))
	if err != nil {
		return nil, fmt.Errorf("%s is not an authority directory: %w", directory, err)
	}
	authority := &Authority{directory: directory, key: key, lock: flock.New(filepath.Join(directory, lockFile))}
	if err := authority.lock.Lock(); err != nil {
		return nil, err
	}
	if err := authority.load(); err != nil {
		return nil, errors.Join(err, authority.Close())
	}
	return authority, nil
}

func (a *Authority) load() (err error) {
	if a.network, err = datadir.ReadNetwork(filepath.Join(a.directory, datadir.NetworkFile)); err != nil {
		return err
	}
	if a.network.Authority != a.key.Public() {
		return fmt.Errorf("%s: %s is for network %s, but %s is the key of %s", a.directory, datadir.NetworkFile, a.network.Authority, keyFile, a.key.Public())
	}
	if err := textfile.ReadJSON(filepath.Join(a.directory, ledgerFile), &a.ledger); err != nil {
		return err
	}
	if a.ledger.Version != ledgerFormatVersion {
		return fmt.Errorf("%s: %s has format version %d, this build supports %d", a.directory, ledgerFile, a.ledger.Version, ledgerFormatVersion)
	}
	return nil
}

// Close releases the lock.
func (a *Authority) Close() error { return a.lock.Unlock() }

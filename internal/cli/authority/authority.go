// Package authority keeps a network's signing key, and issues and revokes certificates with it.
//
// Invariants:
//   - A certificate is in the durable ledger before it is returned.
//   - A chosen position contains its public key's first 24 bytes, so two keys get distinct positions whatever the ledger lacks.
package authority

import (
	"cmp"
	"errors"
	"fmt"
	"path/filepath"
	"time"

	"github.com/gofrs/flock"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/memberbase"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/platform/textfile"
	"github.com/fenwick-commons/fenwick/internal/server/datadir"
	"github.com/fenwick-commons/fenwick/internal/server/founderfile"
)

const (
	keyFile  = "authority.key"
	lockFile = "authority.lock"
)

// Settings are the parameters of a new network. See identity.Network.
type Settings struct {
	Hour time.Duration
	// RingCount zero selects placement.DefaultRingCount.
	RingCount                                           int
	StandardCapacityBytes, RepairDelayBytes, SpareBytes int64
	// FounderDomains has the failure domain of each founder, or is empty.
	FounderDomains []string
	// MaxListedFounderCount replaces memberbase.DefaultMaxListedCount unless it is zero.
	MaxListedFounderCount int
}

// Authority is an authority directory that this process has locked. It is not safe for concurrent use.
type Authority struct {
	directory string
	lock      *flock.Flock
	key       identity.PrivateKey
	network   *identity.Network
	ledger    ledger
	// members is the table from ImportMembers, or nil.
	members []api.Member
	// importedIssuers has the issuers of the arguments of ImportCertificates.
	importedIssuers []identity.PublicKey
	// duplicates has those arguments whose key the ledger has at the same position from another issuer.
	duplicates []identity.Certificate
	// loggedPositions is from AddLoggedMembers.
	loggedPositions []placement.Position
	// probe and survey are from SetProbe and SetSurvey, or nil.
	probe  ProbeFunc
	survey func() (api.NetworkStatus, error)
	// hasSnapshot is from SetSnapshotCheck, or nil.
	hasSnapshot func() (bool, error)
	// isForced is from SetForced.
	isForced bool
	// warnings is from Admit.
	warnings []string
}

// Create starts a new network in the empty directory, with founders at evenly spaced positions in the given order.
// Every founder is on every ring.
func Create(directory string, settings Settings, founders []transport.Peer) (*identity.Network, error) {
	if len(founders) < quorum.GroupSize {
		return nil, fmt.Errorf("a network needs at least %d founders, got %d", quorum.GroupSize, len(founders))
	}
	key, ringCount := identity.GenerateKey(), cmp.Or(settings.RingCount, placement.DefaultRingCount)
	network := &identity.Network{
		Version: identity.CurrentNetworkVersion, Authority: key.Public(), Hour: identity.Duration(settings.Hour), RingCount: ringCount,
		StandardCapacityBytes: settings.StandardCapacityBytes, RepairDelayBytes: cmp.Or(settings.RepairDelayBytes, identity.DefaultRepairDelayBytes),
		SpareBytes: settings.SpareBytes,
	}
	if err := network.Validate(); err != nil {
		return nil, err
	}
	domains := make([]string, len(founders))
	copy(domains, settings.FounderDomains)
	issued := ledger{Version: ledgerFormatVersion}
	isListed := map[identity.PublicKey]bool{}
	for index, resident := range placement.SpreadFounders(domains, ringCount) {
		founder := founders[index]
		if err := (identity.Grant{Domain: resident.Domain}).Validate(); err != nil {
			return nil, fmt.Errorf("founder %s: %w", founder.PublicKey, err)
		}
		if isListed[founder.PublicKey] {
			return nil, fmt.Errorf("founder %s is listed twice", founder.PublicKey)
		}
		isListed[founder.PublicKey] = true
		if len(founder.Addresses) == 0 {
			return nil, fmt.Errorf("founder %s has no address", founder.PublicKey)
		}
		terms := identity.TermFields{Serial: uint64(index + 1), IssuedAt: time.Now().Unix(), Domain: resident.Domain}
		certificate := identity.NewRootIssuer(key).IssueCertificate(founder.PublicKey, resident.Position, resident.Prefixes, terms)
		member := identity.NewFounder(key, certificate, founder.Addresses)
		if err := errors.Join(datadir.ValidateAddresses("founder "+founder.PublicKey.String(), founder.Addresses), member.Verify(network.Authority)); err != nil {
			return nil, err
		}
		network.Founders = append(network.Founders, member)
		issued.Certificates = append(issued.Certificates, member.Certificate)
	}
	base, err := memberbase.SignFounders(network, key, cmp.Or(settings.MaxListedFounderCount, memberbase.DefaultMaxListedCount))
	if err == nil {
		err = datadir.CreateEmpty(directory)
	}
	if err == nil && base != nil {
		err = textfile.Write(filepath.Join(directory, founderfile.Name), base, 0o644)
	}
	if err != nil {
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
	return a.loadLedger()
}

func (a *Authority) saveNetwork(updated identity.Network) error {
	if err := textfile.WriteJSON(filepath.Join(a.directory, datadir.NetworkFile), updated, 0o644); err != nil {
		return err
	}
	a.network = &updated
	return nil
}

// GetNetwork returns the content of the network file, which the caller must not modify.
func (a *Authority) GetNetwork() *identity.Network { return a.network }

// Close releases the lock.
func (a *Authority) Close() error { return a.lock.Unlock() }

package devnet

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"

	"github.com/fenwick-commons/fenwick/internal/cli/authority"
	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/platform/textfile"
	"github.com/fenwick-commons/fenwick/internal/server/datadir"
	"github.com/fenwick-commons/fenwick/internal/server/founderfile"
)

// maxCopiedNetworkSize is the largest network file that each node gets its own copy of. A larger one is hard-linked,
// because the total size of the copies grows with the square of the founder count.
const maxCopiedNetworkSize = 64 << 10

// draft is a node that has no directory yet.
type draft struct {
	*entry
	key         identity.PrivateKey
	certificate identity.Certificate
	// requestedPosition and requestedPrefixes are zero for a balanced choice.
	requestedPosition    *placement.Position
	requestedPrefixes    placement.RingPrefixes
	uploadAllowanceBytes uint64
}

// newDraft returns the node with index, and takes its ports from ports.
func (m *manifest) newDraft(index int, host string, key identity.PrivateKey, options NodeOptions, ports *portRange) (node draft, err error) {
	node = draft{key: key, entry: &entry{NodeOptions: options, Name: FormatNodeName(index), Host: host, PublicKey: key.Public()}}
	if m.DomainCount > 0 {
		node.Domain = FormatDomainName(index % m.DomainCount)
	}
	for _, port := range []*int{&node.PeerPort, &node.GatewayPort, &node.ProfilerPort} {
		if *port, err = m.allocatePort(ports); err != nil {
			return node, err
		}
	}
	return node, nil
}

// admitNodes obtains the certificates of drafts. members is a node's table, or nil.
func (c *Cluster) admitNodes(ctx context.Context, drafts []draft, members []api.Member) error {
	issuer, err := authority.Open(c.GetAuthorityDirectory())
	if err != nil {
		return err
	}
	defer issuer.Close()
	if _, err := issuer.ImportMembers(members); err != nil {
		return err
	}
	applicants := make([]authority.Applicant, len(drafts))
	for index, node := range drafts {
		applicants[index] = authority.Applicant{PublicKey: node.PublicKey, Position: node.requestedPosition, Prefixes: node.requestedPrefixes, CapacityBytes: node.CapacityBytes}
		applicants[index].Grant = identity.Grant{UploadAllowanceBytes: node.uploadAllowanceBytes, Domain: node.Domain}
	}
	issued, err := issuer.Admit(ctx, applicants)
	if err != nil {
		return err
	}
	c.warnings = issuer.ListWarnings()
	for index, admission := range issued {
		drafts[index].setCertificate(admission.Certificate)
	}
	return nil
}

func (d *draft) setCertificate(certificate identity.Certificate) {
	d.certificate, d.Position, d.RingPrefixes = certificate, certificate.Position, certificate.RingPrefixes
}

// assignCertificates gives each of drafts the certificate with its key, of a founder of network or of spares.
func (c *Cluster) assignCertificates(drafts []draft, network *identity.Network, spares []identity.Certificate) error {
	founders, err := founderfile.ListFounders(c.directory, network)
	if err != nil {
		return err
	}
	certificates := slices.Clone(spares)
	for index := range founders {
		certificates = append(certificates, founders[index].Certificate)
	}
	indexes := make(map[identity.PublicKey]int, len(certificates))
	for index := range certificates {
		indexes[certificates[index].PublicKey] = index
	}
	for draftIndex, node := range drafts {
		index, isFound := indexes[node.PublicKey]
		if !isFound {
			return fmt.Errorf("%s has no certificate in %s or %s, which must be of the same \"devnet create\" as %s", node.Name, datadir.NetworkFile, sparesFile, manifestFile)
		}
		drafts[draftIndex].setCertificate(certificates[index])
	}
	return nil
}

// writeNodes writes the data directories of drafts, which have certificates. In a distributed cluster they lack the network file.
func (c *Cluster) writeNodes(state *manifest, drafts []draft) error {
	hasCachedReads := !state.IsDistributed && datadir.CheckDeviceReads(c.getPath()) != nil
	return runParallel(drafts, func(node draft) error {
		node.AllowsCachedProofs, node.HasTrustSetting = hasCachedReads, true
		if err := datadir.Create(c.getPath(node.Name), node.key, state.buildConfig(node.entry), node.Tuning); err != nil {
			return err
		}
		if !state.IsDistributed {
			if err := c.installNetworkFile(node.entry); err != nil {
				return err
			}
		}
		return textfile.WriteJSON(c.getPath(node.Name, datadir.CertificateFile), node.certificate, 0o644)
	})
}

// ListWarnings returns what the last admission through c has found about the rule for failure domains.
func (c *Cluster) ListWarnings() []string { return c.warnings }

// installNetworkFile also links the founders' file, if the network has one, so that a host's nodes share its blocks and its pages.
func (c *Cluster) installNetworkFile(node *entry) error {
	foundersPath := c.getPath(node.Name, founderfile.Name)
	if err := errors.Join(os.RemoveAll(foundersPath), os.Link(c.getPath(founderfile.Name), foundersPath)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	path := c.getPath(node.Name, datadir.NetworkFile)
	if information, err := os.Stat(c.GetNetworkPath()); err == nil && information.Size() > maxCopiedNetworkSize {
		return errors.Join(os.RemoveAll(path), os.Link(c.GetNetworkPath(), path))
	}
	content, err := os.ReadFile(c.GetNetworkPath())
	if err != nil {
		return err
	}
	return textfile.Write(path, content, 0o644)
}

func (m *manifest) buildConfig(node *entry) datadir.Config {
	return datadir.Config{
		Capacity: datadir.Size(node.CapacityBytes),
		Peers: datadir.PeersConfig{
			Listen:         []string{formatMultiaddress(selectListenHost(node, "0.0.0.0"), node.PeerPort)},
			Advertise:      []string{formatMultiaddress(node.Host, node.PeerPort)},
			Bootstrap:      node.Bootstrap,
			MaxConnections: node.MaxConnections,
		},
		Gateway: datadir.GatewayConfig{Listen: joinHostPort(selectListenHost(node, "0.0.0.0"), node.GatewayPort), Token: m.Token, TrustLocalUsers: true},
		Debug:   datadir.DebugConfig{PprofListen: formatProfilerAddress(node), PartitionFile: "../" + partitionFile, AllowCachedProofs: node.AllowsCachedProofs},
	}
}

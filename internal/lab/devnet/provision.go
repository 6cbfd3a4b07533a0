package devnet

import (
	"context"
	"errors"
	"fmt"
	"os"

	"github.com/fenwick-commons/fenwick/internal/cli/authority"
	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/platform/textfile"
	"github.com/fenwick-commons/fenwick/internal/server/datadir"
)

// maxCopiedNetworkSize is the largest network file that each node gets its own copy of. A larger one is hard-linked,
// because the total size of the copies grows with the square of the founder count.
const maxCopiedNetworkSize = 64 << 10

// draft is a node that has no directory yet.
type draft struct {
	*entry
	key identity.PrivateKey
	// requestedPosition and requestedPrefixes are zero for a balanced choice.
	requestedPosition    *placement.Position
	requestedPrefixes    placement.RingPrefixes
	uploadAllowanceBytes uint64
}

// appendEntry adds a node with a new name, key and ports to m.
func (m *manifest) appendEntry(host string, options NodeOptions) (node draft, err error) {
	node.key = identity.GenerateKey()
	node.entry = &entry{NodeOptions: options, Name: fmt.Sprintf("node-%d", len(m.Entries)), Host: host, PublicKey: node.key.Public()}
	if m.DomainCount > 0 {
		node.Domain = fmt.Sprintf("domain-%d", len(m.Entries)%m.DomainCount)
	}
	for _, port := range []*int{&node.PeerPort, &node.GatewayPort, &node.ProfilerPort} {
		if *port, err = m.allocatePort(); err != nil {
			return node, err
		}
	}
	m.Entries = append(m.Entries, node.entry)
	return node, nil
}

// admitNodes obtains the certificates of drafts and writes their data directories. members is a node's table, or nil.
func (c *Cluster) admitNodes(ctx context.Context, state *manifest, drafts []draft, members []api.Member) error {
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
	certificates := map[identity.PublicKey]identity.Certificate{}
	for index, admission := range issued {
		drafts[index].Position, drafts[index].RingPrefixes, certificates[admission.PublicKey] = admission.Position, admission.RingPrefixes, admission.Certificate
	}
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
		return textfile.WriteJSON(c.getPath(node.Name, datadir.CertificateFile), certificates[node.PublicKey], 0o644)
	})
}

// ListWarnings returns what the last admission through c has found about the rule for failure domains.
func (c *Cluster) ListWarnings() []string { return c.warnings }

func (c *Cluster) installNetworkFile(node *entry) error {
	path := c.getPath(node.Name, datadir.NetworkFile)
	content, err := os.ReadFile(c.GetNetworkPath())
	if err != nil {
		return err
	}
	if len(content) <= maxCopiedNetworkSize {
		return textfile.Write(path, content, 0o644)
	}
	return errors.Join(os.RemoveAll(path), os.Link(c.GetNetworkPath(), path))
}

func (m *manifest) buildConfig(node *entry) datadir.Config {
	return datadir.Config{
		Capacity: datadir.Size(node.CapacityBytes),
		Peers: datadir.PeersConfig{
			Listen:         []string{formatMultiaddress(m.getListenHost(), node.PeerPort)},
			Advertise:      []string{formatMultiaddress(node.Host, node.PeerPort)},
			Bootstrap:      node.Bootstrap,
			MaxConnections: node.MaxConnections,
		},
		Gateway: datadir.GatewayConfig{Listen: joinHostPort(m.getListenHost(), node.GatewayPort), Token: m.Token, TrustLocalUsers: true},
		Debug:   datadir.DebugConfig{PprofListen: m.formatProfilerAddress(node), PartitionFile: "../" + partitionFile, AllowCachedProofs: node.AllowsCachedProofs},
	}
}

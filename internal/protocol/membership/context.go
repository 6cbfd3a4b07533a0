package membership

import (
	"cmp"
	"errors"
	"log/slog"
	"sync"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership/featuregate"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership/memberrpc"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership/statestore"
)

const controlTimeout = memberrpc.Timeout

// nodeContext has the identity, the clock, the client and the two locks that all jobs of one node share. It refers to no job.
type nodeContext struct {
	runtime  sched.Runtime
	client   *memberrpc.Client
	logger   *slog.Logger
	network  *identity.Network
	key      identity.PrivateKey
	position placement.Position
	// processID tells this process from another with the same key.
	processID    uint64
	isDiskFailed func() bool
	features     featuregate.Gate
	notaries     NotaryRelay
	hangs        HangMeter

	// updateMutex precedes the other mutexes. It excludes changes to the records of other members.
	updateMutex sync.Mutex
	// mutex protects the state of every job that a LocalState or a State is derived from, so that each of those is consistent.
	mutex sync.RWMutex
}

func newNodeContext(config Config) *nodeContext {
	node := &nodeContext{
		runtime: config.Runtime, logger: config.Logger, network: config.Network, key: config.Key,
		position: config.Certificate.Position, processID: statestore.DrawID(config.Runtime), isDiskFailed: config.IsDiskFailed,
		features: featuregate.New(config.Statements, config.MaxFeatureLevel), notaries: cmp.Or[NotaryRelay](config.Notaries, noNotaries{}),
		hangs: cmp.Or[HangMeter](config.Hangs, noHangs{}),
	}
	node.client = &memberrpc.Client{
		Client: config.Client, Runtime: config.Runtime, Logger: config.Logger, Network: config.Network, PublicKey: config.Key.Public(), Position: node.position,
	}
	for _, peer := range config.Bootstrap {
		node.client.Bootstrap = append(node.client.Bootstrap, &identity.Member{Certificate: identity.Certificate{PublicKey: peer.PublicKey}, Addresses: peer.Addresses})
	}
	return node
}

// isUnfit reports whether the node cannot vote until it restarts, and so should be replaced in its groups.
func (n *nodeContext) isUnfit() bool { return n.isDiskFailed() || n.features.IsOutdated() }

var errVoidCertificate = errors.New("the authority has revoked the certificates of the registrar that admitted this node; create a new node, and have it admitted")

// checkNotVoid refuses a record with a void certificate, unless it only ends that certificate's own membership.
// known is the table's record for the position, or nil.
func (n *nodeContext) checkNotVoid(member, known *identity.Member) error {
	replacesAnother := known != nil && known.Certificate != member.Certificate && member.State != identity.StateRevoked
	if (member.IsPresent() || replacesAnother) && n.features.GetSet().IsCertificateVoid(member.Certificate) {
		return errVoidCertificate
	}
	return nil
}

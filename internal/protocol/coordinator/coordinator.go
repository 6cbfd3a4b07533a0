// Package coordinator writes and reads records through their close groups, as the entry node or as a relay for one.
//
// Invariants:
//   - A write succeeds only on a write quorum of receipts from one group.
//   - A read returns only verified bytes. It answers "not found" only on quorum.Absent votes of one group, with no reply that lists the key.
package coordinator

import (
	"sync/atomic"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/pairwise"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/peer/bulk"
	"github.com/fenwick-commons/fenwick/internal/peer/flow"
	"github.com/fenwick-commons/fenwick/internal/peer/rpc"
	"github.com/fenwick-commons/fenwick/internal/peer/stripe"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/qos"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership"
	"github.com/fenwick-commons/fenwick/internal/protocol/replica"
	"github.com/fenwick-commons/fenwick/internal/protocol/summary"
)

// Options are experiment switches. The zero value is the default.
type Options struct {
	// WritePath is "fanout" or "forward", for records of up to 64 KiB, or more at a short round trip. By default the entry node fans out when it has connections to the group, and
	// forwards otherwise. Forwarding always saves the entry node's uplink, but costs a hop;
	// choose it for an entry node on a slow link. See journal/decisions/write-path.md.
	WritePath WritePath `toml:"write_path"`
	// AlwaysRelayMisses has another member collect the answers for a missing key, even in a small network or with connections to all.
	AlwaysRelayMisses bool `toml:"always_relay_misses"`
	// CacheBytes is the size of the cache of hot records. A negative value disables it.
	CacheBytes int `toml:"cache_bytes"`
	// PartBytes fixes the size of a large record's parts, which otherwise follows the round trip. The simulator sets it,
	// so that its small records are transferred in parts.
	PartBytes int `toml:"-"`
}

// Config holds a Coordinator's dependencies.
type Config struct {
	Runtime    sched.Runtime
	Network    *identity.Network
	Key        identity.PrivateKey
	Client     *rpc.Client
	Membership *membership.Service
	Store      *replica.GatedStore
	Replica    *replica.Server
	Governor   *qos.Governor
	// Stage yields the uplink of bulk transfers to the requests.
	Stage     *bulk.Stage
	Summaries *summary.Batcher
	// Authenticator verifies the tags of forwarded receipts.
	Authenticator *pairwise.Authenticator
	Options       Options
	// SignOrigin is metering.Entry.SignOrigin.
	SignOrigin func(key record.Key, forwarders []*identity.Member) *wire.Origin
	// HintSignal is notified when the HintSender has a hint for a further member.
	HintSignal sched.Signal
}

// Coordinator has the components that share one node's links.
type Coordinator struct {
	Reader *Reader
	Writer *Writer
	Relay  *Relay
	Hints  *HintSender
	// Downloader runs the bulk transfers, which yield to the parts of reads and uploads.
	Downloader *bulk.Downloader
}

// New returns a Coordinator, which has no background task.
func New(config Config) *Coordinator {
	runtime, peers := config.Runtime, &peerClient{config}
	reader := &Reader{
		peerClient: peers, cache: newRecordCache(config.Options.CacheBytes),
		downlink:      flow.NewDownlink(runtime, config.Client, initialDownlinkBytes),
		firstRequests: flow.NewDownlink(runtime, config.Client, initialFirstRequestCount*replica.SmallRecordSize),
	}
	reader.downloader = bulk.NewDownloader(bulk.Config{
		Runtime: runtime, Client: config.Client, GetForegroundBytes: func() int { return reader.downlink.GetState().InFlightBytes },
		GetPartSize: func() int {
			partSize, _ := peers.choosePartSize()
			return partSize
		},
	})
	uplink, hints := &uplinkState{uplink: flow.NewLink(runtime, config.Client, initialUplinkBytes)}, &HintSender{Config: &peers.Config}
	relay := &Relay{peerClient: peers, uplinkState: uplink, downloader: reader.downloader, uploads: uploadTable{runtime: runtime}}
	writer := &Writer{peerClient: peers, uplinkState: uplink, relay: relay, hints: hints, forwards: flow.NewEndToEndLink(runtime, config.Client)}
	return &Coordinator{Reader: reader, Writer: writer, Relay: relay, Hints: hints, Downloader: reader.downloader}
}

// peerClient ranks members, plans parts and times retries. It has no state of its own.
type peerClient struct{ Config }

// uplinkState is shared by a node's own uploads and those that it relays.
type uplinkState struct {
	// uplink admits the uploads, and writeCongestion observes their parts.
	uplink          *flow.Link
	writeCongestion stripe.CongestionMonitor
	// relayedCount counts the parts that this node has passed on.
	relayedCount atomic.Int64
}

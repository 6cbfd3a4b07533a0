package metering

import (
	"maps"
	"sync"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/peer/rpc"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/rules/allowance"
)

// Listings samples the records that the node is about to fetch in a repair. A limited member that has listed a record which
// no other member of the group has is a sole source for a period. That accuses it of nothing, because the record may be
// the last copy of a saved one, or still being written. Repairs only turn to it last.
type Listings struct {
	config *Config

	mutex sync.Mutex // protects expiries
	// expiries has the sole sources.
	expiries map[placement.Position]sched.Instant
}

// IsSoleSource never blocks.
func (l *Listings) IsSoleSource(lister *identity.Member) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	expiry, isListed := l.expiries[lister.Position()]
	return isListed && l.config.Runtime.Now() < expiry
}

// SampleEntries must precede the fetch of entries, or the neighbors of lister would vouch for each other's copies.
// It asks the members of group in order, usually only the first.
func (l *Listings) SampleEntries(lister *identity.Member, entries []record.Entry, group []*identity.Member) {
	if !isLimited(lister) {
		return
	}
	var sampled wire.KeyList
	for _, entry := range entries {
		chargeBytes := allowance.ComputeCharge(int(entry.Size))
		sampleBytes := allowance.ComputeListingSampleBytes(lister.Certificate.GetUploadAllowance(), l.config.Network.GetRingCount(), chargeBytes)
		if int64(sched.DrawInt(l.config.Runtime, int(sampleBytes))) < chargeBytes {
			sampled = append(sampled, entry.Key)
		}
	}
	for _, member := range group {
		if len(sampled) > 0 && member.Position() != lister.Position() {
			sampled = l.removeStoredKeys(member, sampled)
		}
	}
	if len(sampled) == 0 {
		return
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	now := l.config.Runtime.Now()
	maps.DeleteFunc(l.expiries, func(_ placement.Position, expiry sched.Instant) bool { return expiry <= now })
	l.expiries[lister.Position()] = now.Add(l.config.getPeriod())
}

// removeStoredKeys returns keys without those that member reports as stored.
func (l *Listings) removeStoredKeys(member *identity.Member, keys wire.KeyList) (missing wire.KeyList) {
	fanout := l.config.Client.NewFanout(transport.ClassControl, requestTimeout)
	fanout.Send(member, wire.Encode(wire.MethodFindCopies, &keys))
	reply, isReceived := fanout.ReceiveUnlessStalled(requestTimeout)
	if !isReceived {
		return keys
	}
	sources, _ := rpc.Decode[[]wire.CopySource](reply)
	if sources == nil || len(*sources) != len(keys) {
		return keys
	}
	for index, key := range keys {
		if !(*sources)[index].IsStored {
			missing = append(missing, key)
		}
	}
	return missing
}

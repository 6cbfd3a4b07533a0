package metering

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/peer/rpc"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
)

const (
	verdictDomain = "fenwick upload verdict v1\x00"
	// With gossipFanout, an announcement misses a member with a probability of e^-12. Each one missed takes 1/64 of an allowance.
	gossipFanout = 12
	// A process asks sourceCount members for the announcements that preceded its start.
	sourceCount = 3
	// maxListedCount bounds a reply to about 1 MB.
	maxListedCount = 1024
)

func (c *Config) signVerdict(uploader placement.Position) wire.ExcessVerdict {
	verdict := wire.ExcessVerdict{Signer: c.Certificate.Position, ExpiresAt: c.Runtime.WallTime().Add(c.getPeriod()).UnixNano()}
	verdict.Signature = c.Key.Sign(c.buildMessage(verdictDomain, uploader, record.Key{}, verdict.ExpiresAt))
	return verdict
}

// verifyVerdict reports whether one of panel has signed verdict, and it has not expired.
func (c *Config) verifyVerdict(panel []*identity.Member, uploader placement.Position, verdict wire.ExcessVerdict) bool {
	signer := findMember(panel, verdict.Signer)
	return signer != nil && verdict.ExpiresAt > c.Runtime.WallTime().UnixNano() &&
		signer.Certificate.PublicKey.Verify(c.buildMessage(verdictDomain, uploader, record.Key{}, verdict.ExpiresAt), verdict.Signature)
}

// verifyExcess returns the time until which more than a third of the uploader's panel stand by their verdicts, and false
// if fewer do now. So no single verdict shortens or prolongs a refusal.
func (c *Config) verifyExcess(excess *wire.Excess) (expiresAt time.Time, isValid bool) {
	if uploader := c.FindMember(excess.Uploader); uploader == nil || !isLimited(uploader) || len(excess.Verdicts) > 2*quorum.PanelSize {
		return time.Time{}, false
	}
	panel := c.GetView().ListPanel(excess.Uploader)
	latestFirst := slices.SortedStableFunc(slices.Values(excess.Verdicts), func(a, b wire.ExcessVerdict) int {
		return time.Unix(0, b.ExpiresAt).Compare(time.Unix(0, a.ExpiresAt))
	})
	isSigner := map[placement.Position]bool{}
	for _, verdict := range latestFirst {
		if c.verifyVerdict(panel, excess.Uploader, verdict) {
			isSigner[verdict.Signer] = true
		}
		if len(isSigner) >= quorum.OverOneThird(len(panel)) {
			return time.Unix(0, verdict.ExpiresAt), true
		}
	}
	return time.Time{}, false
}

type knownExcess struct {
	excess    wire.Excess
	expiresAt time.Time
}

// excessTable has the announcements that the node has verified. It saves nothing.
type excessTable struct {
	config     *Config
	isFetched  atomic.Bool
	fetchMutex sched.Mutex

	mutex    sync.Mutex // protects excesses
	excesses map[placement.Position]knownExcess
}

func newExcessTable(config *Config) *excessTable {
	return &excessTable{config: config, fetchMutex: sched.NewMutex(config.Runtime), excesses: map[placement.Position]knownExcess{}}
}

// getRemainingTime returns for how long the new records of uploader are refused, or zero.
func (t *excessTable) getRemainingTime(uploader placement.Position) time.Duration {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if known, isKnown := t.excesses[uploader]; isKnown {
		return max(known.expiresAt.Sub(t.config.Runtime.WallTime()), 0)
	}
	return 0
}

// addExcess reports whether excess is valid, and was not known.
func (t *excessTable) addExcess(excess *wire.Excess) bool {
	if t.getRemainingTime(excess.Uploader) > 0 {
		return false
	}
	expiresAt, isValid := t.config.verifyExcess(excess)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.expireExcesses()
	if _, isKnown := t.excesses[excess.Uploader]; isKnown || !isValid {
		return false
	}
	t.excesses[excess.Uploader] = knownExcess{*excess, expiresAt}
	t.config.Logger.Warn("refusing the new records of a member that is over its upload allowance", "member", excess.Uploader, "until", expiresAt)
	return true
}

// expireExcesses requires mutex.
func (t *excessTable) expireExcesses() {
	now := t.config.Runtime.WallTime()
	maps.DeleteFunc(t.excesses, func(_ placement.Position, known knownExcess) bool { return !known.expiresAt.After(now) })
}

// listExcesses returns that of uploader, or all if that is nil.
func (t *excessTable) listExcesses(uploader *placement.Position) (excesses []wire.Excess) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.expireExcesses()
	for _, position := range slices.SortedFunc(maps.Keys(t.excesses), placement.Position.Compare) {
		if len(excesses) < maxListedCount && (uploader == nil || position == *uploader) {
			excesses = append(excesses, t.excesses[position].excess)
		}
	}
	return excesses
}

func (t *excessTable) handleList() transport.Message {
	return wire.Encode(wire.StatusOK, new(t.listExcesses(nil)))
}

func (t *excessTable) handleAnnouncement(excess *wire.Excess) transport.Message {
	if t.addExcess(excess) {
		t.config.sendToOthers(t.drawMembers(gossipFanout), wire.Encode(wire.MethodAnnounceExcess, excess))
	}
	return wire.StatusOK.NewReply()
}

// addReply adds the valid ones of a list of excesses.
func (t *excessTable) addReply(reply rpc.Reply) {
	if excesses, _ := rpc.Decode[[]wire.Excess](reply); excesses != nil {
		for index := range min(len(*excesses), maxListedCount) {
			t.addExcess(&(*excesses)[index])
		}
	}
}

// fetchOnce returns once the process has asked for earlier announcements, which takes up to queryTimeout.
func (t *excessTable) fetchOnce() {
	if t.isFetched.Load() {
		return
	}
	t.fetchMutex.Lock()
	defer t.fetchMutex.Unlock()
	if t.isFetched.Load() {
		return
	}
	fanout := t.config.Client.NewFanout(transport.ClassControl, queryTimeout)
	for _, member := range t.drawMembers(sourceCount) {
		fanout.Send(member, wire.MethodListExcesses.NewRequest())
	}
	for reply, ok := fanout.ReceiveUnlessStalled(queryTimeout); ok; reply, ok = fanout.ReceiveUnlessStalled(queryTimeout) {
		t.addReply(reply)
	}
	t.isFetched.Store(true)
}

// drawMembers returns up to count other present members: from each of count equal parts of the table, the first after a random index.
func (t *excessTable) drawMembers(count int) (drawn []*identity.Member) {
	members := t.config.ListSummaries()
	for partIndex := range count {
		part := members[partIndex*len(members)/count : (partIndex+1)*len(members)/count]
		firstIndex := sched.DrawInt(t.config.Runtime, max(len(part), 1))
		for offset := range part {
			if member := part[(firstIndex+offset)%len(part)]; member.IsPresent() && member.Position != t.config.Certificate.Position {
				if found := t.config.FindMember(member.Position); found != nil {
					drawn = append(drawn, found)
				}
				break
			}
		}
	}
	return drawn
}

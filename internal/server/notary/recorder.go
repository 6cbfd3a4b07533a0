package notary

import (
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/proof"
	"github.com/fenwick-commons/fenwick/internal/peer/rpc"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership"
	"github.com/fenwick-commons/fenwick/internal/rules/retirement"
	"github.com/fenwick-commons/fenwick/internal/storage/networklog"
)

const (
	// rotationAge has a jitter, so that a deletion at the end of one notary's log is within the log of another.
	rotationAge = 24 * time.Hour
	// maxAuditInterval caps the time between two checkpoints that auditors ask for.
	maxAuditInterval = 2 * time.Second
	// announcementCount members get the first checkpoint of a log at once.
	announcementCount = 16
	// maxRelayedAge is by how much the latest log that a relayed head's member knew may precede the notary's present one.
	// A collector that passed on a head whose file has expired would make an honest member fail audits.
	maxRelayedAge = 2 * rotationAge
)

// errNoTables is the stop cause of a notary whose member table may be outdated.
var errNoTables = errors.New("it cannot copy the member tables of its panel, and its own may be outdated; check its connections")

// Recorder keeps the network log while the node is a notary and has a lease.
type Recorder struct {
	config *Config
	cache  *Cache
	store  networklog.Store
	// releaseHead is called with each accepted head.
	releaseHead func(proof.SignedHead)

	writeLock sched.Mutex // protects the four fields below and the changes of store; it is taken before mutex
	// current is nil until the first checkpoint, after a failed write, and while the logs have no space.
	current *openLog
	// lastEndedAt is the date of the last checkpoint of this process, or the start of its log if that is later.
	lastEndedAt int64
	space       logSpace
	// isSuspended is set from Suspend to Resume.
	isSuspended bool

	mutex sync.Mutex // protects the fields below
	heads map[placement.Position]pendingHeads
	// receipt names the last checkpoint that lacks heads.
	receipt wire.HeadReceipt
	// stopCause is the result of GetStopCause.
	stopCause error
}

func newRecorder(config *Config, cache *Cache, releaseHead func(proof.SignedHead)) *Recorder {
	store := networklog.Store{FS: config.FS, Account: config.Account, Notary: config.Key.Public()}
	return &Recorder{
		config: config, cache: cache, releaseHead: releaseHead, writeLock: sched.NewMutex(config.Runtime), heads: map[placement.Position]pendingHeads{},
		store: store, space: logSpace{store: store, maxBytes: config.CapacityBytes / capacityDivisor, maxAge: config.Retention},
		receipt: wire.HeadReceipt{Notary: config.Key.Public()},
	}
}

func (r *Recorder) isNotary() bool {
	return slices.Contains(identity.ListNotaries(r.config.Network, r.config.GetStatements()), r.store.Notary)
}

func (r *Recorder) getInterval() time.Duration { return r.config.Network.DepartureTimeout() / 4 }

func (r *Recorder) run() {
	for !r.isNotary() {
		r.config.StatementsChanged.Wait(sched.Forever)
	}
	changed := r.config.Membership.Subscribe()
	for r.isNotary() {
		r.writeLock.Lock()
		mayAttest := r.updateLog()
		r.writeLock.Unlock()
		if mayAttest {
			r.recordArrivalsUntil(r.config.Runtime.Now().Add(r.getInterval()), changed)
		} else {
			changed.Wait(r.getInterval())
		}
	}
	r.setStopCause(nil)
}

// recordArrivalsUntil returns at deadline. Until then it adds the newcomers of each view to the next checkpoint.
func (r *Recorder) recordArrivalsUntil(deadline sched.Instant, changed sched.Signal) {
	var examined *membership.View
	for runtime := r.config.Runtime; runtime.Now() < deadline && changed.Wait(deadline.Sub(runtime.Now())); {
		if view := r.config.Membership.GetLocalState().View; view != examined {
			examined = view
			r.writeLock.Lock()
			if r.current != nil {
				r.current.recordArrivals(r.listMembers())
			}
			r.writeLock.Unlock()
		}
	}
}

// listMembers returns the table without the present records that the snapshot retires. An old table has those until its peers have
// confirmed their removal, and their entries would pass for returns. A running member with such a record raises its incarnation.
func (r *Recorder) listMembers() []*identity.Member {
	snapshot := r.config.Membership.GetLocalState().GetSnapshot()
	return slices.DeleteFunc(r.config.Membership.ListMembers(), func(member *identity.Member) bool {
		return member.IsPresent() && snapshot.Retires(retirement.Tenure{Position: member.Position(), Incarnation: member.Incarnation})
	})
}

// GetStopCause returns why this notary attests nothing although it has a lease. It is nil on any other node.
func (r *Recorder) GetStopCause() error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.stopCause
}

func (r *Recorder) setStopCause(cause error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.stopCause = cause
}

// discardHeads drops the heads that no log can take. Their members repeat them. A head that was recorded weeks later
// would make an audit require a file that has expired.
func (r *Recorder) discardHeads() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	clear(r.heads)
}

// HandleHeads answers wire.MethodRecordHeads. It never waits for the disk.
func (r *Recorder) HandleHeads(sender *identity.Member, request *wire.RecordHeads) transport.Message {
	if !r.isNotary() || len(request.Heads) > wire.MaxHeadCount {
		return wire.StatusRefused.NewReply()
	}
	members := make([]*identity.Member, len(request.Heads))
	for index, signed := range request.Heads {
		if signed.Verify(r.config.Network.Authority) {
			members[index] = r.config.Membership.FindSender(signed.Member)
		}
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	reply := wire.RecordHeadsReply{Receipt: r.receipt, Accepted: proof.NewBitmap(len(request.Heads))}
	for index, signed := range request.Heads {
		if members[index] == nil || signed.Member != sender.Certificate.PublicKey && !isRecent(signed, r.receipt.StartedAt) {
			continue
		}
		position := members[index].Position()
		r.heads[position] = pendingHeads{members[index], insertHead(r.heads[position].heads, signed.Head)}
		if slices.Contains(r.heads[position].heads, signed.Head) {
			reply.Accepted.Set(index)
			r.releaseHead(signed)
		}
	}
	return wire.Encode(wire.StatusOK, &reply)
}

// isRecent reports whether signed cannot be much older than the notary's log with logStartedAt, which is 0 if it has none.
func isRecent(signed proof.SignedHead, logStartedAt int64) bool {
	return logStartedAt != 0 && signed.LogStartedAt >= logStartedAt-int64(maxRelayedAge)
}

// listLogs returns the node's logs, each with the size of its durable checkpoints, and whether the last has all that the node knows.
func (r *Recorder) listLogs() (_ []api.PruneLogFile, isCurrent bool, _ error) {
	r.writeLock.Lock()
	defer r.writeLock.Unlock()
	if r.isNotary() {
		if r.current != nil { // The delay bounds the growth that a member can cause.
			nextAt := r.current.startedAt.Add(r.current.checkpointTime + min(r.getInterval()/8, maxAuditInterval))
			sched.Sleep(r.config.Runtime, max(0, nextAt.Sub(r.config.Runtime.Now())))
		}
		isCurrent = r.updateLog() && r.current != nil && r.GetStopCause() == nil
	}
	files, err := r.store.ListFiles()
	return files, isCurrent, err
}

// Suspend ends the current log with a checkpoint, and starts no other before Resume. The node's logs then no longer change.
func (r *Recorder) Suspend() {
	r.writeLock.Lock()
	defer r.writeLock.Unlock()
	if r.current != nil && r.isNotary() {
		r.current.isEnding = true
		r.updateLog()
	}
	r.current, r.isSuspended = nil, true
}

// Resume undoes Suspend.
func (r *Recorder) Resume() {
	r.writeLock.Lock()
	defer r.writeLock.Unlock()
	r.isSuspended = false
}

// mayStartLog reports whether a node with a lease may sign its whole table with the date now. A lease precedes the departures that
// the node has missed, and an entry from before them would pass for a return. One panel member can withhold its table, so most tables suffice after timeout.
func mayStartLog(localState *membership.LocalState, now sched.Instant, timeout time.Duration) bool {
	return localState.IsTableCurrent || localState.HasMostTables() && now.Sub(localState.LeasedAt) >= timeout
}

// findGeneration returns the highest generation of the records of notary in table.
func findGeneration(table []*identity.Member, notary identity.PublicKey) (generation identity.Generation) {
	for _, member := range table {
		if member.Certificate.PublicKey == notary {
			generation = max(generation, identity.ExtractGeneration(member.Incarnation))
		}
	}
	return generation
}

// updateLog writes a checkpoint if the node may attest and one is due. The caller holds writeLock.
func (r *Recorder) updateLog() (mayAttest bool) {
	now, tolerance, localState := r.config.Runtime.Now(), r.config.Network.DepartureTimeout(), r.config.Membership.GetLocalState()
	if !localState.HasLease(now) {
		return false
	}
	if r.isSuspended {
		r.discardHeads()
		return true
	}
	var spaceErr error
	table := r.listMembers()
	generation := findGeneration(table, r.store.Notary)
	if r.current == nil || !r.current.canContinue(now, tolerance) || r.current.generation != generation {
		if !mayStartLog(localState, now, r.getInterval()) {
			if now.Sub(localState.LeasedAt) >= 2*r.getInterval() {
				r.discardHeads()
				r.setStopCause(errNoTables)
			}
			return false
		}
		var maxSize int64
		r.space.removeExpiredLogs(now)
		if maxSize, spaceErr = r.space.getMaxLogSize(); spaceErr != nil && !r.space.isDateLogDue(r.config.Runtime.WallTime()) {
			r.current = nil
			r.discardHeads()
			r.setStopCause(spaceErr)
			return true
		}
		r.startLog(now, maxSize)
		r.current.generation = generation
	}
	r.current.recordMembers(table)
	update, isDue := r.signUpdate(now, tolerance)
	if !isDue {
		return true
	}
	if err := r.store.Append(update, r.current.size); err != nil {
		r.current = nil
		r.setStopCause(err)
		return true
	}
	if r.current.size == 0 {
		r.space.listedAt[networklog.FormatFileName(update.Checkpoint.Log)] = now
		r.announceCheckpoint(update.Checkpoint)
	}
	r.current.size += int64(len(update.Content))
	r.lastEndedAt = update.Checkpoint.Log.StartedAt + int64(update.Checkpoint.Time)
	r.setStopCause(spaceErr)
	r.cache.adoptCheckpoints([]proof.NotaryCheckpoint{update.Checkpoint})
	return true
}

// announceCheckpoint sends the first checkpoint of a log to a few members. Deletions are unverified until their provers
// have it, and heartbeats take several rounds to reach even those.
func (r *Recorder) announceCheckpoint(checkpoint proof.NotaryCheckpoint) {
	view, sentCount := r.config.Membership.GetLocalState().View, 0
	for position := range view.Ring.WalkNearestByIdentity(checkpoint.Root) {
		request := wire.Encode(wire.MethodAnnounceCheckpoint, &checkpoint)
		r.config.Client.Send(view.GetMember(position), transport.ClassAudit, request, reportTimeout, func(rpc.Reply) {})
		if sentCount++; sentCount == announcementCount {
			return
		}
	}
}

// signUpdate adds the received heads to the current log, and signs a checkpoint if one is due.
func (r *Recorder) signUpdate(now sched.Instant, tolerance time.Duration) (networklog.Update, bool) {
	var witnessed []witnessedCheckpoint
	for _, notary := range r.config.listPresentNotaries() {
		if checkpoint, isKnown := findByNotary(r.cache.ListCheckpoints(), notary.Certificate.PublicKey); isKnown {
			witnessed = append(witnessed, witnessedCheckpoint{notary.Certificate, checkpoint})
		}
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, position := range slices.SortedFunc(maps.Keys(r.heads), placement.Position.Compare) {
		for _, head := range r.heads[position].heads {
			r.current.encoder.AddHead(r.heads[position].member.Certificate, head)
		}
	}
	clear(r.heads)
	update, isDue := r.current.signIfDue(now, tolerance, witnessed)
	if isDue {
		r.receipt.StartedAt, r.receipt.EntryCount = update.Checkpoint.Log.StartedAt, update.Checkpoint.EntryCount
	}
	return update, isDue
}

// startLog sets r.current to an empty log that supersedes those on the disk and, in case that was lost, the one in the cache.
func (r *Recorder) startLog(now sched.Instant, maxSize int64) {
	config := r.config
	spread, _ := findByNotary(r.cache.ListCheckpoints(), r.store.Notary)
	previousEnd := max(r.lastEndedAt, r.space.lastEndedAt, spread.Log.StartedAt+int64(spread.Time))
	wasRecording := r.current != nil && now.Sub(r.current.observedAt) <= config.Network.DepartureTimeout()
	// The random part keeps two starts from one restored disk apart.
	r.lastEndedAt = networklog.SelectStart(config.Runtime.WallTime().UnixNano(), previousEnd, wasRecording, config.Network.DepartureTimeout()) +
		int64(sched.DrawInt(config.Runtime, int(time.Millisecond)))
	delegation, _ := config.GetStatements().FindDelegation(identity.RoleNotary, r.store.Notary)
	r.current = &openLog{
		encoder:   networklog.NewEncoder(config.Network.Authority, config.Key, delegation, r.lastEndedAt),
		startedAt: now, rotateAt: now.Add(sched.AddJitter(config.Runtime, rotationAge)),
		maxSize: maxSize,
	}
}

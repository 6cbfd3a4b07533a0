package membership

import (
	"iter"
	"slices"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership/membertable"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership/recovery"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership/statestore"
	"github.com/fenwick-commons/fenwick/internal/rules/lease"
	"github.com/fenwick-commons/fenwick/internal/rules/lifecycle"
	"github.com/fenwick-commons/fenwick/internal/rules/retirement"
	"github.com/fenwick-commons/fenwick/internal/rules/voting"
)

// memberDirectory owns the member table, and answers queries about it under the mutex.
type memberDirectory struct {
	*nodeContext
	state *statestore.Store

	// mutex protects the fields below.

	table      *membertable.Table
	tableState lifecycle.TableState
	// isFounder and recovery belong to the generation of table.
	isFounder func(placement.Position) bool
	recovery  recovery.Progress
	// firstTableSaved is not nil while the next lease waits for the save of a table that has just been established.
	firstTableSaved sched.Signal
}

// indexFounders returns the isFounder of generation 0.
func indexFounders(config Config) func(placement.Position) bool {
	positions := make([]placement.Position, len(config.Network.Founders))
	for index := range positions {
		positions[index] = config.Network.Founders[index].Position()
	}
	isListed, base := indexPositions(positions), config.Founders
	if base == nil {
		return isListed
	}
	return func(position placement.Position) bool {
		_, found := base.GetIndex().FindSlot(position)
		return found || isListed(position)
	}
}

// indexPositions sorts positions, and returns a function that reports whether they have its argument.
func indexPositions(positions []placement.Position) func(placement.Position) bool {
	slices.SortFunc(positions, placement.Position.Compare)
	return func(position placement.Position) bool {
		_, found := slices.BinarySearchFunc(positions, position, placement.Position.Compare)
		return found
	}
}

// ListRevocations returns the revocations of the certificates of publicKey.
func (d *memberDirectory) ListRevocations(publicKey identity.PublicKey) []*identity.Member {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	return d.table.ListRevocations(publicKey)
}

// IsKeyStolen reports whether the authority has revoked a certificate of publicKey as stolen.
func (d *memberDirectory) IsKeyStolen(publicKey identity.PublicKey) bool {
	return slices.ContainsFunc(d.ListRevocations(publicKey), func(member *identity.Member) bool { return member.GetRevocationKind().IsStolen() })
}

// GetRecordAge returns the wall time since this node stored its record of the member at position, or zero if it has none.
func (d *memberDirectory) GetRecordAge(position placement.Position) time.Duration {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	if storedAt, exists := d.table.FindStoredAt(position); exists {
		return max(d.runtime.WallTime().Sub(storedAt), 0)
	}
	return 0
}

func (d *memberDirectory) getTableState() lifecycle.TableState {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	return d.tableState
}

// establishTable requires mutex. It starts a save, which the next lease waits for: after a power loss, the members that have voted
// must be able to supply a table to those that have lost their disks. No vote depends on it, so a failure is only logged.
func (d *memberDirectory) establishTable() {
	if d.tableState == lifecycle.TableEstablished {
		return
	}
	saved := d.runtime.NewSignal()
	d.tableState, d.firstTableSaved = lifecycle.TableEstablished, saved
	d.state.NoteChange()
	d.runtime.Go(func() {
		if err := d.state.SaveChanges(); err != nil {
			d.logger.Warn("cannot save the member table", "error", err)
		}
		d.mutex.Lock()
		defer d.mutex.Unlock()
		if saved.Notify(); d.firstTableSaved == saved {
			d.firstTableSaved = nil
		}
	})
}

// awaitFirstTable follows the grants of round. It establishes the table of a new node, and waits for the save until the next round is due,
// so that a slow disk does not make the node silent.
func (d *memberDirectory) awaitFirstTable(round *lease.Round) {
	d.mutex.Lock()
	if d.tableState == lifecycle.TableInitial {
		d.establishTable()
	}
	saved := d.firstTableSaved
	d.mutex.Unlock()
	if saved != nil {
		saved.Wait(round.SentAt.Add(getHeartbeatInterval(d.network)).Sub(d.runtime.Now()))
	}
}

// GetGeneration returns that of the table.
func (d *memberDirectory) GetGeneration() identity.Generation {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	return d.table.Generation
}

// setSnapshot derives what the node needs of snapshot, which is that of the table's generation. The caller holds mutex.
func (d *memberDirectory) setSnapshot(snapshot *identity.Snapshot) {
	hasAnswered := func(position placement.Position) bool {
		return recovery.IsAnswer(d.table.FindMember(position), snapshot.Generation) || recovery.IsAnswer(d.table.RevokedRecords[position], snapshot.Generation)
	}
	d.recovery = recovery.NewProgress(snapshot, d.runtime.Now(), hasAnswered)
	for _, position := range slices.Concat(snapshot.SharedKeys...) {
		d.recovery.AddMember(d.table.FindMember(position))
		d.recovery.AddMember(d.table.RevokedRecords[position])
	}
	d.recovery.ApplyLosses(d.features.GetSet())
	positions := make([]placement.Position, len(snapshot.Founders))
	for index := range snapshot.Founders {
		positions[index] = snapshot.Founders[index].Record.Position()
	}
	d.isFounder = indexPositions(positions)
}

func (d *memberDirectory) hasRevokedKey(member *identity.Member) bool {
	return d.IsKeyRevoked(member.Certificate.PublicKey)
}

// FindPresence returns what the table says about tenure, a former holder of keys.
func (d *memberDirectory) FindPresence(tenure voting.Tenure, keys record.Range) voting.Presence {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	switch known := d.table.FindEntry(tenure.Position); {
	case d.table.IsLossAccepted(tenure, keys), known == nil && d.recovery.IsDeclaredLost(tenure):
		return voting.PresenceGone
	case known == nil:
	case known.Member.IsPresent():
		return voting.PresenceMember
	case known.Member.State == identity.StateRevoked && !known.Member.IsPendingRevocation():
		return voting.PresenceGone
	case known.Member.Incarnation < tenure.Incarnation:
	case known.Member.State == identity.StateDeparted: // It has finished a leave.
		return voting.PresenceGone
	}
	return voting.PresenceEvicted
}

// IsNearer implements voting.Survey.IsNearer. The table has the certificates of departed members too.
func (d *memberDirectory) IsNearer(key record.Key, a, b placement.Position) bool {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	first, second := d.table.FindMember(a), d.table.FindMember(b)
	return first != nil && second != nil && first.Certificate.ToHolder().IsNearer(key, second.Certificate.ToHolder())
}

// HasEstablishedTable reports whether the member table has been the basis of a lease, or has been recovered from peers.
func (d *memberDirectory) HasEstablishedTable() bool {
	return d.getTableState() == lifecycle.TableEstablished
}

// finishRecovery stops the wait for answers once their tombstones can be retired. No checkpoint covers the marker
// unless every listed member had answered. The caller holds mutex.
func (d *memberDirectory) finishRecovery() {
	if d.table.Retirement.Mark.Marker.IsMarker() {
		d.recovery.Finish()
	}
}

// ResolveTenure returns what a checkpoint must cover for tenure: the latest known incarnation of its member, or the marker if it is retired.
func (d *memberDirectory) ResolveTenure(tenure voting.Tenure) voting.Tenure {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	return d.table.ResolveTenure(tenure)
}

// ExportTable returns the input of the next snapshot.
func (d *memberDirectory) ExportTable() *retirement.Table {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	return d.table.Export()
}

// MeasureBacklog returns the tombstones of the table, in constant time.
func (d *memberDirectory) MeasureBacklog() retirement.Backlog {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	since := d.table.Retirement.Snapshot.PreparedAt
	if d.table.FirstDepartureAt.After(since) {
		since = d.table.FirstDepartureAt
	}
	hourCount := float64(d.runtime.WallTime().Sub(since)) / float64(d.network.Scale(time.Hour))
	const maxHourCount = 1e6 // A time.Duration holds 2.5 million hours.
	return retirement.Backlog{Count: d.table.CountTombstones(), Age: time.Duration(min(hourCount, maxHourCount) * float64(time.Hour))}
}

// IsKeyRevoked reports whether the authority has revoked a certificate of publicKey.
func (d *memberDirectory) IsKeyRevoked(publicKey identity.PublicKey) bool {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	return d.table.IsKeyRevoked(publicKey)
}

// getSelf returns the node's record. The caller holds mutex.
func (d *memberDirectory) getSelf() *identity.Member { return d.table.FindMember(d.position) }

// FindSender returns the record, in any state but revoked, of the member with publicKey, or nil.
func (d *memberDirectory) FindSender(publicKey identity.PublicKey) *identity.Member {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	return d.table.FindSender(publicKey)
}

// FindMember returns the record, in any state, of the member at position, or nil.
func (d *memberDirectory) FindMember(position placement.Position) *identity.Member {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	return d.table.FindMember(position)
}

// HasIncarnation reports whether the table has a record of position from incarnation or a later one, or has retired that incarnation.
func (d *memberDirectory) HasIncarnation(position placement.Position, incarnation uint64) bool {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	known := d.table.FindMember(position)
	return known != nil && known.Incarnation >= incarnation || d.table.IsForgotten(voting.Tenure{Position: position, Incarnation: incarnation})
}

// WalkMembers yields the records from start on, in ascending order of position. It holds no lock meanwhile. It omits the retired tombstones
// that await their removal, because the placeholder of retirer.confirmRemovals would pass for an eviction, although its member may have left.
func (d *memberDirectory) WalkMembers(start placement.Position) iter.Seq[*identity.Member] {
	return func(yield func(*identity.Member) bool) {
		table, retirement := d.takeSnapshot()
		for member := range table.WalkMembers(start) {
			if !retirement.IsRetiredTombstone(member.Summarize(), d.position) && !yield(member) {
				return
			}
		}
	}
}

// WalkPresentCopies is membertable.Snapshot.WalkPresentCopies for the current table. It holds no lock meanwhile.
func (d *memberDirectory) WalkPresentCopies(start placement.Position) iter.Seq[*identity.Member] {
	table, _ := d.takeSnapshot()
	return table.WalkPresentCopies(start)
}

// ListMembers returns all records of WalkMembers. It takes a microsecond and 700 bytes for each that is not in use.
func (d *memberDirectory) ListMembers() []*identity.Member {
	return slices.Collect(d.WalkMembers(placement.Position{}))
}

// ListSummaries returns those of ListMembers. It decodes no record.
func (d *memberDirectory) ListSummaries() []identity.Summary {
	table, retirement := d.takeSnapshot()
	summaries := make([]identity.Summary, 0, table.BoundCount())
	for member := range table.WalkSummaries(placement.Position{}) {
		if !retirement.IsRetiredTombstone(member, d.position) {
			summaries = append(summaries, member)
		}
	}
	return summaries
}

// ListChangedKeys returns the public keys whose records differ from those in since, and sets that to the current ones.
// It lists none, and isComplete is false, if since is zero or from before a compaction.
func (d *memberDirectory) ListChangedKeys(since *membertable.Snapshot) (keys []identity.PublicKey, isComplete bool) {
	previous := *since
	if *since, _ = d.takeSnapshot(); !since.HasSameBase(previous) {
		return nil, false
	}
	for position, member := range since.WalkChanges(previous) {
		for _, changed := range []*identity.Member{previous.FindMember(position), member} {
			if changed != nil {
				keys = append(keys, changed.Certificate.PublicKey)
			}
		}
	}
	return slices.Compact(keys), true
}

func (d *memberDirectory) takeSnapshot() (membertable.Snapshot, *membertable.RetirementState) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.table.TakeSnapshot(), d.table.Retirement
}

// findOtherPosition returns a present record that has the node's key and another position, or nil. The caller holds mutex.
func (d *memberDirectory) findOtherPosition() *identity.Member {
	return d.table.FindOtherPosition(d.key.Public(), d.position)
}

// ComputeFullDigest covers every record and every tombstone.
func (d *memberDirectory) ComputeFullDigest() wire.Version {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	return d.table.ComputeFullDigest()
}

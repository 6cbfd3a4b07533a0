package prune

import (
	"encoding/binary"
	"maps"
	"slices"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
)

const (
	// minChargedRecordBytes bounds the keys and digests in the window.
	minChargedRecordBytes = 1 << 10
	// Up to minWindowCount audits run whatever their size, and no more during an overload.
	minWindowCount = 2
	// From maxPromptRoundTrip on, queues included, a window starts at 1/firstWindowDivisor of its size.
	maxPromptRoundTrip = 50 * time.Millisecond
	firstWindowDivisor = 6
	idleWindowFactor   = 4
	// quietTime, less two round trips, without a change of view ends a burst of changes.
	quietTime = 150 * time.Millisecond
	// A member that was late is left out for lateMemberLifetime. It gets no challenge that would show its recovery.
	lateMemberLifetime = 2 * time.Second
)

// changeBurst is the latest series of changes of view. Its small audits wait for its end, so that they start together, and
// do not compete with the gossip and the confirmations of the take-overs, for which writes wait.
type changeBurst struct {
	startedAt, endsAt sched.Instant
	// Changes before ignoredUntil delay nothing.
	ignoredUntil sched.Instant
}

// addChange has the burst end delay after now, but extends it to no more than maxDuration. After a burst of that
// duration, changes are ignored for as long, because each replaces its cells, which would otherwise never start.
func (b *changeBurst) addChange(now sched.Instant, delay, maxDuration time.Duration) {
	if now < b.ignoredUntil {
		return
	}
	if now >= b.endsAt {
		b.startedAt = now
	}
	maxDuration = max(delay, maxDuration)
	if b.endsAt = now.Add(delay); b.endsAt.Sub(b.startedAt) > maxDuration {
		b.endsAt, b.ignoredUntil = b.startedAt.Add(maxDuration), b.startedAt.Add(2*maxDuration)
	}
}

// getDelay returns the time from now until the audits of a cell from foundAt may start. It is not positive if they may.
func (b *changeBurst) getDelay(foundAt, now sched.Instant) time.Duration {
	if foundAt < b.startedAt {
		return 0
	}
	return b.endsAt.Sub(now)
}

// auditWindow bounds the running audits without a survey by the work that they give a disk. It is wide, so that all
// pruners of a cell challenge it at the same time and one read serves them. See journal/decisions/grouped-audits.md.
//
// The node's own read speed says little about members that are short of processors, so the audits' durations narrow the window.
type auditWindow struct {
	// lifetime is how long an audit counts, so that members that never finish a proof cannot hold up the other cells.
	lifetime time.Duration
	running  []windowEntry // oldest first
	// limitBytes falls by each audit that outlasts lifetime, and rises by each that succeeds in half of that.
	limitBytes int
	// usedAt is when an audit last started or ended, or zero.
	usedAt sched.Instant
}

// resetIfIdle sets limitBytes, unless the window has been used within idleWindowFactor lifetimes before now.
func (w *auditWindow) resetIfIdle(now sched.Instant, limitBytes int) {
	if w.usedAt == 0 || now.Sub(w.usedAt) > idleWindowFactor*w.lifetime {
		w.running, w.limitBytes = nil, limitBytes
	}
}

type windowEntry struct {
	audit     *audit
	byteCount int
	startedAt sched.Instant
}

// hasRoom reports whether another audit may start at now, if the running ones may have maxBytes.
func (w *auditWindow) hasRoom(now sched.Instant, maxBytes int) bool {
	for len(w.running) > 0 && now.Sub(w.running[0].startedAt) >= w.lifetime {
		w.running, w.limitBytes = w.running[1:], max(w.limitBytes-w.running[0].byteCount, minWindowCount*seekBytes)
	}
	return len(w.running) < minWindowCount || w.countBytes() < min(maxBytes, w.limitBytes)
}

func (w *auditWindow) addAudit(started *audit, now sched.Instant) {
	byteCount := seekBytes + max(record.SumSizes(started.entries), len(started.entries)*minChargedRecordBytes)
	w.running, w.usedAt = append(w.running, windowEntry{started, byteCount, now}), now
}

func (w *auditWindow) removeAudit(finished *audit, now sched.Instant, hasSucceeded bool) {
	w.usedAt = now
	index := slices.IndexFunc(w.running, func(entry windowEntry) bool { return entry.audit == finished })
	if index < 0 {
		return
	}
	// A window that is mostly empty shows nothing about a wider one.
	if entry := w.running[index]; hasSucceeded && now.Sub(entry.startedAt) < w.lifetime/2 && w.limitBytes < 4*w.countBytes() {
		w.limitBytes = min(w.limitBytes+entry.byteCount, maxChallengeBytes)
	}
	w.running = slices.Delete(w.running, index, index+1)
}

func (w *auditWindow) countBytes() (byteCount int) {
	for _, entry := range w.running {
		byteCount += entry.byteCount
	}
	return byteCount
}

// computeWindowBytes returns the size of the window. If the members are as fast as this node and have windows as full,
// their queues stay within half of what they accept.
func (s *Service) computeWindowBytes() int {
	readTime := s.getMaxQueueDelay() / 2 / quorum.GroupSize
	return int(min(float64(s.queue.getStatus(readRequest{}).BytesPerSecond)*readTime.Seconds(), maxChallengeBytes))
}

// computeFirstWindowBytes returns the limit of a window that has no durations yet. All pruners start at once, before any can see a late audit.
// Only among prompt peers do their challenges arrive together, so only there does a full window save reads.
func (s *Service) computeFirstWindowBytes() int {
	if s.Client.GetRoundTrip() < maxPromptRoundTrip {
		return maxChallengeBytes
	}
	return s.computeWindowBytes() / firstWindowDivisor
}

// lateMembers has the time until which each member is left out of audits without a survey, where the others suffice.
type lateMembers map[placement.Position]sched.Instant

// addResults records the members that did not answer their challenges before the end of the round.
func (l lateMembers) addResults(now sched.Instant, provers []*prover) {
	for _, current := range provers {
		if current.wasCanceled || current.state == stateFailed || current.state == stateSpare && current.failureCount > 0 {
			l[current.member.Position()] = now.Add(lateMemberLifetime)
		}
	}
}

func (l lateMembers) removeExpired(now sched.Instant) {
	maps.DeleteFunc(l, func(_ placement.Position, expiresAt sched.Instant) bool { return now >= expiresAt })
}

// rankProvers orders the members of target. The last is a late one, otherwise one of entrants, and otherwise the same for every pruner of the group.
func (l lateMembers) rankProvers(now sched.Instant, target *survey, group placement.GroupID, entrants []placement.Position) {
	offset := int(binary.BigEndian.Uint16(group[:]))
	for index, current := range target.provers {
		current.rank = (offset + index) % len(target.provers)
		if now < l[current.member.Position()] {
			current.rank += 2 * len(target.provers)
		} else if slices.Contains(entrants, current.member.Position()) {
			current.rank += len(target.provers)
		}
	}
}

package bulk

import (
	"slices"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
)

const (
	// MaxBatchBytes takes a hard disk 8 times as long to read as to seek to.
	MaxBatchBytes = 8 << 20
	// No fetch starts while batches of maxHeldBytes are in memory, or while a source stages maxSourceBytes for this node.
	maxHeldBytes   = 128 << 20
	maxSourceBytes = 2 * MaxBatchBytes
	// maxSourceFetchCount is below the number of jobs that a source's governor queues for one peer.
	maxSourceFetchCount = 8
	// A source gets its next fetch once its backlog is under leadWindowCount windows, which last as long as a fetch takes.
	leadWindowCount = 4
	// Further sources are used until the backlogs, each counted up to that lead, are supplyWindowCount windows of the node.
	supplyWindowCount = 6
	// A share is split down to minSplitPartCount parts. A batch gets a further holder while it lacks over maxTailWindowCount windows.
	minSplitPartCount  = 32
	maxTailWindowCount = 6
)

// sourceLoad is the work that a source has been given.
type sourceLoad struct {
	// backlogBytes have yet to arrive, and leave out the jobs of higher ranks.
	backlogBytes, stagedBytes, fetchCount int
}

// planner decides in one pass which source is asked for which records.
type planner struct {
	*Downloader
	now                    sched.Instant
	supplyBytes, heldBytes int
	// planned has the fetches to send after the pass. Their shares can still be split.
	planned []*fetch
}

// startFetches keeps just enough batches staged to fill the node's window. Within a rank it prefers what costs the fewest reads and seeks:
// a whole share from its preferred source, then from any source, then half of another source's share, then a second copy of a batch.
func (d *Downloader) startFetches(now sched.Instant) {
	p := planner{Downloader: d, now: now}
	for jobs := d.jobs; len(jobs) > 0; {
		count := 1
		for count < len(jobs) && jobs[count].Rank == jobs[0].Rank {
			count++
		}
		p.measureLoad(jobs[0].Rank)
		for _, assign := range [...]func(*job){p.assignPreferred, p.assignShares, p.splitShares, p.addHolders} {
			for index := 0; index < count && !p.isSupplied(); index++ {
				assign(jobs[index])
			}
		}
		jobs = jobs[count:]
	}
	for _, planned := range p.planned {
		d.sendFetch(planned, now)
	}
}

func (p *planner) measureLoad(maxRank int) {
	p.supplyBytes, p.heldBytes = 0, 0
	for _, current := range p.sources {
		current.load = sourceLoad{}
	}
	for _, pending := range p.fetches {
		// A fetch that waits for a busy disk supplies nothing.
		isTimely := pending.sentAt == 0 || p.now.Sub(pending.sentAt) < pollInterval+leadWindowCount*pending.source.latency
		p.addFetch(pending, pending.share.job.Rank <= maxRank, isTimely)
	}
	for _, current := range p.batches {
		p.heldBytes += current.share.byteCount
		for _, held := range current.holders {
			if held.source.load.stagedBytes += current.share.byteCount - held.startOffset; current.share.job.Rank <= maxRank {
				p.addBacklog(held.source, current.missingBytes/len(current.holders), true)
			}
		}
	}
}

func (p *planner) addFetch(pending *fetch, isBacklog, isSupply bool) {
	byteCount := min(pending.share.byteCount, MaxBatchBytes)
	if pending.source.load.fetchCount++; pending.isWithdrawn {
		return
	}
	p.heldBytes += byteCount
	if pending.source.load.stagedBytes += byteCount; isBacklog {
		p.addBacklog(pending.source, byteCount, isSupply)
	}
}

func (p *planner) addBacklog(target *source, byteCount int, isSupply bool) {
	if isSupply {
		p.supplyBytes += max(min(byteCount, p.getLeadBytes(target)-target.load.backlogBytes), 0)
	}
	target.load.backlogBytes += byteCount
}

func (p *planner) getLeadBytes(target *source) int {
	return leadWindowCount * target.window.getBytes(p.partSize)
}

func (p *planner) isSupplied() bool {
	return p.supplyBytes >= supplyWindowCount*p.window.getBytes(p.partSize) || p.heldBytes >= maxHeldBytes
}

func (p *planner) canFetch(target *source) bool {
	return target.load.backlogBytes < p.getLeadBytes(target) && target.load.stagedBytes < maxSourceBytes && target.load.fetchCount < maxSourceFetchCount
}

func (p *planner) plan(added *fetch) {
	p.fetches, p.planned = append(p.fetches, added), append(p.planned, added)
	p.addFetch(added, true, true)
}

func (p *planner) planShare(assigned *share, target *source) {
	assigned.job.shares = removeItem(assigned.job.shares, assigned)
	assigned.job.activeCount++
	p.plan(&fetch{source: target, share: assigned})
}

// listUntried returns the sources among members that have not been tried for waiting.
func (d *Downloader) listUntried(waiting *share, members []*identity.Member) (untried []*source) {
	for _, member := range members {
		if candidate := d.getSource(member); !slices.Contains(waiting.tried, candidate) {
			untried = append(untried, candidate)
		}
	}
	return untried
}

// listHealthy returns the healthy responders that have not been tried for waiting, the preferred one first.
func (d *Downloader) listHealthy(waiting *share, now sched.Instant) []*source {
	responders, _ := waiting.job.ListSources()
	return slices.DeleteFunc(d.listUntried(waiting, responders), func(candidate *source) bool { return !d.isHealthy(candidate, now) })
}

// listCandidates returns the best kind of sources that waiting has left.
func (p *planner) listCandidates(waiting *share) []*source {
	if waiting.owner != nil && p.isHealthy(waiting.owner, p.now) {
		return []*source{waiting.owner}
	}
	if healthy := p.listHealthy(waiting, p.now); len(healthy) > 0 {
		return healthy
	}
	return p.listUntried(waiting, slices.Concat(waiting.job.ListSources()))
}

// chooseSource returns the first of candidates if that can take a fetch, and otherwise the least loaded one that can, or nil.
func (p *planner) chooseSource(candidates []*source) (chosen *source) {
	for index, candidate := range candidates {
		if p.canFetch(candidate) && (chosen == nil || candidate.load.backlogBytes < chosen.load.backlogBytes) {
			if chosen = candidate; index == 0 {
				break
			}
		}
	}
	return chosen
}

func (p *planner) assignPreferred(current *job) {
	for _, waiting := range slices.Clone(current.shares) {
		if candidates := p.listCandidates(waiting); len(candidates) > 0 && p.canFetch(candidates[0]) && !p.isSupplied() {
			p.planShare(waiting, candidates[0])
		}
	}
}

func (p *planner) assignShares(current *job) {
	for _, waiting := range slices.Clone(current.shares) {
		if candidates := p.listCandidates(waiting); len(candidates) == 0 {
			waiting.abandon()
		} else if target := p.chooseSource(candidates); target != nil && !p.isSupplied() {
			p.planShare(waiting, target)
		}
	}
}

// splitShares gives half of the largest share to another source, or all of a small one that waits for its owner.
func (p *planner) splitShares(current *job) {
	for !p.isSupplied() {
		shares := slices.Clone(current.shares)
		for _, planned := range p.planned {
			if planned.share.job == current && planned.batch == nil && p.isSplittable(planned.share) {
				shares = append(shares, planned.share)
			}
		}
		if len(shares) == 0 {
			return
		}
		largest := slices.MaxFunc(shares, func(a, b *share) int { return a.byteCount - b.byteCount })
		target := p.chooseSource(p.listHealthy(largest, p.now))
		if target == nil {
			return
		} else if p.isSplittable(largest) {
			largest = largest.splitOff(largest.byteCount / 2)
		}
		p.planShare(largest, target)
	}
}

func (p *planner) isSplittable(whole *share) bool {
	return len(whole.entries) > 1 && whole.byteCount >= 2*minSplitPartCount*p.partSize
}

// addHolders has an idle source stage the remainder of each batch that its holders would take long for.
func (p *planner) addHolders(current *job) {
	for _, slow := range p.batches {
		if slow.share.job != current || slow.missingBytes == 0 || slow.share.isExclusive || p.isSupplied() {
			continue
		}
		windowBytes := 0
		for _, asked := range p.listAskedSources(slow) {
			if !asked.isAvoided(p.now) {
				windowBytes += asked.window.getBytes(p.partSize)
			}
		}
		if slow.missingBytes <= maxTailWindowCount*windowBytes {
			continue
		}
		idle := slices.DeleteFunc(p.listHealthy(slow.share, p.now), func(candidate *source) bool {
			return candidate.load.backlogBytes > 0 || slices.Contains(slow.asked, candidate)
		})
		if target := p.chooseSource(idle); target != nil {
			slow.asked = append(slow.asked, target)
			p.plan(&fetch{source: target, share: slow.selectIncomplete(), batch: slow})
		}
	}
}

// listAskedSources returns the holders of current, and the sources that are about to become one.
func (p *planner) listAskedSources(current *batch) (sources []*source) {
	for _, held := range current.holders {
		sources = append(sources, held.source)
	}
	for _, pending := range p.fetches {
		if pending.batch == current && !pending.isWithdrawn {
			sources = append(sources, pending.source)
		}
	}
	return sources
}

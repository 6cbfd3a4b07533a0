package prunelog

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/proof"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/storage/networklog"
)

// defaultWindowBytes bounds the network logs that are in memory together, unless one is larger.
// It holds a day of 3 notaries at 40,000 members, so that the files of that day are read again only once.
const defaultWindowBytes = 576 << 20

// notarization is the part of a verification that compares prune logs with network logs. It loads those one window at
// a time, and reads again only the files that cite the window or can have one of its heads.
type notarization struct {
	*verification
	// pendingLogs, each with its copies, follow window.
	pendingLogs [][]sizedSource
	window      []namedNetworkLog
	// citable has the logs of window, and those of earlier windows that may be predecessors of one of them.
	citable []*networklog.Log
	pruners map[placement.Position]*prunerSummary
	// outlines has each log that was loaded.
	outlines map[proof.NetworkLogID]namedOutline
	latest   map[identity.PublicKey]latestLog

	mutex sync.Mutex // protects the fields below
	// accusations has the reason of each batch that a log contradicts. Another log may still confirm it.
	accusations    map[batchLocation]string
	isForkReported map[proof.NetworkLogID]bool
}

type namedOutline struct {
	*networklog.Outline
	name string
}

type namedNetworkLog struct {
	*networklog.Log
	name string
}

// sizedSource is a file with the size that it had before any prune log was read. A running notary may have added heads
// since, which the prune logs would lack.
type sizedSource struct {
	source
	size int64
	id   proof.NetworkLogID
}

// listNetworkLogs returns the copies of each network log among sources, in the order of their starts.
func (v *verification) listNetworkLogs(sources []source) (logs [][]sizedSource) {
	copies := map[proof.NetworkLogID][]sizedSource{}
	for _, current := range sources {
		if !current.isNetworkLog() {
			continue
		}
		size, sizeErr := current.measureSize()
		prefix, readErr := current.readPrefix(networklog.MaxHeaderSize)
		id, err := networklog.Identify(prefix)
		if err = cmp.Or(sizeErr, readErr, err); err != nil {
			v.problems.add(Problem{File: current.name, Reason: err.Error()})
			continue
		}
		copies[id] = append(copies[id], sizedSource{current, min(size, networklog.MaxFileSize+1), id})
	}
	for _, id := range slices.SortedFunc(maps.Keys(copies), func(a, b proof.NetworkLogID) int {
		return cmp.Or(cmp.Compare(a.StartedAt, b.StartedAt), slices.Compare(a.Notary[:], b.Notary[:]))
	}) {
		logs = append(logs, copies[id])
	}
	return logs
}

func newNotarization(v *verification, logs [][]sizedSource) *notarization {
	return &notarization{
		verification: v, pendingLogs: logs, pruners: map[placement.Position]*prunerSummary{}, outlines: map[proof.NetworkLogID]namedOutline{},
		accusations: map[batchLocation]string{}, isForkReported: map[proof.NetworkLogID]bool{}, latest: map[identity.PublicKey]latestLog{},
	}
}

func (n *notarization) getPruner(position placement.Position) *prunerSummary {
	if n.pruners[position] == nil {
		n.pruners[position] = &prunerSummary{position: position}
	}
	return n.pruners[position]
}

// loadWindow verifies the next window of n.pendingLogs, and sets n.window to its valid and unrevoked logs.
func (n *notarization) loadWindow() {
	count, totalBytes := 0, int64(0)
	for ; count < len(n.pendingLogs); count++ {
		if totalBytes += n.pendingLogs[count][0].size; count > 0 && totalBytes > cmp.Or(n.options.windowBytes, defaultWindowBytes) {
			break
		}
	}
	window := make([]namedNetworkLog, count)
	n.runInParallel(count, func(index int) { window[index] = n.loadLongestCopy(n.pendingLogs[index]) })
	n.window, n.pendingLogs = slices.DeleteFunc(window, func(log namedNetworkLog) bool { return log.Log == nil }), n.pendingLogs[count:]
}

// checkNetworkLogs gives the batches of chains their verdicts, and reports what the logs show to be withheld. The first window is loaded.
func (n *notarization) checkNetworkLogs(chains [][]*fileSummary) {
	for _, chain := range chains {
		pruner := n.getPruner(chain[0].header.pruner.Position)
		pruner.chains = append(pruner.chains, chain)
	}
	for ; !n.isStopped(); n.loadWindow() {
		n.noteWindow()
		pruners := slices.Collect(maps.Values(n.pruners))
		n.runInParallel(len(pruners), func(index int) { n.comparePruner(pruners[index]) })
		if n.window = nil; len(n.pendingLogs) == 0 {
			break
		}
		n.citable = slices.DeleteFunc(n.citable, func(log *networklog.Log) bool { return !log.MayPrecede(n.pendingLogs[0][0].id.StartedAt) })
	}
	n.report.NetworkLogCount = len(n.outlines)
	for location, reason := range n.accusations {
		if !location.batch.isConfirmed {
			n.problems.add(location.newProblem(reason))
		}
	}
	if !n.isStopped() {
		n.checkWithholding()
	}
}

// noteWindow keeps what later checks need of n.window.
func (n *notarization) noteWindow() {
	for _, log := range n.window {
		n.outlines[log.ID] = namedOutline{log.Outline, log.name}
		n.citable = append(n.citable, log.Log)
		n.latest[log.ID.Notary] = latestLog{log.Outline, maps.Collect(log.WalkMembers())} // The logs come in the order of their starts.
		for position := range log.WalkMembers() {
			if len(log.ListHeads(position)) > 0 {
				n.getPruner(position)
			}
		}
	}
}

// loadLongestCopy verifies the copies of one log. The result is zero if none is valid, or if the notary is revoked.
func (n *notarization) loadLongestCopy(copies []sizedSource) (longest namedNetworkLog) {
	for _, current := range copies {
		log, err := n.parseNetworkLog(current)
		if err != nil {
			n.problems.add(Problem{File: current.name, Reason: err.Error()})
			continue
		}
		if identity.IsNotaryRevoked(n.options.Network, log.ID.Notary) {
			n.notices.add(NoticeRevokedNotary, current.name, 0, 1)
			continue
		}
		n.notices.add(NoticeTornTail, current.name, uint32(log.GetLastCheckpoint().EntryCount+1), log.UnsignedSize)
		shorter := namedNetworkLog{log, current.name}
		if longest.Log == nil || !longest.GetLastCheckpoint().IsAfter(log.GetLastCheckpoint()) {
			longest, shorter = shorter, longest
		}
		if shorter.Log != nil {
			n.checkFork(namedOutline{longest.Outline, longest.name}, shorter.GetLastCheckpoint(), shorter.name)
		}
	}
	return longest
}

func (n *notarization) parseNetworkLog(current sizedSource) (*networklog.Log, error) {
	content, err := current.readPrefix(int(current.size))
	if err != nil {
		return nil, err
	}
	return networklog.Parse(content, n.options.Network)
}

// checkFork reports, once for each log, that checkpoint, from the file origin, is of another version of log.
func (n *notarization) checkFork(log namedOutline, checkpoint proof.NotaryCheckpoint, origin string) {
	if !log.IsForkedBy(checkpoint, n.options.Network.Authority) {
		return
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if !n.isForkReported[log.ID] {
		n.isForkReported[log.ID] = true
		n.problems.add(Problem{File: log.name, Entry: uint32(checkpoint.EntryCount), Reason: fmt.Sprintf(
			"notary %s has forked its log: %s has its signature over another version", log.ID.Notary, origin)})
	}
}

// prunerComparison compares one chain of a pruner with one window.
type prunerComparison struct {
	*notarization
	pruner placement.Position
	// isFound has each head that the window has of the pruner, and whether it is an entry of a file visited so far.
	isFound map[proof.LogHead]bool
}

func (n *notarization) comparePruner(pruner *prunerSummary) {
	isFound := map[proof.LogHead]bool{}
	for _, chain := range pruner.chains {
		for head, isInChain := range n.compareChain(pruner.position, chain) {
			isFound[head] = isFound[head] || isInChain
		}
	}
	for _, log := range n.window {
		for _, head := range log.ListHeads(pruner.position) {
			if !isFound[head.LogHead] {
				pruner.addMissingHead(log.ID.Notary, missingHead{head.DeletionCount, log.ToDate(head.Time), log.name})
			}
		}
	}
}

// compareChain returns, for each head that the window has of pruner, whether it is an entry of chain. Only those date the batches of chain.
func (n *notarization) compareChain(pruner placement.Position, chain []*fileSummary) map[proof.LogHead]bool {
	c := prunerComparison{notarization: n, pruner: pruner, isFound: map[proof.LogHead]bool{}}
	var headCounts []int64
	for _, log := range n.window {
		for _, head := range log.ListHeads(pruner) {
			c.isFound[head.LogHead], headCounts = false, append(headCounts, head.DeletionCount)
		}
	}
	// The heads that date a batch are in its file or a later one.
	for _, file := range slices.Backward(chain) {
		isInFile := func(count int64) bool { return file.header.deletionCount <= count && count <= file.lastCount }
		isCited := func(log *networklog.Log) bool { return slices.Contains(file.citedLogs, log.ID) }
		if slices.ContainsFunc(headCounts, isInFile) || slices.ContainsFunc(n.citable, isCited) {
			c.compareFile(file)
		}
	}
	return c.isFound
}

func (c *prunerComparison) compareFile(summary *fileSummary) {
	file, batches, err := summary.readAgain()
	if err != nil {
		c.problems.add(Problem{File: summary.name, Reason: err.Error()})
		return
	}
	batchIndexes := map[*entry]int{}
	for index, current := range batches {
		batchIndexes[current.outcomeEntry] = index
	}
	deletionCount, outcomeCounts := file.header.deletionCount, make([]int64, len(batches))
	for index := range file.entries {
		if batchIndex, isOutcome := batchIndexes[&file.entries[index]]; isOutcome {
			deletionCount += int64(summary.batches[batchIndex].count)
			outcomeCounts[batchIndex] = deletionCount
		}
		head := newHead(deletionCount, file.entries[index].computeHash())
		if _, isRecorded := c.isFound[head]; isRecorded {
			c.isFound[head] = true
		}
	}
	for index, current := range batches {
		for _, checkpoint := range current.intent.listCheckpoints() {
			for _, log := range c.window {
				c.checkFork(namedOutline{log.Outline, log.name}, checkpoint, summary.name)
			}
		}
		if current.outcome != nil {
			c.checkGroup(current, batchLocation{summary, &summary.batches[index]}, outcomeCounts[index])
		}
	}
}

// checkGroup notes what each log of the window shows about current. deletionCount is the count at its outcome.
func (c *prunerComparison) checkGroup(current *batch, location batchLocation, deletionCount int64) {
	checked := networklog.Batch{
		Group: current.intent.listPositions(), Proofs: current.intent.Proofs, Keys: make([]record.Key, 0, location.batch.count),
	}
	for index, key := range current.intent.Keys {
		if current.outcome.deleted.Get(index) {
			checked.Keys = append(checked.Keys, key)
		}
	}
	for _, log := range c.window {
		heads := log.ListHeads(c.pruner)
		index := slices.IndexFunc(heads, func(head networklog.RecordedHead) bool {
			return head.DeletionCount >= deletionCount && c.isFound[head.LogHead]
		})
		if index < 0 {
			continue
		}
		checked.HeadTime = heads[index].Time
		finding := log.CheckGroup(checked)
		location.batch.isConfirmed = location.batch.isConfirmed || finding.IsConfirmed || log.ConfirmGroupAcrossRestart(checked, c.citable)
		if len(finding.Omitted) > 0 {
			c.addAccusation(location, fmt.Sprintf(
				"the provers were not the close group of key %s: the group leaves out the nearer members %s, which counted according to %s",
				finding.Key, finding.Omitted, log.name))
		}
	}
}

func (n *notarization) addAccusation(location batchLocation, reason string) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	location.batch.isContradicted, n.accusations[location] = true, reason
}

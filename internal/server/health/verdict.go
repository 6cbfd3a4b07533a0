// Package health turns observations of a node or of the network into verdicts and progress figures. It performs no I/O.
package health

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/quorum"
)

// The problem codes.
const (
	CodeAlarm             api.ProblemCode = "alarm"
	CodeDiskFailed        api.ProblemCode = "disk_failed"
	CodePossibleLoss      api.ProblemCode = "possible_loss"
	CodeRevoked           api.ProblemCode = "revoked"
	CodeWrongVersion      api.ProblemCode = "wrong_version"
	CodeIsolated          api.ProblemCode = "isolated"
	CodeNoLease           api.ProblemCode = "no_lease"
	CodeNoSupport         api.ProblemCode = "no_support"
	CodeNoQuorum          api.ProblemCode = "no_quorum"
	CodeUploadsFailing    api.ProblemCode = "uploads_failing"
	CodeReadsFailing      api.ProblemCode = "reads_failing"
	CodeFewCopies         api.ProblemCode = "few_copies"
	CodeNeighborsDown     api.ProblemCode = "neighbors_down"
	CodeFull              api.ProblemCode = "full"
	CodeDamagedRecords    api.ProblemCode = "damaged_records"
	CodeReplacedRecords   api.ProblemCode = "replaced_records"
	CodeSmallCapacity     api.ProblemCode = "small_capacity"
	CodeSmallFilesystem   api.ProblemCode = "small_filesystem"
	CodePruningBlocked    api.ProblemCode = "pruning_blocked"
	CodePruneLogShortened api.ProblemCode = "prune_log_shortened"
	CodeNotaryStopped     api.ProblemCode = "notary_stopped"
	CodeNoNotary          api.ProblemCode = "no_notary"
	CodeSnapshotOverdue   api.ProblemCode = "snapshot_overdue"
	CodeJoining           api.ProblemCode = "joining"
	CodeNoAddress         api.ProblemCode = "no_address"
	CodeCatchingUp        api.ProblemCode = "catching_up"
	CodeLeaving           api.ProblemCode = "leaving"
	// CodeUnreachable appears only in an api.NetworkStatus.
	CodeUnreachable api.ProblemCode = "unreachable"
)

const (
	// leaseGracePeriod covers a start behind a router, which takes up to 17 s to find an address.
	leaseGracePeriod = 30 * time.Second
	// copyGracePeriod lets a second probe replace the outdated report of a member that has just gained keys.
	copyGracePeriod = 15 * time.Second
	// minFilesystemShare is the fraction of the capacity that the filesystem must have room for. Other programs may use the rest for a while.
	minFilesystemShare = 0.75
	// maxMarginalShare is the fraction of a node's keys that ordinary churn in a large network leaves with exactly a write quorum of copies.
	maxMarginalShare = 0.1

	noAction = "Nothing to do."
)

// TotalsFile is the file of a data directory that counts deletions apart from the prune log.
const TotalsFile = "prune-totals"

// Observation is everything that a node's verdict depends on.
type Observation struct {
	// Status has every field but Health and Problems.
	Status   api.Status
	HasLease bool
	// HasReachedPeer reports that another node has sent a reply or a heartbeat since the start.
	HasReachedPeer bool
	// UnleasedDuration is for how long the node has had no lease.
	UnleasedDuration time.Duration
	// UnsupportedDuration is for how long the status has had api.ReasonNoSupport.
	UnsupportedDuration time.Duration
	// LacksAddress reports that the node is joining, and knows of no address at which peers can connect to it.
	LacksAddress bool
	// IsIsolated reports that no neighbor answers.
	IsIsolated bool
	// UnwritableShare is the fraction of the node's keys whose group has less than a write quorum of members that accept writes.
	UnwritableShare float64
	// WriteBlockers and SharesAfterStalls are as in Coverage.
	WriteBlockers     []api.BlockingMember
	SharesAfterStalls *api.CopyShares
	// FewCopiesDuration is for how long HasFewCopies has been true.
	FewCopiesDuration time.Duration
	// IsFull reports that the node refuses uploads for lack of space.
	IsFull bool
	// IsSurplusOverdue reports that surplus is older than the time within which it should be reclaimed.
	IsSurplusOverdue bool
	// HasRecentReplacement reports that Status.LastReplacedAt is recent enough for a notice.
	HasRecentReplacement bool
	// MissingDeletionCount is the number of deletions that the prune log has lost.
	MissingDeletionCount int64
	// NotaryStopCause is nil unless the node is a notary that cannot extend its network log.
	NotaryStopCause error
	// LacksNotary reports that no present member is a notary.
	LacksNotary bool
}

// alarmKinds explains the alarms that contain each phrase. The last one matches every alarm.
var alarmKinds = []struct {
	phrase string
	api.Problem
}{
	// The article distinguishes the node's own alarm from one that quotes a member's wire.StatusDiskFailed.
	{"the disk has failed", api.Problem{Code: CodeDiskFailed, Health: api.HealthCritical,
		Advice: "Check the disk, its cable and its mount, then restart the node. Other nodes have copies of its records."}},
	{"possible data loss", api.Problem{Code: CodePossibleLoss, Health: api.HealthCritical,
		Advice: "Keep this node running, and tell the network's authority, who can ask the absent members to return with their disks."}},
	{"too small for the node's certificate", api.Problem{Code: CodeSmallCapacity, Health: api.HealthWarning, Advice: "Until then a new node does not join, and an active one will be full long before the others."}},
	{"has lost records", api.Problem{Code: CodeDamagedRecords, Health: api.HealthCritical,
		Advice: "Keep the node running. Check the disk, and whether another program removes files from the data directory."}},
	{"cannot save its member table", api.Problem{Code: CodeAlarm, Health: api.HealthCritical,
		Advice: "Free space on its disk, or restart the node if the error has another cause. The alarm clears with the next save."}},
	{"cannot free space", api.Problem{Code: CodeAlarm, Health: api.HealthWarning,
		Advice: "Free some megabytes on its disk, and find the program that takes the space. The node then continues by itself."}},
	{"the node gives no proofs", api.Problem{Code: CodeAlarm, Health: api.HealthCritical,
		Advice: "Stop the node and move its data directory to such a filesystem, or let it leave. It still serves its records."}},
	{"store files were copied", api.Problem{Code: CodeDamagedRecords, Health: api.HealthWarning,
		Advice: "Leave it running. It reads each of those records once, and serves them meanwhile."}},
	{"another process", api.Problem{Code: CodeAlarm, Health: api.HealthCritical, Advice: "Look for a running copy of this data directory. The alarm clears once that has stopped."}},
	{"peers cannot connect", api.Problem{Code: CodeAlarm, Health: api.HealthCritical, Advice: "The alarm clears within 2 minutes once peers can connect."}},
	{"is handing its records over", api.Problem{Code: CodeAlarm, Health: api.HealthCritical,
		Advice: "Keep its disk. If this lasts, have the authority look for full members, or restart the members that refuse the records."}},
	{"snapshot is overdue", api.Problem{Code: CodeSnapshotOverdue, Health: api.HealthWarning,
		Advice: `Tell the network's authority, who can run "fenwick network snapshot". Until then every node's memory grows with each departure.`}},
	{"too full", api.Problem{Code: CodeFull, Health: api.HealthWarning, Advice: fullAdvice}},
	{"", api.Problem{Code: CodeAlarm, Health: api.HealthCritical, Advice: "This does not clear by itself: remove the cause, or ask the network's authority."}},
}

const fullAdvice = "Free space on its disk, or raise capacity in config.toml and restart the node."

type problemList []api.Problem

func (l *problemList) add(code api.ProblemCode, health api.Health, summary, advice string) {
	*l = append(*l, api.Problem{Code: code, Health: health, Summary: summary, Advice: advice})
}

func (l *problemList) hasCode(code api.ProblemCode) bool {
	return slices.ContainsFunc(*l, func(problem api.Problem) bool { return problem.Code == code })
}

// Evaluate returns the verdict on a node, and its problems in descending order of severity.
func Evaluate(o Observation) (api.Health, []api.Problem) {
	problems := problemList{}
	problems.addAlarms(o.Status.Alarms)
	problems.addMembership(o)
	if o.LacksAddress && !problems.hasCode(CodeAlarm) {
		problems.add(CodeNoAddress, api.HealthOK, "This node starts its copy once other nodes can connect to it.", noAction)
	}
	problems.addCopies(o)
	problems.addOwnRequestFailures(o)
	problems.addStorage(o)
	if len(problems) == 0 {
		return api.HealthOK, problems
	}
	slices.SortStableFunc(problems, func(a, b api.Problem) int { return b.Health.GetSeverity() - a.Health.GetSeverity() })
	return problems[0].Health, problems
}

func (l *problemList) addAlarms(alarms []string) {
	for _, alarm := range alarms {
		for _, kind := range alarmKinds {
			if strings.Contains(alarm, kind.phrase) {
				l.add(kind.Code, kind.Health, "Alarm: "+alarm+".", kind.Advice)
				break
			}
		}
	}
}

// HasLeft reports whether the node is departed and has handed over every record but the corrupt copies that nobody could prove.
func HasLeft(status api.Status) bool {
	return status.State == identity.StateDeparted && status.RecordCount <= status.DamagedCount
}

func (l *problemList) addMembership(o Observation) {
	switch status := o.Status; {
	case status.State == identity.StateRevoked:
		l.add(CodeRevoked, api.HealthCritical, "The network's authority has excluded this node for good.", "To take part again, create a new node and have it admitted.")
	case HasLeft(status) && !l.hasCode(CodeDiskFailed):
		l.add(CodeLeaving, api.HealthOK, "This node has left the network.", noAction)
	case status.VersionConflict != "":
		l.add(CodeWrongVersion, api.HealthCritical, "This node does not vote: "+status.VersionConflict+".",
			"Install the network's current release and network file on the node that lacks them, and restart it.")
	case o.IsIsolated:
		l.add(CodeIsolated, api.HealthCritical, "This node reaches no other node, so nobody can use its copies.", "Check its internet connection and firewall. It recovers by itself.")
	case l.hasCode(CodeDiskFailed):
		// The failure explains why the node does not vote.
	case !o.HasLease && o.UnleasedDuration >= leaseGracePeriod:
		l.add(CodeNoLease, api.HealthCritical, "The network does not count this node at present: "+status.NotVotingReason+".",
			"Check its internet connection. If that works, tell the network's authority.")
	case !o.HasLease && !o.HasReachedPeer:
		l.add(CodeNoLease, api.HealthWarning, "This node is connecting to the network, and has not reached another node yet.", "Wait for half a minute.")
	case !o.HasLease:
		l.add(CodeNoLease, api.HealthOK, "This node is connecting to the network.", noAction)
	case status.State == identity.StateJoining && l.hasCode(CodeSmallCapacity):
		// The node copies nothing until its capacity is raised.
	case status.State == identity.StateJoining:
		l.add(CodeJoining, api.HealthOK, "This node is joining: it copies the part of its share that it lacks.", "Leave it running. After a restart it continues.")
	case status.State == identity.StateLeaving:
		l.add(CodeLeaving, api.HealthOK, "This node is leaving: it hands its records to other nodes.", "Leave it running until it exits.")
	case status.NotVotingReason == api.ReasonNoSupport && o.UnsupportedDuration >= leaseGracePeriod:
		l.add(CodeNoSupport, api.HealthWarning, "This node stores and serves records, but reaches too few working nodes to confirm that a key is missing.",
			"Check its internet connection. If that works, tell the network's authority.")
	case status.NotVotingReason == api.ReasonNoSupport:
		l.add(CodeNoSupport, api.HealthOK, "This node is waiting for more of the network to answer.", noAction)
	case status.IsCatchUpBlocked:
		l.add(CodeCatchingUp, api.HealthOK, "This node has caught up, except for keys of which too many other holders are down.", noAction)
	case !status.Voting:
		l.add(CodeCatchingUp, api.HealthOK, "This node is fetching what it missed while it was away.", noAction)
	}
}

// HasFewCopies reports whether shares has fewer live copies than ordinary churn explains.
func HasFewCopies(shares api.CopyShares) bool {
	return shares.SumBelow(quorum.Write) > 0 || shares[quorum.Write] > maxMarginalShare
}

func (l *problemList) addCopies(o Observation) {
	const keepRunning = "Keep this node running, because its copies matter more now. "
	shares, downCount := o.Status.LiveCopyShares, len(o.Status.UnreachableNeighbors)
	cause := ""
	if downCount > 0 {
		cause = fmt.Sprintf("This node cannot reach %d of the %d nodes that share records with it. ", downCount, o.Status.NeighborCount)
	}
	isStallOrdinary := o.SharesAfterStalls != nil
	switch lowShare := shares.SumBelow(quorum.Write); {
	case o.IsIsolated:
	case isStallOrdinary && HasFewCopies(shares) && !HasFewCopies(*o.SharesAfterStalls), isStallOrdinary && o.UnwritableShare > 0 && !HasFewCopies(shares):
		if cause += "That is ordinary in a network of this size."; o.UnwritableShare > 0 {
			cause += fmt.Sprintf(" Uploads of %s of its keys wait until those return or are replaced.", FormatShare(o.UnwritableShare))
		}
		l.add(CodeNeighborsDown, api.HealthOK, cause, noAction)
	case o.UnwritableShare > 0 && mayBeCutOff(downCount, o.Status.NeighborCount):
		l.add(CodeNoQuorum, api.HealthCritical, fmt.Sprintf("%sUploads through it fail for %s of its keys.", cause, FormatShare(o.UnwritableShare)),
			"Check its internet connection and firewall. If those work, keep it running and tell the network's authority.")
	case o.UnwritableShare > 0 && !isStallOrdinary && lowShare == 0:
		l.add(CodeNoQuorum, api.HealthCritical,
			fmt.Sprintf("%sUploads fail for %s of its keys, but saved records have enough copies.%s", cause, FormatShare(o.UnwritableShare), formatResponsibleMembers(o.WriteBlockers)),
			"If this lasts for over 15 minutes, tell the network's authority that the network needs more space.")
	case o.UnwritableShare > 0 && !isStallOrdinary:
		l.add(CodeNoQuorum, api.HealthCritical,
			fmt.Sprintf("%sUploads fail for %s of its keys, and %s have fewer than %d live copies.%s",
				cause, FormatShare(o.UnwritableShare), FormatShare(lowShare), quorum.Write, formatResponsibleMembers(o.WriteBlockers)),
			keepRunning+"If this lasts for over 15 minutes, tell the network's authority.")
	case HasFewCopies(shares) && (downCount > 0 || o.FewCopiesDuration >= copyGracePeriod):
		l.add(CodeFewCopies, api.HealthWarning,
			fmt.Sprintf("%s%s of this node's keys have at most %d live copies instead of %d.", cause, FormatShare(shares.SumBelow(quorum.Write+1)), quorum.Write, quorum.GroupSize),
			keepRunning+"The network restores the others by itself, except on members that are full.")
	case downCount > 0:
		l.add(CodeNeighborsDown, api.HealthOK, cause+"Enough copies remain.", noAction)
	}
}

func (l *problemList) addStorage(o Observation) {
	status := o.Status
	if o.IsFull {
		*l = slices.DeleteFunc(*l, func(problem api.Problem) bool { return problem.Code == CodeFull })
		l.add(CodeFull, api.HealthWarning, "This node is full and refuses new records. An upload fails if 3 of its 7 holders refuse it. "+
			"Any remaining space is reserved for repairs and logs.", fullAdvice)
	}
	if !o.IsFull && float64(status.UsableCapacityBytes) < minFilesystemShare*float64(status.CapacityBytes) {
		l.add(CodeSmallFilesystem, api.HealthWarning, fmt.Sprintf("The filesystem has room for only %s of this node's capacity of %s, so the node can be full long before the others.",
			humanize.IBytes(uint64(status.UsableCapacityBytes)), humanize.IBytes(uint64(status.CapacityBytes))),
			"Free space on it, or move the data directory to a larger disk. Otherwise let the node leave, and join again with a smaller capacity.")
	}
	if count := status.DamagedCount + status.WantedCount; count > 0 {
		summary := fmt.Sprintf("Records that are damaged or missing on this node: %d.", count)
		if status.State != identity.StateDeparted && status.State != identity.StateRevoked {
			summary += " It fetches good copies from other nodes."
		}
		l.add(CodeDamagedRecords, api.HealthWarning, summary, "If the number keeps growing, check the disk.")
	}
	if o.HasRecentReplacement {
		l.add(CodeReplacedRecords, api.HealthOK, fmt.Sprintf("Damaged copies that this node has replaced: %d, the last on %s.",
			status.ReplacedCount, status.LastReplacedAt.Format("2006-01-02 at 15:04 MST")), "If the number keeps growing, check the disk.")
	}
	summary, advice := "Some surplus is kept, because too few other nodes have proved that they have it.", "No record is at risk. Tell the network's authority which members block it."
	if index := slices.IndexFunc(status.BlockedCells, func(cell api.BlockedCell) bool { return len(cell.Members) == 0 && !cell.IsWaiting }); index >= 0 {
		summary, advice = "Some surplus is kept: "+status.BlockedCells[index].Reason+".", "No record is at risk. Pruning resumes once that cause is removed."
	}
	switch {
	case !HasBlockedCell(status.BlockedCells):
	case o.IsSurplusOverdue:
		l.add(CodePruningBlocked, api.HealthWarning, summary, advice)
	default:
		l.add(CodePruningBlocked, api.HealthOK, summary, "Nothing to do: the node tries again.")
	}
	if o.MissingDeletionCount > 0 {
		l.add(CodePruneLogShortened, api.HealthWarning, fmt.Sprintf("The prune log was discarded or shortened, so auditors cannot check %d of this node's deletions.", o.MissingDeletionCount),
			"Stop the node and restore its prune-log directory. If that is lost, tell the network's authority and delete the file "+TotalsFile+".")
	}
	if o.LacksNotary && o.HasLease {
		l.add(CodeNoNotary, api.HealthWarning, "The network has no notary, so audits of its deletions fail and no receipt is issued.",
			`Tell the network's authority, who can have one started, or appoint one with "fenwick network delegate --role notary".`)
	}
	if o.NotaryStopCause != nil {
		l.add(CodeNotaryStopped, api.HealthWarning, fmt.Sprintf("This notary attests no deletions: %v.", o.NotaryStopCause),
			"If it lacks space: "+fullAdvice+" Or have the network's authority appoint a larger notary. Audits require its recent logs, so do not remove them.")
	}
}

// FormatShare returns a fraction as a percentage. Only 0 gives "0%", and only 1 gives "100%".
func FormatShare(share float64) string {
	const maxDecimalCount = 8
	const roundingError = 1e-12 // of a sum over the cells of many rings
	for decimalCount := 0; ; decimalCount++ {
		text := strconv.FormatFloat(100*share, 'f', decimalCount, 64)
		if rounded, _ := strconv.ParseFloat(text, 64); share == 0 || share >= 1-roundingError || rounded != 0 && rounded != 100 || decimalCount == maxDecimalCount {
			return text + "%"
		}
	}
}

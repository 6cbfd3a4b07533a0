package prunelog

import (
	"cmp"
	"fmt"
	"slices"
	"sync"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/proof"
)

// NoticeKind is a condition that does not make a log invalid.
type NoticeKind string

// The kinds of notice.
const (
	NoticeTornTail       NoticeKind = "torn_tail"
	NoticeEarlierFiles   NoticeKind = "earlier_files"
	NoticeNearerPruner   NoticeKind = "nearer_pruner"
	NoticeRevokedProver  NoticeKind = "revoked_prover"
	NoticeLateDecision   NoticeKind = "late_decision"
	NoticeLostLog        NoticeKind = "lost_log"
	NoticeLostNetworkLog NoticeKind = "lost_network_log"
	NoticeExpiredHead    NoticeKind = "expired_head"
	NoticeRevokedNotary  NoticeKind = "revoked_notary"
)

var noticeDescriptions = map[NoticeKind]string{
	NoticeTornTail:       "bytes at the end of a file are a write in progress or cut short by a crash, and were ignored",
	NoticeEarlierFiles:   "files at the start of a chain were not given; they may have expired or been archived",
	NoticeNearerPruner:   "deletions have a pruner nearer to the key than a group member, which is correct only if it was leaving or joining",
	NoticeRevokedProver:  "deletions are in batches with a prover that the network file now lists as revoked",
	NoticeLateDecision:   "deletions are dated before their challenge or after the proof lifetime",
	NoticeLostLog:        "deletions that were reported to a notary, by members that have departed, over 25 days ago or before an accepted loss, are in none of the given logs",
	NoticeLostNetworkLog: "witnessed checkpoints of notaries with an accepted loss are in none of the given network logs",
	NoticeExpiredHead:    "deletions that members reported to a notary precede their given files, which may have expired or been archived",
	NoticeRevokedNotary:  "network logs were ignored, because the network file revokes their notary",
}

// Notice counts the occurrences of one NoticeKind, and locates the first.
type Notice struct {
	Kind  NoticeKind `json:"kind"`
	Count int64      `json:"count"`
	File  string     `json:"file"`
	Entry uint32     `json:"entry"`
}

// String returns the notice as one line.
func (n Notice) String() string {
	qualifier := ""
	if n.Kind == NoticeLostLog {
		qualifier = "at least "
	}
	return fmt.Sprintf("%s%d %s (first in %s, entry %d)", qualifier, n.Count, noticeDescriptions[n.Kind], n.File, n.Entry)
}

// noticeList sums the notices by kind. It is safe for concurrent use.
type noticeList struct {
	mutex sync.Mutex // protects items
	items []Notice
}

func (n *noticeList) add(kind NoticeKind, file string, number uint32, count int) {
	if count == 0 {
		return
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	added := Notice{Kind: kind, Count: int64(count), File: file, Entry: number}
	index := slices.IndexFunc(n.items, func(notice Notice) bool { return notice.Kind == kind })
	if index < 0 {
		n.items = append(n.items, added)
		return
	}
	total := n.items[index].Count + added.Count
	n.items[index] = slices.MinFunc([]Notice{n.items[index], added}, compareNotices)
	n.items[index].Count = total
}

func compareNotices(a, b Notice) int {
	return cmp.Or(cmp.Compare(a.File, b.File), cmp.Compare(a.Entry, b.Entry), cmp.Compare(a.Kind, b.Kind))
}

// sort returns the notices in the order of their locations, and never nil. No call of add may be in progress.
func (n *noticeList) sort() []Notice {
	slices.SortFunc(n.items, compareNotices)
	return append([]Notice{}, n.items...)
}

// noteIrregularities adds the notices for the deleted keys of current. parties are its group and its pruner, with their rings.
func (v *verification) noteIrregularities(current *batch, parties []identity.Certificate) {
	file, number, intent, deleted := current.file.name, current.entry.number, current.intent, current.findDeleted()
	v.notices.add(NoticeNearerPruner, file, number, current.countNearerDeletions(parties))
	if slices.ContainsFunc(intent.Proofs, func(item proof.Proof) bool { return v.revokedPositions[item.Prover] }) {
		v.notices.add(NoticeRevokedProver, file, number, deleted.Count())
	}
	if current.outcome != nil {
		if age := current.outcome.decidedAt.Sub(intent.ChallengedAt); age < 0 || age > v.options.Network.ProofLifetime() {
			v.notices.add(NoticeLateDecision, file, number, deleted.Count())
		}
	}
}

// countNearerDeletions returns the deleted keys to which the pruner is nearer than a member of the group. parties are the group and the pruner, with their rings.
func (b *batch) countNearerDeletions(parties []identity.Certificate) (nearerCount int) {
	var group []placement.RingPositions
	for _, member := range parties[:len(b.intent.Group)] {
		group = append(group, member.GetRingPositions())
	}
	pruner, deleted := parties[len(b.intent.Group)].GetRingPositions(), b.findDeleted()
	for index, key := range b.intent.Keys {
		isBehindPruner := func(member placement.RingPositions) bool { return pruner.IsNearer(key, member) }
		if deleted.Get(index) && slices.ContainsFunc(group, isBehindPruner) {
			nearerCount++
		}
	}
	return nearerCount
}

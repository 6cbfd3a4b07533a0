package checker

import (
	"maps"
	"slices"
	"time"
)

// holding is evidence that a node held a record at some time in an interval.
type holding struct {
	Interval
	key Hash
	// promise is the one that is violated if the copy is gone without a logged deletion.
	promise promise
}

var evidenceNames = map[promise]string{promiseDurableWrite: "a receipt", promiseProvedDeletion: "a proof", promiseLoggedDeletion: "an inventory entry"}

// addInventoryHoldings adds the evidence of every inventory to holdings.
func (j *judge) addInventoryHoldings() {
	for _, inventory := range j.history.Inventories {
		if inventory.Source == SourceGateway && j.hasFault(inventory.Node, inventory.Interval, EffectFilesLost) {
			continue
		}
		for _, key := range inventory.Keys {
			if !j.wasCorrupted(inventory.Node, key) {
				j.holdings[inventory.Node] = append(j.holdings[inventory.Node], holding{inventory.Interval, key, promiseLoggedDeletion})
			}
		}
	}
}

// checkDisks judges that each copy that a receipt (P1), a proof (P4) or an inventory (P5) attests is on every later
// inventory of that disk, unless the node logged its deletion in between or an injected fault destroyed it.
func (j *judge) checkDisks() {
	type finding struct {
		replica
		promise promise
	}
	reported, diskCount := map[finding]bool{}, 0
	for _, disk := range j.history.Inventories {
		if disk.Source != SourceDisk {
			continue
		}
		diskCount++
		stored := makeSet(disk.Keys)
		for _, held := range j.holdings[disk.Node] {
			since, found := Interval{held.Start, disk.End}, finding{replica{disk.Node, held.key}, held.promise}
			if !held.End.Before(disk.End) || reported[found] || j.mayHaveLost(disk.Node, held.key, since) {
				continue
			}
			if j.report.countCheck(held.promise, !stored[held.key] && !j.isDeletionLogged(found.replica, held.promise, since)) {
				reported[found] = true
				j.report.addViolation(held.promise, "%s gave %s for %s at %s; at %s the record is neither on its disk nor deleted in its log",
					j.getName(disk.Node), evidenceNames[held.promise], held.key.Hex(), held.Interval, formatTime(disk.End))
			}
		}
		j.checkListing(disk)
	}
	j.report.addNote("disk inventories: %d", diskCount)
}

// isDeletionLogged reports whether the log accounts for a deletion during window, which starts with the evidence of a holding.
// An intent alone does so only if a disk fault, such as a power loss, can have cost the outcome.
func (j *judge) isDeletionLogged(deleted replica, evidence promise, window Interval) bool {
	window = window.widen(j.clockSkew, j.clockSkew)
	return slices.ContainsFunc(j.deletions[deleted], func(audit *Audit) bool {
		// Only an inventory entry may follow the decision. A later receipt or proof is for a copy that must stay.
		return audit.getRemovalInterval().overlaps(window) && (evidence == promiseLoggedDeletion || !audit.DecidedAt.Before(window.Start))
	}) ||
		slices.ContainsFunc(j.interruptions[deleted], func(commit Interval) bool {
			return commit.overlaps(window) && (j.header.External || j.hasFault(deleted.node, Interval{commit.Start, window.End}, EffectDegraded, EffectDiskFailed, EffectFull))
		})
}

// checkListing judges that the files hold the bytes of each record that `store list` printed (P1).
func (j *judge) checkListing(disk Inventory) {
	if disk.Scan == nil {
		return
	}
	found := makeSet(disk.Scan.Keys)
	for _, key := range disk.Keys {
		if _, isKnown := j.indexes[key]; isKnown && j.report.countCheck(promiseDurableWrite, !found[key]) {
			j.report.addViolation(promiseDurableWrite, "store list prints %s for %s, but no file of the store holds its bytes", key.Hex(), j.getName(disk.Node))
		}
	}
}

// checkFinalDisks judges the last inventories: by placement if the network had settled, and otherwise by the number of copies.
func (j *judge) checkFinalDisks() {
	disks := map[Hash]Inventory{}
	for _, inventory := range j.history.Inventories {
		if inventory.Final {
			disks[inventory.Node] = inventory
		}
	}
	if settlement := j.history.Settlement; settlement != nil {
		j.checkSettlement(settlement, disks)
		j.report.addNote("final inventories began %v after the last fault; P6 allows %v", settlement.End.Sub(settlement.Start).Round(10*time.Millisecond), j.header.getReclaimTimeout())
		return
	}
	copyCounts, uncollectedCount := map[Hash]int{}, 0
	for _, node := range slices.SortedFunc(maps.Keys(j.nodes), compareHashes) {
		disk, isCollected := disks[node]
		if !isCollected {
			j.report.addNote("there is no final inventory of %s", j.getName(node))
			uncollectedCount++
		}
		for _, key := range disk.Keys {
			copyCounts[key]++
		}
	}
	for key := range j.savedAt {
		if copyCounts[key] < writeQuorum && copyCounts[key]+uncollectedCount >= writeQuorum {
			j.report.countUnjudged(promiseDurableWrite)
		} else if j.report.countCheck(promiseDurableWrite, copyCounts[key] < writeQuorum) {
			j.report.addViolation(promiseDurableWrite, "saved record %s is on %d disks, expected at least %d", key.Hex(), copyCounts[key], writeQuorum)
		}
	}
}

// checkSettlement judges that surplus is gone and its blocks are freed (P6), and that every member votes and holds its
// records (P7 for a node that had a fault, P2 for the others).
func (j *judge) checkSettlement(settlement *Settlement, disks map[Hash]Inventory) {
	members, stored := j.layout.selectNodes(func(node Hash) bool { return slices.Contains(settlement.Members, node) }), map[replica]bool{}
	for node, disk := range disks {
		for _, key := range disk.Keys {
			stored[replica{node, key}] = true
		}
		surplus := listSurplus(members, node, disk.Keys)
		if j.report.countCheck(promiseReclaimed, len(surplus) > 0) {
			j.report.addViolation(promiseReclaimed, "%s still stores %d surplus records, such as %s", j.getName(node), len(surplus), surplus[0].Hex())
		} else if disk.Scan != nil {
			if defect := j.addCorruptedCopies(disk, members).findUnreclaimed(); j.report.countCheck(promiseReclaimed, defect != "") {
				j.report.addViolation(promiseReclaimed, "%s: %s", j.getName(node), defect)
			}
		}
	}
	for _, node := range settlement.Members {
		if j.report.countCheck(promiseCatchUp, slices.Contains(settlement.NotVoting, node)) {
			j.report.addViolation(promiseCatchUp, "%s does not vote %v after the last fault", j.getName(node), settlement.End.Sub(settlement.Start))
		}
	}
	for key := range j.savedAt {
		for _, node := range members.findNearest(key, groupSize, nil) {
			if j.savedAt[key].After(settlement.End) {
				continue
			}
			violated := promiseReadable
			if len(j.faults[node]) > 0 {
				violated = promiseCatchUp
			}
			// A node replaces a corrupted copy only once it has read it, which the history does not show.
			if _, isCollected := disks[node]; !isCollected || !stored[replica{node, key}] && j.wasCorrupted(node, key) {
				j.report.countUnjudged(violated)
			} else if j.report.countCheck(violated, !stored[replica{node, key}]) {
				j.report.addViolation(violated, "%s is in the close group of %s, saved at %s, but ends without it", j.getName(node), key.Hex(), formatTime(j.savedAt[key]))
			}
		}
	}
}

// addCorruptedCopies returns the scan of disk with the corrupted copies in the node's range that it has yet to replace.
// A scan finds only intact copies, but those are no surplus either.
func (j *judge) addCorruptedCopies(disk Inventory, members layout) *DiskScan {
	scan, intact := *disk.Scan, makeSet(disk.Scan.Keys)
	for key, index := range j.indexes {
		if !intact[key] && j.wasCorrupted(disk.Node, key) && members.isInGroup(disk.Node, key) {
			scan.HeldCount++
			scan.HeldBytes += int64(len(j.corpus.generateRecord(index)))
		}
	}
	return &scan
}

// listSurplus returns those of keys whose close group among members does not include node.
func listSurplus(members layout, node Hash, keys []Hash) []Hash {
	return slices.DeleteFunc(slices.Clone(keys), func(key Hash) bool { return members.isInGroup(node, key) })
}

package sim

import (
	"bytes"
	"fmt"
	"math"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
	"github.com/fenwick-commons/fenwick/internal/storage/prunelog"
	"github.com/fenwick-commons/fenwick/internal/testing/memfs"
	"github.com/fenwick-commons/fenwick/internal/testing/simnet"
)

var diskFaults = []fault{
	{"empty disk", (*simulation).emptyDisks},
	{"rolling disk replacement", (*simulation).wipeInTurn},
	{"loss after a minimal write quorum", (*simulation).wipeAfterMinimalWrites},
	{"old snapshot", (*simulation).restoreSnapshots},
	{"missing files", (*simulation).removeFiles},
	{"damaged records", (*simulation).damageRecords},
	{"damaged file", (*simulation).damageFile},
	{"full filesystem", (*simulation).fillFilesystems},
	{"full quota", (*simulation).lowerQuotas},
	{"hung disk", (*simulation).hangDisks},
	{"I/O errors", (*simulation).failOperations},
	{"disconnected devices", (*simulation).disconnectDevices},
	{"destroyed devices", (*simulation).destroyDevices},
	{"file lost while running", func(s *simulation) { s.loseFiles(true) }},
	{"file lost while stopped", func(s *simulation) { s.loseFiles(false) }},
	{"segment lost on most holders", (*simulation).loseSegmentOfMostHolders},
	{"read errors", (*simulation).failReads},
}

func (s *simulation) claimSomeLosses() []*member {
	return s.claimLosses(s.drawMembers(1 + s.random.IntN(maxLossCount)))
}

// replaceDisk stops m and gives it replacement.
func (s *simulation) replaceDisk(m *member, replacement *memfs.FS) {
	s.stopNode(m, false)
	s.destroyData(m, func() {
		m.disk.fs, m.disk.isReplaced = replacement, true
		clear(m.disk.intents)
		s.inspectLog(m, replacement.CloneDurable())
	})
}

func (s *simulation) wipeDisk(m *member) {
	s.logEvent("wipe %v", m)
	m.wipedAt = s.scheduler.Now()
	s.replaceDisk(m, memfs.New(s.random.Uint64()))
}

func (s *simulation) emptyDisks() {
	victims := s.claimSomeLosses()
	for _, m := range victims {
		s.wipeDisk(m)
	}
	s.restartAfter(s.drawOutage(), victims...)
}

// wipeInTurn wipes a whole group, each member as soon as the previous one reports that it has caught up.
func (s *simulation) wipeInTurn() {
	if !s.claimAnonymousLoss() {
		return
	}
	for _, m := range s.drawMembers(groupSize) {
		if m.isRetired {
			continue
		}
		s.wipeDisk(s.impair(m)[0])
		s.startNode(m)
		if !s.waitUntil(s.networkFile.LeaseDuration(), 10*time.Millisecond, func() bool {
			if !m.isServing() {
				return false
			}
			status := m.run.node.GetStatus()
			return status.Synchronized && status.WantedCount == 0
		}) {
			return
		}
	}
}

// impairShuffledGroup selects the close group of tracked for a fault, in random order.
func (s *simulation) impairShuffledGroup(tracked *trackedRecord) []*member {
	group := s.listNearest(tracked.Key, s.selectMembers((*member).isStaying))[:groupSize]
	s.random.Shuffle(groupSize, func(a, b int) { group[a], group[b] = group[b], group[a] })
	return s.impair(group...)
}

// writeWithout starts a write of each of written, and drops the writes to skipped for as long as a first attempt takes.
func (s *simulation) writeWithout(skipped []*member, written ...*trackedRecord) {
	for _, tracked := range written {
		s.startCall(func(entry *member) { s.writeRecord(entry, tracked) })
	}
	s.filterPackets(50*time.Millisecond+8*s.network.Conditions.Delay, func(packet *simnet.Packet) {
		packet.IsDropped = packet.IsDropped || getMethod(packet) == wire.MethodWrite && slices.Contains(skipped, s.membersByKey[packet.To])
	})
}

// wipeAfterMinimalWrites leaves new records on three disks: two members of their group miss the writes and two lose them.
// The three holders are then paused, restarted or leaving while clients read.
func (s *simulation) wipeAfterMinimalWrites() {
	first := s.createRecord()
	group := s.impairShuffledGroup(first)
	skipped, holders := group[:2], group[2+maxLossCount:]
	var snapshots []*memfs.FS
	victims := s.claimLosses(group[2 : 2+maxLossCount])
	for _, m := range victims {
		snapshots = append(snapshots, drawOne(s, memfs.New(s.random.Uint64()), m.disk.fs.CloneDurable()))
	}
	written := []*trackedRecord{first, s.createRecord(), s.createRecord()}
	s.writeWithout(skipped, written...)
	for index, m := range victims {
		s.restoreSnapshot(m, snapshots[index])
		s.startNode(m)
	}
	s.operator.Go(func() { s.readRepeatedly(written, 3*time.Second, 300*time.Millisecond) })
	switch s.random.IntN(4) {
	case 0:
		s.pauseMembers(holders)
	case 1:
		s.partitionMembers(holders, s.drawOutage(), s.network.Partition)
	case 2:
		s.crashMembers(s.impair(s.drawMembers(len(s.members))...))
	default:
		s.operator.Go(func() { s.addMembers(1 + s.random.IntN(4)) })
		s.crashMembers(holders)
	}
}

func (s *simulation) restoreSnapshot(m *member, snapshot *memfs.FS) {
	if !m.isRetired {
		s.logEvent("restore a snapshot of %v", m)
		s.replaceDisk(m, snapshot)
	}
}

func (s *simulation) restoreSnapshots() {
	victims := s.claimSomeLosses()
	var snapshots []*memfs.FS
	for _, m := range victims {
		snapshots = append(snapshots, m.disk.fs.CloneDurable())
	}
	s.sleep(s.drawOutage())
	for index, m := range victims {
		s.restoreSnapshot(m, snapshots[index])
	}
	s.restartAfter(s.drawOutage(), victims...)
}

// listFiles returns the paths of the entries in directory, which need not exist.
func listFiles(fs vfs.FS, directory string) []string {
	names, _ := fs.List(directory)
	for index, name := range names {
		names[index] = path.Join(directory, name)
	}
	return names
}

func requireSuccess(err error) {
	if err != nil {
		panic(fmt.Errorf("inject a disk fault: %w", err))
	}
}

// removeFiles removes a random part of the store files of stopped members.
func (s *simulation) removeFiles() {
	victims := s.claimSomeLosses()
	for _, m := range victims {
		s.stopNode(m, true)
		s.destroyData(m, func() {
			for _, name := range listFiles(m.disk.fs, storeDirectory) {
				if s.drawChance(0.5) {
					s.logEvent("remove %s of %v", name, m)
					m.disk.fs.LoseFile(name)
				}
			}
		})
	}
	s.restartAfter(s.drawOutage(), victims...)
}

// flipBit inverts a bit of the synced byte of name at the offset that findOffset returns. It returns false if that is negative.
func (s *simulation) flipBit(m *member, name string, findOffset func(content []byte) int) bool {
	content, err := vfs.ReadFile(m.disk.fs.CloneDurable(), name)
	if err != nil || len(content) == 0 {
		return false
	}
	offset := findOffset(content)
	if offset >= 0 {
		s.logEvent("damage byte %d of %s of %v", offset, name, m)
		m.disk.fs.FlipBits(name, int64(offset), 1<<s.random.IntN(8))
	}
	return offset >= 0
}

// damageRecords changes the bytes of records under running nodes.
func (s *simulation) damageRecords() {
	victims := s.claimSomeLosses()
	for _, m := range victims {
		s.destroyData(m, func() {
			for _, tracked := range s.records {
				if len(tracked.Data) < 16 || !m.disk.keys[tracked.Key] || s.drawChance(0.7) {
					continue
				}
				for _, name := range listFiles(m.disk.fs, storeDirectory) {
					// Duplicates are damaged too: one that the store has already discarded would hide the loss from the checks.
					for isFound := true; isFound; {
						isFound = s.flipBit(m, name, func(content []byte) int { return bytes.Index(content, tracked.Data) })
					}
				}
			}
		})
	}
	s.addMembers(s.random.IntN(2))
}

// damageFile changes a random byte of any file of a stopped member.
func (s *simulation) damageFile() {
	victims := s.claimSomeLosses()
	for _, m := range victims {
		s.stopNode(m, true)
		s.destroyData(m, func() {
			if name, isFound := s.drawFile(m); isFound {
				m.disk.hasDamagedLog = m.disk.hasDamagedLog || strings.HasPrefix(name, prunelog.Directory)
				s.flipBit(m, name, func(content []byte) int { return s.random.IntN(len(content)) })
			}
		})
	}
	s.restartAfter(s.drawOutage(), victims...)
}

// fillFilesystems makes writes fail with ENOSPC, and sometimes restarts the members in that state.
func (s *simulation) fillFilesystems() {
	victims := s.impairSome()
	filesystems := s.limitFilesystems(victims)
	if s.drawChance(0.3) {
		s.crashMembers(victims)
	}
	s.sleep(s.drawOutage())
	for _, fs := range filesystems {
		fs.SetLimit(math.MaxInt64)
	}
}

// limitFilesystems leaves no free block on the filesystem of each of members that has started once, and returns those filesystems.
func (s *simulation) limitFilesystems(members []*member) (filesystems []*memfs.FS) {
	for _, m := range members {
		if m.isServing() {
			s.logEvent("fill the filesystem of %v", m)
			m.disk.fs.SetLimit(m.disk.fs.GetAllocatedBytes())
			filesystems = append(filesystems, m.disk.fs)
		}
	}
	return filesystems
}

// setCapacity restarts members with a quota of capacityBytes.
func (s *simulation) setCapacity(members []*member, capacityBytes int64) {
	for _, m := range members {
		m.capacityBytes = capacityBytes
		s.stopNode(m, false)
		s.startNode(m)
	}
}

func (s *simulation) lowerQuotas() {
	victims := s.impairSome()
	s.setCapacity(victims, drawOne[int64](s, 32<<10, 64<<10, 128<<10))
	s.sleep(s.drawOutage())
	s.setCapacity(victims, defaultCapacityBytes)
}

// joinAmongFullDisks checks that completely full members still prove and prune: their disks stay full until the network has converged.
func (s *simulation) joinAmongFullDisks() {
	s.checkConvergence()
	victims := s.impair(s.drawMembers(len(s.members))...)
	filesystems := s.limitFilesystems(victims)
	if s.drawChance(0.5) {
		s.crashMembers(slices.Clone(victims[:2]))
	}
	s.addMembers(1 + s.random.IntN(3))
	s.round.afterConvergence = append(s.round.afterConvergence, func() {
		for _, fs := range filesystems {
			fs.SetLimit(math.MaxInt64)
		}
		s.sleep(time.Second) // A node refuses records until a save that is using its reserve has finished.
	})
}

func (s *simulation) hangDisks() {
	outage := s.drawOutage() + drawOne(s, 0, 0, 20*time.Second)
	for _, m := range s.impairSome() {
		s.logEvent("hang the disk of %v for %v", m, outage)
		m.disk.hungUntil = max(m.disk.hungUntil, s.scheduler.Now()+outage)
	}
	s.sleep(outage)
}

// failOperations fails fsyncs, or operations of every kind. A failed disk needs a restart afterwards.
func (s *simulation) failOperations() {
	victims, rate, isSyncOnly := s.impairSome(), drawOne(s, 0.05, 0.3, 1), s.drawChance(0.6)
	for _, m := range victims {
		s.logEvent("fail %v of the operations of %v, fsync only: %v", rate, m, isSyncOnly)
		m.disk.isFailing = func(operation memfs.Operation) bool {
			return (!isSyncOnly || operation == memfs.OperationSync || operation == memfs.OperationSyncDirectory) && s.drawChance(rate)
		}
	}
	s.sleep(s.drawOutage())
	for _, m := range victims {
		m.disk.isFailing = nil
		s.stopNode(m, s.drawChance(0.5))
	}
	s.restartAfter(0, victims...)
}

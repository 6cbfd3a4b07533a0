package sim

import (
	"bytes"
	"strings"
	"time"

	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
	"github.com/fenwick-commons/fenwick/internal/storage/prunelog"
)

// drawFile returns the path of a random file of m, usually in its store, or false if the drawn directory is empty.
func (s *simulation) drawFile(m *member) (string, bool) {
	names := listFiles(m.disk.fs.CloneDurable(), drawOne(s, storeDirectory, storeDirectory, prunelog.Directory, "membership"))
	if len(names) == 0 {
		return "", false
	}
	return drawOne(s, names...), true
}

// loseFile unlinks, truncates or replaces the file name of m, whose node may be running.
func (s *simulation) loseFile(m *member, name string) {
	s.destroyData(m, func() {
		content, _ := vfs.ReadFile(m.disk.fs.CloneDurable(), name) // A missing file has no content to lose.
		m.disk.hasDamagedLog = m.disk.hasDamagedLog || strings.HasPrefix(name, prunelog.Directory)
		switch s.random.IntN(4) {
		case 0:
			size := s.random.Int64N(int64(len(content)) + 1)
			s.logEvent("truncate %s of %v from %d to %d bytes", name, m, len(content), size)
			m.disk.fs.LoseTail(name, size)
		case 1:
			s.logEvent("replace %s of %v with a copy", name, m)
			m.disk.fs.ReplaceWithCopy(name)
		default:
			s.logEvent("unlink %s of %v", name, m)
			m.disk.fs.LoseFile(name)
		}
	})
	m.disk.limitLostDuplicates()
}

// loseFiles has up to maxSurvivableLossCount members lose one file each, and restarts them after an outage.
func (s *simulation) loseFiles(isRunning bool) {
	victims := s.claimManyLosses(s.drawMembers(1 + s.random.IntN(maxSurvivableLossCount)))
	for _, m := range victims {
		if !isRunning {
			s.stopNode(m, s.drawChance(0.5))
		}
		if name, isFound := s.drawFile(m); isFound {
			s.loseFile(m, name)
		}
	}
	s.addMembers(s.random.IntN(3))
	s.sleep(s.drawOutage())
	for _, m := range victims {
		s.stopNode(m, s.drawChance(0.5))
	}
	s.restartAfter(0, victims...)
}

// loseSegmentOfMostHolders leaves a new record on 1 or 2 disks: 2 members of its group miss the write, and the others lose its file.
// The remaining holders are stopped while clients read, often until they are evicted.
func (s *simulation) loseSegmentOfMostHolders() {
	tracked := s.createRecord()
	group := s.impairShuffledGroup(tracked)
	victims := s.claimManyLosses(group[2:][:drawOne(s, maxLossCount+1, maxSurvivableLossCount)])
	s.writeWithout(group[:2], tracked)
	for _, m := range group[2:] {
		s.stopNode(m, s.drawChance(0.5))
	}
	for _, m := range victims {
		durable := m.disk.fs.CloneDurable()
		for _, name := range listFiles(durable, storeDirectory) {
			if content, _ := vfs.ReadFile(durable, name); bytes.Contains(content, tracked.Key[:]) {
				s.loseFile(m, name)
			}
		}
	}
	s.restartAfter(0, victims...)
	timeout := s.networkFile.DepartureTimeout()
	s.readRepeatedly([]*trackedRecord{tracked}, drawOne(s, time.Second, 2*timeout), timeout/10)
	s.restartAfter(0, group[2:]...)
}

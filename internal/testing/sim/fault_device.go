package sim

import (
	"slices"
	"time"

	"github.com/fenwick-commons/fenwick/internal/testing/memfs"
)

// impairAny selects the members for a fault that destroys nothing, and so may affect a whole group or network.
func (s *simulation) impairAny() []*member {
	return s.impair(s.drawMembers(drawOne(s, 1, 2, 3+s.random.IntN(4), groupSize, len(s.members)))...)
}

// failDevice makes the device of m fail under its running node, and returns its filesystem.
func (s *simulation) failDevice(m *member) *memfs.FS {
	s.logEvent("fail the device of %v", m)
	s.destroyData(m, func() { m.disk.fs.SetDeviceFailed(true) })
	return m.disk.fs
}

// failDevicesDuringJoin keeps the devices of victims failed for an outage, often during a join so that they are challenged.
func (s *simulation) failDevicesDuringJoin(victims []*member) (filesystems []*memfs.FS) {
	s.addMembers(s.random.IntN(2))
	for _, m := range victims {
		if filesystems = append(filesystems, s.failDevice(m)); s.drawChance(0.2) {
			m.disk.fs.DropPageCache()
		}
	}
	s.sleep(s.drawOutage())
	return filesystems
}

// disconnectDevices fails any number of devices, which have their data again after a reboot.
func (s *simulation) disconnectDevices() {
	victims := s.impairAny()
	for index, fs := range s.failDevicesDuringJoin(victims) {
		s.stopNode(victims[index], true)
		fs.SetDeviceFailed(false)
	}
	s.restartAfter(0, victims...)
}

// destroyDevices fails devices for good, and then replaces them with empty ones.
func (s *simulation) destroyDevices() {
	victims := s.claimManyLosses(s.drawMembers(1 + s.random.IntN(maxSurvivableLossCount)))
	s.failDevicesDuringJoin(victims)
	for _, m := range victims {
		s.wipeDisk(m)
	}
	s.restartAfter(0, victims...)
}

// failReads makes uncached reads fail for a while, often during a recovery. Afterwards the nodes must converge without a restart.
func (s *simulation) failReads() {
	s.addMembers(s.random.IntN(2))
	victims, rate := s.impairAny(), drawOne(s, 0.05, 0.3, 1)
	var filesystems []*memfs.FS
	for _, m := range victims {
		s.logEvent("fail %v of the uncached reads of %v", rate, m)
		m.disk.fs.SetReadErrorRate(rate)
		m.disk.fs.DropPageCache()
		filesystems = append(filesystems, m.disk.fs)
	}
	restarted := slices.DeleteFunc(victims, func(*member) bool { return s.drawChance(0.5) })
	for _, m := range restarted {
		s.stopNode(m, true)
	}
	s.restartAfter(0, restarted...)
	s.sleep(100*time.Millisecond + s.drawOutage())
	for _, fs := range filesystems {
		fs.SetReadErrorRate(0)
	}
}

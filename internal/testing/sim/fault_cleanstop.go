package sim

import (
	"math"
	"time"

	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/testing/memfs"
)

// cleanStopTimeout is that of a supervisor, which then kills the node before its seal.
const cleanStopTimeout = 5 * time.Second

var cleanStopFaults = []fault{
	{"clean restart", func(s *simulation) { s.rebootMembers(s.impairSome()) }},
	{"whole-network clean restart", func(s *simulation) { s.rebootMembers(s.impair(s.drawMembers(len(s.members))...)) }},
	{"backup of a clean stop", (*simulation).restoreSealedBackups},
}

// stopCleanly does to members what SIGTERM does, and then cuts their power.
func (s *simulation) stopCleanly(members ...*member) {
	tasks := sched.NewTaskGroup(s.operator, len(members))
	for _, m := range members {
		tasks.Go(func() {
			run, stopped := m.run, s.operator.NewSignal()
			if m.isServing() {
				run.process.Go(func() {
					_ = run.node.Stop() // The daemon exits after an error too.
					stopped.Notify()
				})
				stopped.Wait(cleanStopTimeout)
			}
			if m.run == run {
				s.stopNode(m, true)
			}
		})
	}
	tasks.Wait()
}

// clearMemory is the effect of a reboot on the stopped members.
func clearMemory(members ...*member) {
	for _, m := range members {
		for _, name := range listFiles(m.memory, ".") {
			m.memory.LoseFile(name)
		}
	}
}

// rebootMembers reboots the machines of members in every second call, and otherwise restarts only their processes.
func (s *simulation) rebootMembers(members []*member) {
	s.stopCleanly(members...)
	if s.counts["clean restarts"]++; s.counts["clean restarts"]%2 == 0 {
		clearMemory(members...)
	}
	s.restartAfter(s.drawOutage(), members...)
}

// backUpAtCleanStop restarts members, and returns snapshots of the disks that they had while stopped, with their stamps.
func (s *simulation) backUpAtCleanStop(members []*member) (backups []*memfs.FS) {
	s.stopCleanly(members...)
	for _, m := range members {
		backup := m.disk.fs.Clone()
		backup.SetLimit(math.MaxInt64) // The fault that has filled the filesystem frees only the original.
		backups = append(backups, backup)
	}
	s.restartAfter(0, members...)
	return backups
}

func (s *simulation) restoreSealedBackups() {
	victims := s.claimSomeLosses()
	backups := s.backUpAtCleanStop(victims)
	s.sleep(s.drawOutage())
	for index, m := range victims {
		s.restoreSnapshot(m, backups[index])
	}
	s.restartAfter(s.drawOutage(), victims...)
}

package diskhealth

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"slices"
	"time"

	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
)

// Ticket is a point in the order of a Monitor's events.
type Ticket uint64

// spaceAccount is the subset of quota.Account that the probe calls.
type spaceAccount interface {
	Release(bytes int64)
	RetryWithReserve(write func() error) error
}

// probe is the state of the task that overwrites and fsyncs one block when no other write gives evidence that the device works.
type probe struct {
	name    string
	account spaceAccount
	device  uint64

	// evidenceAt is the start of the latest write that has been fsynced on device. The task runs until it exceeds requestedAt.
	evidenceAt, requestedAt, lastReadErrorAt Ticket
	isRunning                                bool
	waiters                                  []*waiter
}

type waiter struct {
	ticket Ticket
	signal sched.Signal
	err    error
}

// EnableProbe must precede StartProbe and Confirm. It creates the probe file name, so that probes need no free space later.
func (m *Monitor) EnableProbe(name string, account spaceAccount) error {
	directory, err := m.Stat(path.Dir(name))
	if err != nil {
		return err
	}
	info, err := vfs.RetryLookup(m.FS.Stat, name)
	if isIOError(err) { // A damaged inode cannot be replaced.
		name += ".1"
		info, err = m.FS.Stat(name)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	m.mutex.Lock()
	m.probe.name, m.probe.account, m.probe.device = name, account, directory.ID.Device
	m.mutex.Unlock()
	if info.AllocatedBytes == 0 {
		account.Release(-vfs.BlockSize)
		_ = m.Confirm(m.TakeTicket()) // An I/O error is sticky, and after any other the next probe creates the file.
	}
	return nil
}

// TakeTicket returns the present point. It never blocks.
func (m *Monitor) TakeTicket() Ticket {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.clock
}

// StartProbe starts to gather the evidence that Confirm(ticket) waits for. It never blocks.
func (m *Monitor) StartProbe(ticket Ticket) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.requestProbe(ticket)
}

// Confirm returns nil once a write that began after ticket, and after every read error so far, has been fsynced, provided
// that there is no failure. Concurrent calls share a probe, and any other write and fsync on the device replaces it.
func (m *Monitor) Confirm(ticket Ticket) error {
	m.mutex.Lock()
	ticket = max(ticket, m.probe.lastReadErrorAt)
	if m.probe.evidenceAt > ticket || m.GetFailure() != nil {
		m.mutex.Unlock()
		return m.GetFailure()
	}
	waiting := &waiter{ticket: ticket, signal: m.runtime.NewSignal()}
	m.probe.waiters = append(m.probe.waiters, waiting)
	m.requestProbe(ticket)
	m.mutex.Unlock()
	if !waiting.signal.Wait(HangTimeout) {
		m.removeWaiter(waiting)
		return fmt.Errorf("probe the disk: no fsync has finished within %v", HangTimeout)
	}
	return cmp.Or(m.GetFailure(), waiting.err)
}

// AwaitEvidence returns once Confirm(ticket) would need no probe, or after timeout. It starts no probe itself.
func (m *Monitor) AwaitEvidence(ticket Ticket, timeout time.Duration) {
	waiting := &waiter{ticket: ticket, signal: m.runtime.NewSignal()}
	m.mutex.Lock()
	isNeeded := m.probe.evidenceAt <= ticket && timeout > 0
	if isNeeded {
		m.probe.waiters = append(m.probe.waiters, waiting)
	}
	m.mutex.Unlock()
	if isNeeded && !waiting.signal.Wait(timeout) {
		m.removeWaiter(waiting)
	}
}

func (m *Monitor) removeWaiter(waiting *waiter) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.probe.waiters = slices.DeleteFunc(m.probe.waiters, func(other *waiter) bool { return other == waiting })
}

// requestProbe starts the probe task unless there is evidence from after ticket. The caller holds the mutex.
func (m *Monitor) requestProbe(ticket Ticket) {
	p := &m.probe
	if p.requestedAt = max(p.requestedAt, ticket); p.evidenceAt <= ticket && !p.isRunning && p.account != nil && m.GetFailure() == nil {
		p.isRunning = true
		m.runtime.Go(m.runProbes)
	}
}

func (m *Monitor) runProbes() {
	for p, isRunning := &m.probe, true; isRunning; {
		// A copy-on-write filesystem needs free space even for an overwrite.
		err := m.observeModification(p.account.RetryWithReserve(m.writeProbe))
		m.mutex.Lock()
		if err != nil {
			p.wakeWaiters(m.clock+1, fmt.Errorf("probe the disk: %w", err))
		}
		p.isRunning = err == nil && p.evidenceAt <= p.requestedAt
		isRunning = p.isRunning
		m.mutex.Unlock()
	}
}

// writeProbe writes a whole block, which needs no read, with content that no earlier probe had, which no filesystem can skip.
func (m *Monitor) writeProbe() error {
	file, err := m.Open(m.probe.name)
	if errors.Is(err, fs.ErrNotExist) {
		file, err = m.Create(m.probe.name)
	}
	if err != nil {
		return err
	}
	block, ticket := make([]byte, vfs.BlockSize), m.TakeTicket()
	binary.LittleEndian.PutUint64(block, uint64(ticket))
	binary.LittleEndian.PutUint64(block[8:], uint64(m.runtime.Now()))
	if _, err = file.WriteAt(block, 0); err == nil {
		err = file.Sync()
	}
	if err == nil {
		m.addEvidence(m.probe.device, ticket+1) // On overlayfs, a file's device differs from that of its directory.
	}
	return errors.Join(err, file.Close())
}

// addEvidence records that a write to device that began at writtenAt is durable.
func (m *Monitor) addEvidence(device uint64, writtenAt Ticket) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if p := &m.probe; device == p.device && writtenAt > p.evidenceAt {
		p.evidenceAt = writtenAt
		p.wakeWaiters(writtenAt, nil)
	}
}

// wakeWaiters gives err to the waiters whose tickets precede end. The caller holds the mutex.
func (p *probe) wakeWaiters(end Ticket, err error) {
	p.waiters = slices.DeleteFunc(p.waiters, func(waiting *waiter) bool {
		if waiting.ticket >= end {
			return false
		}
		waiting.err = err
		waiting.signal.Notify()
		return true
	})
}

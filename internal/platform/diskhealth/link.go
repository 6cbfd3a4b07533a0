package diskhealth

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
)

const shortageRetryDelay = 50 * time.Millisecond

// ErrFileChanged reports that another program has unlinked, renamed, replaced or truncated an open file.
var ErrFileChanged = errors.New("a restart would not find the open file")

// link is the directory entry of a file that is open or being changed.
type link struct {
	expectation
	referenceCount int
}

// expectation is what the node's own operations have left at a name.
type expectation struct {
	// name is empty once the node has removed or replaced the file.
	name    string
	id      vfs.FileID
	hasID   bool
	minSize int64
	// The counts cover the renames, removals and truncations. While they differ, the other fields may be stale.
	startedChangeCount, finishedChangeCount int
}

// compare returns an error unless actual is the expected file, with all of its bytes.
func (e expectation) compare(actual vfs.FileInfo) error {
	switch {
	case actual.ID != e.id:
		return errors.New("another file has replaced it")
	case actual.Size < e.minSize:
		return fmt.Errorf("its size is %d bytes, expected at least %d", actual.Size, e.minSize)
	}
	return nil
}

func (m *Monitor) acquireLink(name string) *link {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.links[name] == nil {
		m.links[name] = &link{expectation: expectation{name: name}}
	}
	m.links[name].referenceCount++
	return m.links[name]
}

func (m *Monitor) releaseLink(target *link) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if target.referenceCount--; target.referenceCount == 0 {
		m.detachLink(target)
	}
}

// detachLink frees the name of target. The caller holds the mutex.
func (m *Monitor) detachLink(target *link) {
	delete(m.links, target.name)
	target.name = ""
}

// changeLinks runs operation while the checks of targets are suspended. If it succeeds, update runs with the mutex held.
func (m *Monitor) changeLinks(operation func() error, update func(), targets ...*link) error {
	m.mutex.Lock()
	for _, target := range targets {
		target.startedChangeCount++
	}
	m.mutex.Unlock()
	err := m.runModification(func(Ticket) error { return operation() })
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, target := range targets {
		target.finishedChangeCount++
	}
	if err == nil {
		update()
	}
	return err
}

// verifyLink compares target with the result of getInfo, and makes a difference or a repeated error sticky.
func (m *Monitor) verifyLink(target *link, getInfo func(name string) (vfs.FileInfo, error)) error {
	m.mutex.Lock()
	expected := target.expectation
	m.mutex.Unlock()
	if expected.name == "" || !expected.hasID {
		return nil
	}
	actual, err := getInfo(expected.name)
	if isIOError(m.observeRead(err)) {
		actual, err = getInfo(expected.name)
	}
	for IsResourceShortage(err) {
		sched.Sleep(m.runtime, shortageRetryDelay)
		actual, err = getInfo(expected.name)
	}
	if err == nil {
		err = expected.compare(actual)
	}
	m.mutex.Lock()
	isChangedByNode := target.startedChangeCount != expected.finishedChangeCount
	m.mutex.Unlock()
	if err == nil || isChangedByNode {
		return nil
	}
	err = fmt.Errorf("%w %s: %w", ErrFileChanged, expected.name, err)
	m.Fail(err)
	return err
}

// VerifyPath returns an error, which is sticky, if name is open and another program has unlinked, renamed, replaced,
// truncated or unmounted that file or a directory above it.
func (m *Monitor) VerifyPath(name string) error {
	target := m.acquireLink(name)
	defer m.releaseLink(target)
	defer m.endRead(m.beginRead())
	return m.verifyLink(target, m.FS.Stat)
}

// VerifyOpenFiles is VerifyPath for every open file.
func (m *Monitor) VerifyOpenFiles() error {
	m.mutex.Lock()
	names := slices.Sorted(maps.Keys(m.links))
	m.mutex.Unlock()
	for _, name := range names {
		if err := m.VerifyPath(name); err != nil {
			return err
		}
	}
	return nil
}

// Remove implements vfs.FS.
func (m *Monitor) Remove(name string) error {
	removed := m.acquireLink(name)
	defer m.releaseLink(removed)
	return m.changeLinks(func() error { return m.FS.Remove(name) }, func() { m.detachLink(removed) }, removed)
}

// Rename implements vfs.FS.
func (m *Monitor) Rename(oldName, newName string) error {
	renamed, replaced := m.acquireLink(oldName), m.acquireLink(newName)
	defer m.releaseLink(renamed)
	defer m.releaseLink(replaced)
	return m.changeLinks(func() error { return m.FS.Rename(oldName, newName) }, func() {
		m.detachLink(replaced)
		m.detachLink(renamed)
		renamed.name, m.links[newName] = newName, renamed
	}, renamed, replaced)
}

// Package memfs is a deterministic in-memory vfs.FS with a page cache. It can lose power, its device and single files, fail operations and fill up.
// Its calls never block, apart from an interceptor that does.
package memfs

import (
	"errors"
	"io/fs"
	"maps"
	"math"
	"math/rand/v2"
	"path"
	"slices"
	"sync"
	"syscall"

	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
)

// Operation names a method of vfs.FS or vfs.File.
type Operation string

// The operations that an Interceptor sees.
const (
	OperationCreate        Operation = "create"
	OperationOpen          Operation = "open"
	OperationRemove        Operation = "remove"
	OperationRename        Operation = "rename"
	OperationMakeDirectory Operation = "mkdir"
	OperationList          Operation = "list"
	OperationSyncDirectory Operation = "sync directory"
	OperationRead          Operation = "read"
	OperationWrite         Operation = "write"
	OperationSync          Operation = "sync"
	OperationTruncate      Operation = "truncate"
	OperationPunchHole     Operation = "punch hole"
	OperationAllocate      Operation = "allocate"
	OperationStat          Operation = "stat"
)

// Interceptor runs before each operation on name, with no lock held. It may block, to model latency,
// and an error that it returns fails the operation. A failed sync also drops a seeded part of the file's unsynced data.
type Interceptor func(operation Operation, name string) error

// FS is an in-memory filesystem. It is safe for concurrent use.
type FS struct {
	mutex          sync.Mutex // protects every field, and every inode
	random         *rand.Rand
	interceptor    Interceptor
	device         device
	limitBytes     int64
	allocatedBytes int64
	lastInode      uint64
	generation     int // Files opened in an earlier generation are closed.
	entries        map[string]*inode
	durableEntries map[string]*inode
	pendingChanges []entryChange

	hasOnlyCachedReads bool
}

// entryChange atomically removes oldName and links newName to target. Either name may be empty.
type entryChange struct {
	oldName, newName string
	target           *inode
}

func (c entryChange) applyTo(entries map[string]*inode) {
	if entries[c.oldName] == c.target {
		delete(entries, c.oldName)
	}
	if c.newName != "" {
		entries[c.newName] = c.target
	}
}

// New returns an empty filesystem without a size limit. seed decides what a Crash keeps.
func New(seed uint64) *FS {
	entries := map[string]*inode{".": {isDirectory: true}}
	return &FS{random: rand.New(rand.NewPCG(seed, 0)), limitBytes: math.MaxInt64, entries: entries, durableEntries: maps.Clone(entries)}
}

// SetInterceptor installs interceptor, or none if it is nil.
func (m *FS) SetInterceptor(interceptor Interceptor) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.interceptor = interceptor
}

// SetLimit makes writes fail with ENOSPC where they would take the allocated space above limitBytes.
func (m *FS) SetLimit(limitBytes int64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.limitBytes = limitBytes
}

// GetAllocatedBytes returns the space of all files, including removed ones that are still open.
func (m *FS) GetAllocatedBytes() int64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.allocatedBytes
}

// Kill models the end of a process: it closes every open file. Unsynced data stays visible, and unsynced.
func (m *FS) Kill() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.closeFiles()
}

// Crash models a power loss: it closes every open file, empties the page cache, and drops a seeded part of the unsynced
// sectors, size changes and directory changes, in any combination.
func (m *FS) Crash() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	previousBytes := map[*inode]int64{}
	for _, target := range m.entries {
		previousBytes[target] = target.allocatedBytes
	}
	keep := m.drawSurvival()
	for _, change := range m.pendingChanges {
		if keep() {
			change.applyTo(m.durableEntries)
		}
	}
	m.pendingChanges = nil
	for _, name := range slices.Sorted(maps.Keys(m.durableEntries)) {
		if m.durableEntries[path.Dir(name)] == nil {
			delete(m.durableEntries, name)
		} else {
			m.durableEntries[name].dropUnsynced(m.drawSurvival())
			m.durableEntries[name].isCached = nil
		}
	}
	m.entries = maps.Clone(m.durableEntries)
	// A real filesystem gives freed blocks to other programs only once their release is durable, so the restored ones were never theirs.
	if m.closeFiles(); m.allocatedBytes > m.limitBytes {
		for _, target := range m.entries {
			m.limitBytes += max(0, target.allocatedBytes-previousBytes[target])
			previousBytes[target] = target.allocatedBytes
		}
	}
}

// Clone returns an independent copy with no open file and no interceptor. Unsynced data is copied as unsynced.
func (m *FS) Clone() *FS {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	copies := map[*inode]*inode{}
	getCopy := func(original *inode) *inode {
		if copies[original] == nil {
			copies[original] = original.clone()
		}
		return copies[original]
	}
	clone := New(m.random.Uint64())
	clone.limitBytes, clone.lastInode = m.limitBytes, m.lastInode
	for name, target := range m.entries {
		clone.entries[name] = getCopy(target)
	}
	for name, target := range m.durableEntries {
		clone.durableEntries[name] = getCopy(target)
	}
	for _, change := range m.pendingChanges {
		clone.pendingChanges = append(clone.pendingChanges, entryChange{change.oldName, change.newName, getCopy(change.target)})
	}
	clone.closeFiles()
	return clone
}

// drawSurvival returns a function that decides whether each unsynced change survives: never, always, or at a drawn rate.
func (m *FS) drawSurvival() func() bool {
	rate := []float64{0, 0, 0.5, 0.95, 1}[m.random.IntN(5)]
	return func() bool { return !m.device.isFailed && m.random.Float64() < rate }
}

func (m *FS) closeFiles() {
	m.generation++
	m.allocatedBytes = 0
	for _, target := range m.entries {
		target.referenceCount = 0
	}
	for _, target := range m.entries {
		if target.referenceCount++; target.referenceCount == 1 {
			m.allocatedBytes += target.allocatedBytes
		}
	}
}

func (m *FS) dropReference(target *inode) {
	if target.referenceCount--; target.referenceCount == 0 {
		m.allocatedBytes -= target.allocatedBytes
	}
}

func (m *FS) intercept(operation Operation, name string) error {
	m.mutex.Lock()
	interceptor := m.interceptor
	m.mutex.Unlock()
	if interceptor == nil {
		return nil
	}
	return interceptor(operation, name)
}

// run consults the interceptor and then calls body under the mutex.
func (m *FS) run(operation Operation, name string, body func() error) error {
	err := m.intercept(operation, name)
	if err == nil {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		err = body()
	}
	if err != nil {
		return &fs.PathError{Op: string(operation), Path: name, Err: err}
	}
	return nil
}

func (m *FS) findEntry(name string, isDirectory bool) (*inode, error) {
	switch target := m.entries[name]; {
	case target == nil:
		return nil, syscall.ENOENT
	case target.isDirectory == isDirectory:
		return target, nil
	case isDirectory:
		return nil, syscall.ENOTDIR
	default:
		return nil, syscall.EISDIR
	}
}

func (m *FS) changeEntry(change entryChange) error {
	if change.newName == "" {
		m.dropReference(change.target)
	} else if _, err := m.findEntry(path.Dir(change.newName), true); err != nil {
		return err
	} else if replaced := m.entries[change.newName]; replaced != nil && replaced != change.target {
		m.dropReference(replaced)
	}
	change.applyTo(m.entries)
	m.pendingChanges = append(m.pendingChanges, change)
	return nil
}

func (m *FS) newInode(isDirectory bool) *inode {
	m.lastInode++
	return &inode{number: m.lastInode, isDirectory: isDirectory, referenceCount: 1}
}

func (m *FS) openFile(name string) (*file, error) {
	target, err := m.findEntry(name, false)
	if err != nil {
		return nil, err
	}
	target.referenceCount++
	return &file{fs: m, name: name, inode: target, generation: m.generation}, nil
}

// Create implements vfs.FS.
func (m *FS) Create(name string) (result vfs.File, err error) {
	name = path.Clean(name)
	err = m.run(OperationCreate, name, func() error {
		if m.entries[name] == nil {
			if err := m.changeEntry(entryChange{newName: name, target: m.newInode(false)}); err != nil {
				return err
			}
		}
		opened, err := m.openFile(name)
		if err == nil {
			opened.resize(0)
			result = opened
		}
		return err
	})
	return result, err
}

// Open implements vfs.FS.
func (m *FS) Open(name string) (result vfs.File, err error) {
	name = path.Clean(name)
	err = m.run(OperationOpen, name, func() error {
		opened, err := m.openFile(name)
		if err == nil {
			result = opened
		}
		return err
	})
	return result, err
}

// Stat implements vfs.FS.
func (m *FS) Stat(name string) (info vfs.FileInfo, err error) {
	name = path.Clean(name)
	err = m.run(OperationStat, name, func() error {
		if m.entries[name] == nil {
			return syscall.ENOENT
		}
		info = m.entries[name].getInfo()
		return nil
	})
	return info, err
}

// Remove implements vfs.FS.
func (m *FS) Remove(name string) error {
	name = path.Clean(name)
	return m.run(OperationRemove, name, func() error {
		target := m.entries[name]
		if target == nil {
			return syscall.ENOENT
		}
		if target.isDirectory && len(m.listChildren(name)) > 0 {
			return syscall.ENOTEMPTY
		}
		return m.changeEntry(entryChange{oldName: name, target: target})
	})
}

// Rename implements vfs.FS, for files only.
func (m *FS) Rename(oldName, newName string) error {
	oldName, newName = path.Clean(oldName), path.Clean(newName)
	return m.run(OperationRename, oldName, func() error {
		target, err := m.findEntry(oldName, false)
		if err != nil {
			return err
		}
		return m.changeEntry(entryChange{oldName, newName, target})
	})
}

// MakeDirectory implements vfs.FS.
func (m *FS) MakeDirectory(name string) error {
	name = path.Clean(name)
	return m.run(OperationMakeDirectory, name, func() error {
		if m.entries[name] != nil {
			return nil
		}
		return m.changeEntry(entryChange{newName: name, target: m.newInode(true)})
	})
}

// List implements vfs.FS.
func (m *FS) List(directory string) (names []string, err error) {
	directory = path.Clean(directory)
	err = m.run(OperationList, directory, func() error {
		_, err := m.findEntry(directory, true)
		if err == nil {
			names = m.listChildren(directory)
		}
		return err
	})
	return names, err
}

func (m *FS) listChildren(directory string) []string {
	var names []string
	for name := range m.entries {
		if name != "." && path.Dir(name) == directory {
			names = append(names, path.Base(name))
		}
	}
	slices.Sort(names)
	return names
}

// ReadOrigin implements vfs.FS.
func (*FS) ReadOrigin(string) (vfs.Origin, error) { return vfs.Origin{}, errors.ErrUnsupported }

// SyncDirectory implements vfs.FS.
func (m *FS) SyncDirectory(directory string) error {
	directory = path.Clean(directory)
	isChild := func(name string) bool { return name != "" && path.Dir(name) == directory }
	return m.run(OperationSyncDirectory, directory, func() error {
		var remaining []entryChange
		for _, change := range m.pendingChanges {
			if !isChild(change.oldName) && !isChild(change.newName) {
				remaining = append(remaining, change)
			} else if err := m.writeDevice(); err != nil {
				return err
			} else {
				change.applyTo(m.durableEntries)
			}
		}
		m.pendingChanges = remaining
		_, err := m.findEntry(directory, true)
		return err
	})
}

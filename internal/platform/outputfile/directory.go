package outputfile

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
)

const (
	// minSharedSyncCount small files are synced one by one, because a sync of the filesystem also waits for the data of other programs.
	minSharedSyncCount = 32
	// maxPendingCount bounds the files that wait for a sync of the filesystem, and maxOpenCount those that are being written.
	maxPendingCount = 1 << 16
	maxOpenCount    = 32
	// minResumableBytes is the size from which an incomplete file is worth keeping.
	minResumableBytes = 16 << 20
)

// Directory creates many files under one root, as Create does. It reuses or removes the temporary files
// that an earlier run has left for the same names. It is safe for concurrent use.
type Directory struct {
	Root *os.Root
	// syncer is nil unless one call can sync all files.
	syncer    *filesystemSyncer
	openSlots chan struct{}
	// smallCount counts the calls of CreateSmall.
	smallCount atomic.Int64
	pending    chan pendingFile
	committer  sync.WaitGroup
	// leftovers has, for each directory that has been written to, a func() leftoverNames.
	leftovers sync.Map
	// keptNames has the arguments of KeepName that look like temporary files.
	keptNames sync.Map
	// deferredNames is nil unless DeferRemovals was called, and then has the temporary files to remove.
	deferredNames *sync.Map
	// subdirectories has a *subdirectory for each argument of Mkdir, and listings a set of names for each directory that checkSpelling has read.
	subdirectories, listings sync.Map
	// unsyncedDirectories has the directories that Close must sync.
	unsyncedDirectories sync.Map
}

// leftoverNames lists temporary files by the result of getTemporaryPrefix.
type leftoverNames map[string][]string

// pendingFile is complete and closed, but not synced.
type pendingFile struct {
	name, temporaryName string
	report              func(error)
}

// OpenDirectory opens the existing directory at path. Lstat, MkdirAll and CreateSmall use at most descriptorCount file descriptors. The caller must call Close.
func OpenDirectory(path string, descriptorCount int) (*Directory, error) {
	root, err := os.OpenRoot(path)
	if err != nil {
		return nil, err
	}
	d := &Directory{
		Root: root, syncer: openFilesystemSyncer(root), pending: make(chan pendingFile, maxPendingCount),
		openSlots: make(chan struct{}, min(max(descriptorCount/2, 1), maxOpenCount)), // Opening a file also opens its directory.
	}
	d.committer.Go(d.commitPending)
	return d, nil
}

// Close returns once every call of CreateSmall has reported its result. Only then are the names durable.
func (d *Directory) Close() error {
	close(d.pending)
	d.committer.Wait()
	err := d.syncNames()
	d.syncer.close()
	return errors.Join(err, d.Root.Close())
}

// takeSlot bounds the file descriptors of any number of concurrent calls.
func (d *Directory) takeSlot() (release func()) {
	d.openSlots <- struct{}{}
	return func() { <-d.openSlots }
}

// Lstat is that of Root, within the limit of file descriptors.
func (d *Directory) Lstat(name string) (fs.FileInfo, error) {
	defer d.takeSlot()()
	return d.Root.Lstat(name)
}

// CreateSmall makes the file name with data, and calls report once, possibly later and from another goroutine.
// Files share their syncs, so the caller need not wait for one to start the next.
func (d *Directory) CreateSmall(name string, data []byte, report func(error)) {
	temporaryName, isSynced, err := d.writeSmall(name, data)
	switch {
	case err != nil:
		report(err)
	case isSynced:
		report(commitNew(d.Root, temporaryName, name, nil))
	default:
		d.pending <- pendingFile{name, temporaryName, report}
	}
}

func (d *Directory) writeSmall(name string, data []byte) (temporaryName string, isSynced bool, err error) {
	defer d.takeSlot()()
	d.RemoveLeftovers(name)
	file, temporaryName, err := createTemporary(d.Root, name)
	if err != nil {
		return "", false, err
	}
	_, err = file.Write(data)
	if isSynced = d.smallCount.Add(1) <= minSharedSyncCount || !d.syncer.covers(file); isSynced && err == nil {
		err = file.Sync()
	}
	if err = errors.Join(err, file.Close()); err != nil {
		return "", false, errors.Join(err, d.Root.Remove(temporaryName))
	}
	return temporaryName, isSynced, nil
}

func (d *Directory) commitPending() {
	for first := range d.pending {
		files := []pendingFile{first}
		for range len(d.pending) {
			files = append(files, <-d.pending)
		}
		filesByParent, err := map[string][]pendingFile{}, d.syncer.syncAll()
		for _, file := range files {
			filesByParent[filepath.Dir(file.name)] = append(filesByParent[filepath.Dir(file.name)], file)
		}
		for parentName, siblings := range filesByParent {
			d.commitSiblings(parentName, siblings, err)
		}
	}
}

// commitSiblings is commitNew for files of one directory, whose path it resolves once.
func (d *Directory) commitSiblings(parentName string, files []pendingFile, syncErr error) {
	parent, openErr := d.Root.Open(parentName)
	if openErr == nil {
		defer parent.Close()
	}
	for _, file := range files {
		isRenamed := syncErr == nil && openErr == nil && renameNew(parent, filepath.Base(file.temporaryName), filepath.Base(file.name))
		if isRenamed {
			file.report(nil)
		} else {
			file.report(commitNew(d.Root, file.temporaryName, file.name, syncErr))
		}
	}
}

// Create is the function of that name under Root.
func (d *Directory) Create(name string, write func(io.Writer) error) error {
	for _, leftover := range d.listLeftovers(name) { // The new file may need its space, so this is never deferred.
		d.removeUnlocked(leftover)
	}
	return Create(d.Root, name, write)
}

// CreateResumable is Create, except that write may get the incomplete file of an earlier call, whose bytes it must verify.
// After an error for which isTemporary is true, it keeps a large incomplete file.
func (d *Directory) CreateResumable(name string, write func(*os.File) error, isTemporary func(error) bool) error {
	if err := checkAbsent(d.Root, name); err != nil {
		return err
	}
	return d.writeResumable(name, write, isTemporary, func(temporaryName string, writeErr error) error {
		return commitNew(d.Root, temporaryName, name, writeErr)
	})
}

// writeResumable leaves it to commit to rename or remove the temporary file.
func (d *Directory) writeResumable(name string, write func(*os.File) error, isTemporary func(error) bool, commit func(temporaryName string, writeErr error) error) error {
	file, temporaryName, err := d.openResumable(name)
	if err != nil {
		return err
	}
	defer file.Close() // The lock lasts until the file has its name.
	if err = write(file); err == nil {
		err = file.Sync()
	} else if size, _ := file.Seek(0, io.SeekEnd); size >= minResumableBytes && isTemporary(err) {
		return err
	}
	return commit(temporaryName, err)
}

// openResumable returns a locked temporary file for name.
func (d *Directory) openResumable(name string) (file *os.File, temporaryName string, err error) {
	leftovers := d.listLeftovers(name)
	for index, leftover := range leftovers {
		if info, err := d.Root.Lstat(leftover); err != nil || info.Size() < minResumableBytes || !isReplaceable(info) {
			continue
		}
		if file, err = d.Root.OpenFile(leftover, os.O_RDWR, 0); err != nil {
			continue
		}
		// Its previous owner may have given the file its name just before the lock.
		// The pages of a failed write stay cached and clean, and its previous owner may have consumed the error.
		if lockFile(file) == nil && errors.Is(checkAbsent(d.Root, leftover), fs.ErrExist) && file.Sync() == nil && dropCachedPages(file) == nil {
			d.removeLeftovers(leftovers[:index])
			d.removeLeftovers(leftovers[index+1:])
			return file, leftover, nil
		}
		file.Close()
	}
	d.removeLeftovers(leftovers)
	return createLockedTemporary(d.Root, name)
}

// KeepName declares name a part of the output, so that it is no leftover although it may be named like one.
func (d *Directory) KeepName(name string) {
	if strings.HasPrefix(filepath.Base(name), TemporaryPrefix) {
		d.keptNames.Store(filepath.Clean(name), true)
	}
}

func (d *Directory) isKept(name string) bool {
	_, isKept := d.keptNames.Load(name)
	return isKept
}

// DeferRemovals is for a caller that learns its names one by one. It must precede every other call. Only Create removes a leftover before the
// caller has passed every name to KeepName, and calls removeDeferred.
func (d *Directory) DeferRemovals() (removeDeferred func()) {
	d.deferredNames = &sync.Map{}
	return func() {
		for key := range d.deferredNames.Range {
			if name, _ := key.(string); !d.isKept(name) {
				d.removeUnlocked(name)
			}
		}
	}
}

// RemoveLeftovers removes the temporary files that interrupted runs have left for name.
func (d *Directory) RemoveLeftovers(name string) { d.removeLeftovers(d.listLeftovers(name)) }

// listLeftovers returns the temporary files for name that existed before the first write to its directory. Every write of a file calls it.
func (d *Directory) listLeftovers(name string) []string {
	directory := filepath.Dir(name)
	getNames, isListed := d.leftovers.Load(directory)
	if !isListed {
		d.markUnsynced(name)
		getNames, _ = d.leftovers.LoadOrStore(directory, sync.OnceValue(func() leftoverNames { return d.readLeftovers(directory) }))
	}
	if names := getNames.(func() leftoverNames)(); len(names) > 0 { //nolint:errcheck // The map has no other type.
		return slices.DeleteFunc(slices.Clone(names[getTemporaryPrefix(name)]), d.isKept)
	}
	return nil
}

func (d *Directory) readLeftovers(directory string) (names leftoverNames) {
	entryNames, _ := d.readNames(directory) // A directory can be writable but not readable.
	for _, entryName := range entryNames {
		if strings.HasPrefix(entryName, TemporaryPrefix) {
			if names == nil {
				names = leftoverNames{}
			}
			prefix := entryName[:strings.LastIndexByte(entryName, '-')+1]
			names[prefix] = append(names[prefix], filepath.Join(directory, entryName))
		}
	}
	return names
}

func (d *Directory) removeLeftovers(temporaryNames []string) {
	for _, temporaryName := range temporaryNames {
		if d.deferredNames != nil {
			d.deferredNames.Store(temporaryName, true)
		} else {
			d.removeUnlocked(temporaryName)
		}
	}
}

// removeUnlocked keeps a file that a running process has locked.
func (d *Directory) removeUnlocked(temporaryName string) {
	file, err := d.Root.OpenFile(temporaryName, os.O_RDWR|syscall.O_NONBLOCK, 0) // NFS locks only a file that is open for writing.
	if errors.Is(err, fs.ErrPermission) {
		file, err = d.Root.OpenFile(temporaryName, os.O_RDONLY|syscall.O_NONBLOCK, 0)
	}
	if err != nil {
		return
	}
	defer file.Close()
	if !errors.Is(lockFile(file), syscall.EWOULDBLOCK) {
		_ = d.Root.Remove(temporaryName) // A leftover only wastes space.
	}
}

// IsConflict reports whether the result err of CreateSmall may be the work of another writer of the same name.
// The caller should then compare the file, or write it with Create: a small file holds no lock while it waits for its sync.
func IsConflict(err error) bool { return errors.Is(err, fs.ErrExist) || errors.Is(err, fs.ErrNotExist) }

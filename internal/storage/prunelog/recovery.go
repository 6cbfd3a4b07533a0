package prunelog

import (
	"errors"
	"fmt"
	"slices"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
)

// recoverTail finds the end of this node's chain. Files of other identities are ignored.
func (l *Log) recoverTail() error {
	// On a full disk, createFile makes the directory later.
	if err := l.makeDirectory(); err != nil && !vfs.IsNoSpace(err) {
		return err
	}
	ids, err := listFileIDs(l.fs)
	if err != nil {
		return err
	}
	var foreignChains []ChainID
	var unreadableIDs []FileID // newest first
	for _, id := range slices.Backward(ids) {
		if slices.Contains(foreignChains, id.Chain) {
			continue
		}
		source := newFSSource(l.fs, id)
		content, hasBadBlocks, err := l.readForRecovery(source)
		if err != nil {
			// The file may be intact and unsealed, and a successor would make the chain invalid for good.
			_ = l.recordFailure(fmt.Errorf("read %s: %w", source.name, err))
			return nil
		}
		file, err := source.parseContent(content)
		switch {
		case errors.Is(err, ErrUnsupportedVersion):
			return fmt.Errorf("%s: %w", source.name, err)
		case err != nil || file.header.id != id:
			unreadableIDs = append(unreadableIDs, id)
		case file.header.network != l.network || file.header.pruner != l.certificate.WithoutRings():
			foreignChains = append(foreignChains, id.Chain)
		default:
			l.openUptime = file.getLastEntry().uptime
			l.deletionCount.Store(file.countDeletions())
			if hasBadBlocks { // They may hide the end of the file, and could fail an append.
				unreadableIDs = append(unreadableIDs, id)
			}
			if !l.skipUnreadableFiles(unreadableIDs, func(chain ChainID) bool { return chain == id.Chain }) {
				_ = l.recordFailure(l.resumeFile(file, content)) // A node with a failing disk starts and reports GetFailure.
			}
			return nil
		}
	}
	if !l.skipUnreadableFiles(unreadableIDs, func(chain ChainID) bool { return !slices.Contains(foreignChains, chain) }) {
		var random [8]byte
		l.runtime.FillRandom(random[:])
		l.tail.id.Chain = ChainID(byteOrder.Uint64(random[:]))
	}
	return nil
}

// skipUnreadableFiles continues the chain after the first of ids that isOwnChain accepts, and reports whether there
// is one. That file is left as it is, and its successor's previous hash is zero, so verification keeps reporting it.
func (l *Log) skipUnreadableFiles(ids []FileID, isOwnChain func(ChainID) bool) bool {
	index := slices.IndexFunc(ids, func(id FileID) bool { return isOwnChain(id.Chain) })
	if index >= 0 {
		l.tail.id = ids[index].GetSuccessor()
	}
	return index >= 0
}

// resumeFile removes the torn tail of file and makes the rest durable. Damage before a commit marker stays.
func (l *Log) resumeFile(file *parsedFile, content []byte) error {
	handle, err := l.fs.Open(file.header.id.formatPath())
	if err != nil {
		return err
	}
	last := file.getLastEntry()
	l.tail = tail{
		file: handle, id: file.header.id, createdUptime: file.entries[0].uptime,
		size: int64(file.size), nextNumber: last.number + 1, hash: last.computeHash(), isStated: map[identity.Signature]bool{},
	}
	l.admittedSize = int64(file.validSize)
	if file.header.version < formatVersion {
		l.admittedSize = rotationSize // The next intent starts a file of the present format.
	}
	// After a kill, the file's name may not be durable yet.
	if err := l.fs.SyncDirectory(Directory); err != nil {
		return err
	}
	if file.size != file.committedSize {
		if err := l.account.RetryToReclaim(func() error { return handle.Truncate(int64(file.validSize)) }); err != nil {
			return err
		}
		l.setSize(int64(file.validSize))
		// After a failed fsync the page cache can hold bytes that no later fsync writes, so they are written again.
		start := max(0, file.committedSize-len(commitMarker))
		err := l.account.RetryToReclaim(func() error {
			_, err := handle.WriteAt(content[start:file.validSize], int64(start))
			return err
		})
		if err == nil && file.validSize == file.committedSize {
			err = handle.Sync()
		} else if err == nil {
			err = l.syncAndMark()
		}
		if err != nil {
			return err
		}
	}
	l.publishHead()
	if file.isSealed() {
		return l.closeSealedFile()
	}
	return nil
}

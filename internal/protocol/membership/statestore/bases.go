package statestore

import (
	"fmt"
	"log/slog"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/memberbase"
	"github.com/fenwick-commons/fenwick/internal/platform/quota"
	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership/statefile"
)

// DefaultMinBaseCount is the fewest records that get a base. A smaller table is saved whole, which takes fewer files and fsyncs.
const DefaultMinBaseCount = 64

// baseFiles opens and writes the bases of one node. Calls must not overlap.
type baseFiles struct {
	fs      vfs.FS
	account *quota.Account
	logger  *slog.Logger
	network *identity.Network
	// founders is Config.Founders, and minCount the positive Config.MinBaseCount.
	founders *memberbase.Base
	minCount int

	// current is the base that was last opened from statefile.Directory, or nil. Its file had stamp before that.
	current *memberbase.Base
	stamp   vfs.Stamp
	// currentBytes is the size of current, or zero.
	currentBytes int64
	// mayHaveOthers is false while the directory has no base but the one that the table file names.
	mayHaveOthers bool
}

// openFile makes the file with hash current.
func (b *baseFiles) openFile(hash memberbase.Hash) (*memberbase.Base, error) {
	path := statefile.GetBasePath(hash)
	info, _ := b.fs.Stat(path) // MapBase reports an error.
	base, err := statefile.MapBase(b.fs, path, hash)
	if err == nil {
		b.current, b.stamp, b.currentBytes = base, info.ComputeStamp(), info.Size
	}
	return base, err
}

// saveBase returns the base with content once that is durable.
func (b *baseFiles) saveBase(content []byte) (*memberbase.Base, error) {
	hash := memberbase.ComputeHash(content)
	if b.mayHaveOthers = true; b.founders != nil && hash == b.founders.GetHash() {
		return b.founders, nil
	}
	if err := statefile.WriteBase(b.fs, b.account, content, hash, b.current != nil); err != nil {
		return nil, fmt.Errorf("write %s: %w", statefile.GetBasePath(hash), err)
	}
	return b.openFile(hash)
}

// openFounders returns the base of the network's founders, or nil if they are few or it cannot be saved.
// It writes no file if the directory has that base, as a hard link for instance.
func (b *baseFiles) openFounders() *memberbase.Base {
	if b.founders != nil || len(b.network.Founders) < b.minCount {
		return b.founders
	}
	content, err := memberbase.EncodeFounders(b.network.GetRingCount(), b.network.Founders)
	var base *memberbase.Base
	if err == nil {
		if base, err = b.openFile(memberbase.ComputeHash(content)); err == nil {
			err = b.fs.SyncDirectory(statefile.Directory) // An earlier process may have crashed after the rename.
		} else {
			base, err = b.saveBase(content)
		}
	}
	if err != nil {
		b.logger.Warn("cannot save the founders as a base of the member table", "error", err)
		return nil
	}
	return base
}

// openNamed returns the base that a table file names. That of the founders is restored from the network file if it is damaged.
func (b *baseFiles) openNamed(hash memberbase.Hash) (*memberbase.Base, error) {
	if b.founders != nil && hash == b.founders.GetHash() {
		return b.founders, nil
	}
	base, err := b.openFile(hash)
	if err == nil || statefile.IsFatalLoadError(err) {
		return base, err
	}
	if founders := b.openFounders(); founders != nil && founders.GetHash() == hash {
		b.logger.Warn("restored a damaged membership file from the network file", "error", err)
		return founders, nil
	}
	return nil, err
}

// repairFile writes the base with hash again if another program has damaged or removed its file since it was opened.
func (b *baseFiles) repairFile(hash *memberbase.Hash) error {
	if hash == nil || b.current == nil || b.current.GetHash() != *hash {
		return nil
	}
	if info, err := b.fs.Stat(statefile.GetBasePath(*hash)); err == nil && info.ComputeStamp() == b.stamp {
		return nil
	}
	intact := b.current
	defer func() { b.current = intact }() // The table has this mapping, and the next one can be released.
	_, err := b.openFile(*hash)
	if err != nil { // A new hard link also changes the stamp.
		b.logger.Warn("writing a damaged membership file again", "error", err)
		_, err = b.saveBase(intact.CopyContent())
	}
	return err
}

// countRecords returns the number of records in the base with hash, which is open or nil.
func (b *baseFiles) countRecords(hash *memberbase.Hash) int {
	for _, base := range []*memberbase.Base{b.current, b.founders} {
		if hash != nil && base != nil && base.GetHash() == *hash {
			return base.Len()
		}
	}
	return 0
}

// removeOthers follows the durable save of a table file that names the base with hash, or none if that is nil.
func (b *baseFiles) removeOthers(hash *memberbase.Hash) {
	keptPath := ""
	if hash != nil {
		keptPath = statefile.GetBasePath(*hash)
	}
	if b.current != nil && (hash == nil || *hash != b.current.GetHash()) {
		b.current, b.currentBytes, b.mayHaveOthers = nil, 0, true
	}
	if !b.mayHaveOthers {
		return
	}
	err := statefile.RemoveOtherBases(b.fs, b.account, keptPath)
	if b.mayHaveOthers = err != nil; err != nil {
		b.logger.Warn("cannot remove a former base of the member table", "error", err)
	}
}

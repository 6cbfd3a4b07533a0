package membership

import (
	"errors"
	"fmt"
	"io/fs"
	"path"
	"slices"
	"strings"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
	"github.com/fenwick-commons/fenwick/internal/rules/lifecycle"
)

// FirstStartFile is written with a new key, and removed once an established table is saved. It tells a new node from one with a replaced disk.
// It has a signature of that key, so it does not apply to a key that is restored into a new directory, and no operator writes it for an old node.
const FirstStartFile = "first-start"

const firstStartDomain = "fenwick first start v1\x00"

func formatFirstStart(key identity.PrivateKey) string {
	return fmt.Sprintf("%x", key.Sign([]byte(firstStartDomain)))
}

// CreateFirstStartFile marks the node with key, whose data directory is fileSystem, as new. memory is as Config.MemoryFS.
func CreateFirstStartFile(fileSystem, memory vfs.FS, key identity.PrivateKey) error {
	if err := vfs.ReplaceFile(fileSystem, FirstStartFile, []byte(formatFirstStart(key)+"\n")); err != nil {
		return err
	}
	return createFirstStopMarker(fileSystem, newBootMarker(memory, key.Public()))
}

// isFor reports whether f, the FirstStartFile, exists and is that of key.
func (f *stateFile) isFor(key identity.PrivateKey) (bool, error) {
	content, err := f.read()
	return strings.TrimSpace(string(content)) == formatFirstStart(key), err
}

// remove durably removes the file, if read has found any content.
func (f *stateFile) remove() error {
	if f.size == 0 {
		return nil
	}
	if err := f.fs.Remove(f.name); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	f.account.Release(f.size)
	f.size = 0
	return f.fs.SyncDirectory(path.Dir(f.name))
}

func (s *Service) getTableState() lifecycle.TableState {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.tableState
}

// establishTable requires mutex.
func (s *Service) establishTable() {
	if s.tableState != lifecycle.TableEstablished {
		s.tableState = lifecycle.TableEstablished
		s.state.noteChange()
		s.state.requestSave()
		s.firstTableChangeCount = s.state.changeCount.Load()
	}
}

// saveFirstTable precedes a lease. It establishes the table of a new node, and saves a table that has just been established: after a power loss,
// the members that have voted must be able to supply one to those that have lost their disks. No vote depends on it, so a failure is only logged.
func (s *Service) saveFirstTable() {
	s.mutex.Lock()
	if s.tableState == lifecycle.TableInitial {
		s.establishTable()
	}
	requiredCount := s.firstTableChangeCount
	s.firstTableChangeCount = 0
	s.mutex.Unlock()
	if err := s.state.saveFirstChanges(requiredCount); err != nil {
		s.logger.Warn("cannot save the member table", "error", err)
	}
}

// recoverTable adds the table of peer, which reply shows to be established, to a lost one, and reports whether that is recovered now.
func (h *heartbeater) recoverTable(peer *identity.Member, reply *wire.HeartbeatReply) bool {
	s, isLeased := h.service, reply.Leased
	if generation := s.getGeneration(); generation != h.sourceGeneration {
		h.tableSources, h.sourceGeneration = nil, generation
	}
	if !h.sourceGeneration.Includes(reply.Incarnation) {
		return false
	}
	isSource := slices.Contains(h.tableSources, peer.Position())
	// The sources suffice only because the panel has shrunk. Some may have departed, so the node copies the present ones again.
	if isSource && !isLeased && lifecycle.IsTableRecovered(false, len(h.tableSources), len(s.GetStanding().findPanel(s.position, 1))) {
		h.tableSources, isSource = nil, false
	}
	if isSource && !isLeased || !s.exchangeTables(peer) {
		return false
	}
	if !isSource {
		h.tableSources = append(h.tableSources, peer.Position())
	}
	if !lifecycle.IsTableRecovered(isLeased, len(h.tableSources), len(s.refreshView().findPanel(s.position, 1))) {
		return false
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.table.generation == h.sourceGeneration {
		s.establishTable()
	}
	return true
}

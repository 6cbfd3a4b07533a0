// Package fakenode is an in-memory api.Node for tests of the gateway and its clients.
package fakenode

import (
	"errors"
	"fmt"
	"iter"
	"maps"
	"slices"
	"sync"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/core/record"
)

// Node stores each record with a number of copies. Set the exported fields before the first request.
type Node struct {
	// LacksNotary leaves the countersignatures out of receipts.
	LacksNotary bool
	Status      api.Status
	Members     []api.Member
	// BeforeWrite and BeforeRead, if set, may block, and fail the call by returning an error.
	BeforeWrite, BeforeRead func(record.Key) error
	// AdmissionError is the result of CheckAdmission.
	AdmissionError error

	mutex       sync.Mutex // Protects Status and the fields below.
	records     map[record.Key]storedRecord
	writeCount  int
	revocations []identity.Member
}

type storedRecord struct {
	data      []byte
	copyCount int
	isSaved   bool
}

// New returns an empty, active and voting node.
func New() *Node {
	return &Node{Status: api.Status{State: identity.StateActive, Voting: true, Assessment: api.Assessment{Health: api.HealthOK}}, records: map[record.Key]storedRecord{}}
}

// Store makes data readable, with copyCount copies that can be proved.
func (n *Node) Store(data []byte, copyCount int) record.Key {
	return n.storeRecord(storedRecord{data, copyCount, copyCount >= quorum.Write})
}

// StoreUnsaved is Store for copies of which too few count towards the write quorum.
func (n *Node) StoreUnsaved(data []byte, copyCount int) record.Key {
	return n.storeRecord(storedRecord{data, copyCount, false})
}

func (n *Node) storeRecord(stored storedRecord) record.Key {
	key := record.ComputeKey(stored.data)
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.records[key] = stored
	return key
}

// GetWriteCount returns the number of successful calls of WriteRecord.
func (n *Node) GetWriteCount() int {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.writeCount
}

// ListRevocations returns what ApplyRevocations has received.
func (n *Node) ListRevocations() []identity.Member {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.revocations
}

// CheckAdmission implements api.Node.
func (n *Node) CheckAdmission(int) error { return n.AdmissionError }

// WriteRecord implements api.Node.
func (n *Node) WriteRecord(item record.Record) (api.WriteResult, error) {
	if n.BeforeWrite != nil {
		if err := n.BeforeWrite(item.Key); err != nil {
			return api.WriteResult{}, err
		}
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.records[item.Key] = storedRecord{item.Data, quorum.GroupSize, true}
	n.writeCount++
	return api.WriteResult{Key: item.Key, Size: len(item.Data), Replicas: make([]placement.Position, quorum.Write)}, nil
}

// ReadRecord implements api.Node.
func (n *Node) ReadRecord(key record.Key, admit api.AdmitFunc) ([]byte, error) {
	if n.BeforeRead != nil {
		if err := n.BeforeRead(key); err != nil {
			return nil, err
		}
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	stored, exists := n.records[key]
	if !exists {
		return nil, fmt.Errorf("%w: %s", api.ErrNotFound, key)
	}
	if err := admit(len(stored.data)); err != nil {
		return nil, err
	}
	return stored.data, nil
}

// CheckCopies implements api.Node.
func (n *Node) CheckCopies(keys []record.Key) []api.CopyCheck {
	checks := make([]api.CopyCheck, len(keys))
	for index, key := range keys {
		checks[index].Key = key
		if _, err := n.ReadRecord(key, api.AdmitAll); errors.Is(err, api.ErrNotFound) {
			checks[index].NotFound = true
		} else if err != nil {
			checks[index].Error, checks[index].AwaitedMembers = err.Error(), api.ListAwaitedMembers(err)
		} else {
			n.mutex.Lock()
			checks[index].Provers = make([]placement.Position, n.records[key].copyCount)
			checks[index].Saved = n.records[key].isSaved
			n.mutex.Unlock()
		}
	}
	return checks
}

// GetStatus implements api.Node.
func (n *Node) GetStatus() api.Status {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	status := n.Status
	status.RecordCount += int64(len(n.records))
	return status
}

// IterateMembers implements api.Node.
func (n *Node) IterateMembers(start placement.Position) iter.Seq[api.Member] {
	index, _ := slices.BinarySearchFunc(n.Members, start, func(member api.Member, start placement.Position) int { return member.Position.Compare(start) })
	return slices.Values(n.Members[index:])
}

// ListNeighbors implements api.Node. Every member is a neighbor.
func (n *Node) ListNeighbors() []api.Member { return slices.Clone(n.Members) }

// FindMembers implements api.Node.
func (n *Node) FindMembers(positions []placement.Position) (members []api.Member) {
	for _, position := range positions {
		if index := slices.IndexFunc(n.Members, func(member api.Member) bool { return member.Position == position }); index >= 0 {
			members = append(members, n.Members[index])
		}
	}
	return members
}

// ListEntries implements api.Node.
func (n *Node) ListEntries(bounds record.Range, limit int) (entries []record.Entry) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for _, key := range slices.SortedFunc(maps.Keys(n.records), record.Key.Compare) {
		if bounds.Contains(key) && len(entries) < limit {
			entries = append(entries, record.Entry{Key: key, Size: uint32(len(n.records[key].data))})
		}
	}
	return entries
}

// StartLeave implements api.Node. It refuses unless the node is active.
func (n *Node) StartLeave() error {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.Status.State != identity.StateActive {
		return fmt.Errorf("%w: state is %s", api.ErrRefused, n.Status.State)
	}
	n.Status.State, n.Status.Voting, n.Status.NotVotingReason = identity.StateLeaving, false, "leaving"
	return nil
}

// ApplyRevocations implements api.Node.
func (n *Node) ApplyRevocations(revocations []identity.Member) error {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.revocations = append(n.revocations, revocations...)
	return nil
}

// SyncMembers implements api.Node.
func (n *Node) SyncMembers() error { return nil }

// ConfirmRevocations implements api.Node.
func (n *Node) ConfirmRevocations([]identity.Member) error { return nil }

// Package partition shares a set of cut links between devnet and its node processes.
//
// The cuts are a JSON file. A second file holds a generation counter that every process maps into memory,
// so a change is in force in all of them, paused ones included, as soon as Write has incremented it.
package partition

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/platform/textfile"
)

const counterSize = 8

// Cut drops traffic between a set of nodes and another.
type Cut struct {
	From []identity.PublicKey `json:"from"`
	// To is every node outside From, including those added later, if it is empty.
	To []identity.PublicKey `json:"to,omitempty"`
	// OneWay drops only what From sends to To.
	OneWay bool `json:"one_way,omitempty"`
}

func mapCounter(path string, openFlag, protection int) ([]byte, error) {
	file, err := os.OpenFile(path+".generation", openFlag, 0o644)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	if protection&unix.PROT_WRITE != 0 {
		if err := file.Truncate(counterSize); err != nil {
			return nil, err
		}
	}
	return unix.Mmap(int(file.Fd()), 0, counterSize, protection, unix.MAP_SHARED)
}

func castCounter(mapping []byte) *atomic.Uint64 { return (*atomic.Uint64)(unsafe.Pointer(&mapping[0])) }

// Read returns the cuts in the file at path.
func Read(path string) (cuts []Cut, err error) {
	err = textfile.ReadJSON(path, &cuts)
	return cuts, err
}

// Write replaces the cuts in the file at path.
func Write(path string, cuts []Cut) error {
	mapping, err := mapCounter(path, os.O_RDWR|os.O_CREATE, unix.PROT_READ|unix.PROT_WRITE)
	if err != nil {
		return err
	}
	err = textfile.WriteJSON(path, cuts, 0o644)
	castCounter(mapping).Add(1)
	return errors.Join(err, unix.Munmap(mapping))
}

// Filter tells one node which of its links are cut. It is safe for concurrent use, and lives until the process exits.
type Filter struct {
	path       string
	local      identity.PublicKey
	generation *atomic.Uint64
	current    atomic.Pointer[snapshot]
}

// snapshot is the cuts as one node sees them.
type snapshot struct {
	generation uint64
	rules      []rule
}

// rule cuts the links to peers or, if isComplement is set, to all other nodes.
type rule struct {
	peers                       map[identity.PublicKey]bool
	isComplement                bool
	dropsOutbound, dropsInbound bool
}

// OpenFilter returns the filter of node local for the file at path.
func OpenFilter(path string, local identity.PublicKey) (*Filter, error) {
	mapping, err := mapCounter(path, os.O_RDONLY, unix.PROT_READ)
	if err != nil {
		return nil, fmt.Errorf("open partition file: %w", err)
	}
	filter := &Filter{path: path, local: local, generation: castCounter(mapping)}
	_, err = filter.load()
	return filter, err
}

func (f *Filter) load() (*snapshot, error) {
	loaded := &snapshot{generation: f.generation.Load()}
	cuts, err := Read(f.path)
	if err != nil {
		return nil, err
	}
	for _, cut := range cuts {
		isInFrom := slices.Contains(cut.From, f.local)
		switch {
		case isInFrom && len(cut.To) == 0:
			loaded.rules = append(loaded.rules, rule{buildSet(cut.From), true, true, !cut.OneWay})
		case isInFrom:
			loaded.rules = append(loaded.rules, rule{buildSet(cut.To), false, true, !cut.OneWay})
		case len(cut.To) == 0 || slices.Contains(cut.To, f.local):
			loaded.rules = append(loaded.rules, rule{buildSet(cut.From), false, !cut.OneWay, true})
		}
	}
	f.current.Store(loaded)
	return loaded, nil
}

func buildSet(keys []identity.PublicKey) map[identity.PublicKey]bool {
	set := make(map[identity.PublicKey]bool, len(keys))
	for _, key := range keys {
		set[key] = true
	}
	return set
}

// CheckLink reports whether to drop what the node receives from peer, and what it sends to peer.
// It drops both if the file has become unreadable.
func (f *Filter) CheckLink(peer identity.PublicKey) (dropsInbound, dropsOutbound bool) {
	current := f.current.Load()
	if current.generation != f.generation.Load() {
		var err error
		if current, err = f.load(); err != nil {
			return true, true
		}
	}
	for _, rule := range current.rules {
		if rule.peers[peer] != rule.isComplement {
			dropsOutbound, dropsInbound = dropsOutbound || rule.dropsOutbound, dropsInbound || rule.dropsInbound
		}
	}
	return dropsInbound, dropsOutbound
}

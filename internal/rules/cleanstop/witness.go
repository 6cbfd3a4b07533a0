package cleanstop

import (
	"slices"

	"github.com/fenwick-commons/fenwick/internal/core/placement"
)

// maxProcessCount bounds the processes that a witness remembers of one subject. It has no testimony about older ones.
const maxProcessCount = 4

// Testimony is what a member of a panel knows about a claim that one process directly succeeds another.
type Testimony uint8

// The testimonies.
const (
	TestimonyNone Testimony = iota
	TestimonyConfirms
	// TestimonyRefutes means that a third process has sent a heartbeat after the predecessor.
	TestimonyRefutes
)

// Witness has the processes that have sent heartbeats to a node since it entered their panels.
// Only a seal saves it, because a node that has crashed may have been restored.
type Witness struct {
	PanelSize int       `cbor:"1,keyasint"`
	Subjects  []Subject `cbor:"2,keyasint"`
}

// Subject is a member on whose panel the node is.
type Subject struct {
	Position placement.Position `cbor:"1,keyasint"`
	// ProcessIDs is in the order of the latest heartbeat of each.
	ProcessIDs []uint64 `cbor:"2,keyasint"`
	// ownCount of them, at the end, have sent a heartbeat to this process.
	ownCount int
}

func (w *Witness) addHeartbeat(position placement.Position, processID uint64, claim Claim) Testimony {
	index := slices.IndexFunc(w.Subjects, func(known Subject) bool { return known.Position == position })
	if index < 0 {
		index, w.Subjects = len(w.Subjects), append(w.Subjects, Subject{Position: position})
	}
	subject := &w.Subjects[index]
	for _, intermediateID := range claim.IntermediateIDs { // processID refutes every claim that they would.
		subject.removeProcess(intermediateID)
	}
	subject.moveToEnd(processID)
	earlierIDs := subject.ProcessIDs[:len(subject.ProcessIDs)-1]
	if len(earlierIDs) == 0 || claim.PredecessorID == 0 {
		return TestimonyNone
	}
	switch lastID := earlierIDs[len(earlierIDs)-1]; {
	case lastID == claim.PredecessorID:
		return TestimonyConfirms
	case slices.Contains(earlierIDs, claim.PredecessorID) || claim.PredecessorID == firstStartID:
		return TestimonyRefutes
	case lastID == claim.EarlierID:
		return TestimonyConfirms
	}
	return TestimonyNone
}

func (s *Subject) removeProcess(processID uint64) {
	if slices.Contains(s.ProcessIDs[len(s.ProcessIDs)-s.ownCount:], processID) {
		s.ownCount--
	}
	s.ProcessIDs = slices.DeleteFunc(s.ProcessIDs, func(known uint64) bool { return known == processID })
}

func (s *Subject) moveToEnd(processID uint64) {
	s.removeProcess(processID)
	s.ProcessIDs, s.ownCount = append(s.ProcessIDs, processID), min(s.ownCount+1, maxProcessCount)
	s.ProcessIDs = slices.Delete(s.ProcessIDs, 0, max(len(s.ProcessIDs)-maxProcessCount, 0))
}

// inherit returns a copy of w for a later process.
func (w *Witness) inherit() Witness {
	inherited := Witness{PanelSize: w.PanelSize}
	for _, subject := range w.Subjects {
		inherited.Subjects = append(inherited.Subjects, Subject{Position: subject.Position, ProcessIDs: slices.Clone(subject.ProcessIDs)})
	}
	return inherited
}

// selectOwn returns a copy of w with only the heartbeats that this process has received.
func (w *Witness) selectOwn() Witness {
	own := Witness{PanelSize: w.PanelSize}
	for _, subject := range w.Subjects {
		subject.ProcessIDs = slices.Clone(subject.ProcessIDs[len(subject.ProcessIDs)-subject.ownCount:])
		own.Subjects = append(own.Subjects, subject)
	}
	return own
}

// Package alarm keeps the alarms of replication for the node's status, words those about a possible loss, and logs each change.
//
// Invariants: an alarm about cells lasts until each of them is cleared, and names only keys that the node retains.
// No alarm advises to accept a loss while a missing holder may only be slow. A revoked node never shows an empty list before its hand-over ends.
package alarm

import (
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/protocol/coordinator"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership"
	"github.com/fenwick-commons/fenwick/internal/rules/voting"
)

// Kind identifies an alarm.
type Kind int

// The kinds, in the order of the status.
const (
	KindPossibleLoss Kind = iota
	KindUnreachable
	KindFull
	KindTooSmall
	KindHandOver
	KindRevokedHolders
	kindCount
)

// HandOverText is the alarm of a revoked node until its hand-over has found a reason for another text.
const HandOverText = "this node is revoked and is handing its records over, some of which may have no other copy; keep it running until this alarm clears"

// Config holds the dependencies of a Set.
type Config struct {
	Logger     *slog.Logger
	Network    *identity.Network
	Membership *membership.Service
	// IsTooSmall reports that the capacity cannot hold the share of the certificate.
	IsTooSmall bool
}

// Set has the current alarms. It is safe for concurrent use.
type Set struct {
	Config
	mutex sync.Mutex // protects the fields below
	texts map[Kind]string
	// keys has the cells that an alarm is about.
	keys [kindCount]record.RangeSet
}

// NewSet returns a set without an alarm.
func NewSet(config Config) *Set { return &Set{Config: config, texts: map[Kind]string{}} }

// SetAlarm raises an alarm, or clears it if text is empty.
func (s *Set) SetAlarm(kind Kind, text string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.setAlarmLocked(kind, text)
}

// RaiseCellAlarm raises an alarm that lasts until ClearCellAlarm has been called for keys and for those of every other call.
func (s *Set) RaiseCellAlarm(kind Kind, keys record.Range, text string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	// The view that took keys away may already have cleared their alarms.
	localState := s.Membership.GetLocalState()
	retained := localState.Retained.Intersect(record.RangeSet{keys})
	if kind == KindPossibleLoss { // No comparison is due in the complete part of a cell, so none would clear the alarm after a split.
		retained = retained.Subtract(localState.Ledger.ListKeys(voting.StateComplete))
	}
	if len(retained) > 0 {
		s.keys[kind] = s.keys[kind].Add(retained...)
		s.setAlarmLocked(kind, text)
	}
}

// ClearCellAlarm removes keys from the cells of an alarm, which ends with the last one.
func (s *Set) ClearCellAlarm(kind Kind, keys record.RangeSet) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.keys[kind] = s.keys[kind].Subtract(keys); len(s.keys[kind]) == 0 {
		s.setAlarmLocked(kind, "")
	}
}

func (s *Set) setAlarmLocked(kind Kind, text string) {
	if text != "" && s.texts[kind] == "" {
		s.Logger.Error(text)
	} else if text == "" && s.texts[kind] != "" {
		s.Logger.Info("an alarm has cleared", "alarm", s.texts[kind])
	}
	s.texts[kind] = text
}

// ListKeys returns the cells that an alarm is about.
func (s *Set) ListKeys(kind Kind) record.RangeSet {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Clone(s.keys[kind])
}

// ListTexts returns the raised alarms.
func (s *Set) ListTexts() (texts []string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for kind := range kindCount {
		if s.texts[kind] != "" {
			texts = append(texts, s.texts[kind])
		}
	}
	// A revoked state without this alarm tells the operator to wipe the disk, and is published before the hand-over first sets it.
	if _, hasStarted := s.texts[KindHandOver]; !hasStarted && s.Membership.GetLocalState().Self.State == identity.StateRevoked {
		texts = append(texts, HandOverText)
	}
	return texts
}

// maxAlarmRangeCount bounds the ranges that an alarm names.
const maxAlarmRangeCount = 32

// mayBeSlow reports whether the member of evicted was evicted less than a departure timeout ago. An overloaded one returns by itself.
func (s *Set) mayBeSlow(evicted voting.Tenure) bool {
	member := s.Membership.FindMember(evicted.Position)
	return member != nil && member.State != identity.StateRevoked && s.Membership.GetRecordAge(evicted.Position) < s.Network.DepartureTimeout()
}

// DescribeMissingHolders names the evicted members of keys, and for retired ones every alarmed range.
// It does not advise to accept a loss, which cannot be undone, while one of them may be slow.
func (s *Set) DescribeMissingHolders(keys record.Range, evicted []voting.Tenure) string {
	if index := slices.IndexFunc(evicted, s.mayBeSlow); index >= 0 {
		return fmt.Sprintf("possible data loss: evicted members may have the only copies of records with keys from %s to %s; "+
			"a read that finds no copy there is unavailable until they return; member %s was evicted recently and may only be slow, "+
			"so the node's status names a remedy only after %v", keys.First, keys.Last, evicted[index].Position, s.Network.DepartureTimeout())
	}
	if text := s.describeSilentMembers(evicted); text != "" {
		return text
	}
	isRetired := func(tenure voting.Tenure) bool { return s.Membership.ResolveTenure(tenure).IsMarker() }
	named := slices.DeleteFunc(slices.Clone(evicted), isRetired)
	if len(named) == len(evicted) {
		return describePossibleLoss(keys, named)
	}
	s.mutex.Lock()
	alarmed := s.keys[KindPossibleLoss].Add(keys)
	s.mutex.Unlock()
	var arguments []string
	for _, part := range alarmed[:min(len(alarmed), maxAlarmRangeCount)] {
		arguments = append(arguments, fmt.Sprintf("%s-%s", part.First, part.Last))
	}
	command := fmt.Sprintf("%q", "fenwick network accept-loss "+strings.Join(arguments, " "))
	if len(named) > 0 {
		return describePossibleLoss(keys, named) + "; retired members may have copies too, so it must also run " + command
	}
	return "possible data loss: some groups have lost their checkpoints, so retired members may have the only copies of records; " +
		"a read that finds no copy there is unavailable until the authority runs " + command
}

// describeSilentMembers returns the alarm for those of evicted that have had no record since a recovery of the network, or "" without any.
func (s *Set) describeSilentMembers(evicted []voting.Tenure) string {
	view := s.Membership.GetLocalState().View
	index := slices.IndexFunc(evicted, func(tenure voting.Tenure) bool {
		return slices.Contains(view.Unanswered, tenure.Position) && s.Membership.FindMember(tenure.Position) == nil
	})
	switch {
	case index < 0:
		return ""
	case evicted[index].Position == identity.UnlistedPosition:
		return "possible data loss: the ledger of the network's recovery may have lacked members, which may have the only copies of records; " +
			"a read that finds no copy is unavailable until the authority runs \"fenwick network accept-loss --unlisted\""
	}
	return fmt.Sprintf("possible data loss: members that were silent in the network's recovery, such as %s, may have the only copies of records; "+
		"a read that finds no copy is unavailable until they start, or the authority runs \"fenwick network accept-loss --silent FILE\"", evicted[index].Position)
}

// IsJoinBlocked reports whether the node is joining, and is too small, full or unreachable for that.
func (s *Set) IsJoinBlocked(localState *membership.LocalState) bool {
	if localState.Self.GetState() != identity.StateJoining {
		return false
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.IsTooSmall || s.texts[KindTooSmall]+s.texts[KindFull]+s.texts[KindUnreachable] != ""
}

// RunRevokedHoldersAlarm keeps an alarm while pending revocations withhold the node's absent votes.
func (s *Set) RunRevokedHoldersAlarm() {
	var examined *membership.View
	for changed := s.Membership.Subscribe(); ; changed.Wait(sched.Forever) {
		view := s.Membership.GetLocalState().View
		if view == examined {
			continue
		}
		examined = view
		text := ""
		if blocking := view.Revocations.ListBlocking(view.Responsibility); len(blocking) > 0 {
			text = "possible data loss: in a part of this node's range, a read that finds no copy is unavailable and uploads can fail, because " +
				coordinator.DescribeRevokedHolders(blocking)
		}
		s.SetAlarm(KindRevokedHolders, text)
	}
}

func describePossibleLoss(keys record.Range, evicted []voting.Tenure) string {
	var positions []string
	for _, tenure := range evicted {
		if position := tenure.Position.String(); !slices.Contains(positions, position) { // evicted may have several incarnations of a member.
			positions = append(positions, position)
		}
	}
	return fmt.Sprintf("possible data loss: %d evicted or revoked members may have the only copies of records with keys from %s to %s; "+
		"a read that finds no copy there is unavailable until these members return or hand their records over, "+
		"or the authority runs \"fenwick revoke --accept-loss %s\"", len(positions), keys.First, keys.Last, strings.Join(positions, " "))
}

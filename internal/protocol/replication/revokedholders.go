package replication

import (
	"fmt"
	"strings"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership"
	"github.com/fenwick-commons/fenwick/internal/rules/revocation"
)

// maxNamedHolderCount bounds the positions in one alarm.
const maxNamedHolderCount = 64

// describeRevokedHolders names holders, and the command that ends their effect.
func describeRevokedHolders(holders revocation.Holders) string {
	var positions []string
	for _, holder := range holders[:min(len(holders), maxNamedHolderCount)] {
		positions = append(positions, holder.Position().String())
	}
	return fmt.Sprintf("%d revoked members have not handed their records over; if they never will, the authority must run "+
		"\"fenwick revoke --accept-loss %s\"", len(holders), strings.Join(positions, " "))
}

func newRevokedHoldersError(holders revocation.Holders) error {
	failure := &api.QuorumError{Err: fmt.Errorf("%w: %s", api.ErrUnavailable, describeRevokedHolders(holders))}
	for _, holder := range holders {
		failure.Members = append(failure.Members, api.BlockingMember{Position: holder.Position(), Reason: "is revoked and has not handed over"})
	}
	return failure
}

// runRevokedHoldersAlarm keeps an alarm while pending revocations withhold the node's absent votes.
func (s *Service) runRevokedHoldersAlarm() {
	var examined *membership.View
	for changed := s.Membership.Subscribe(); ; changed.Wait(sched.Forever) {
		view := s.Membership.GetStanding().View
		if view == examined {
			continue
		}
		examined = view
		text := ""
		if blocking := view.Revocations.ListBlocking(view.Responsibility); len(blocking) > 0 {
			text = "possible data loss: in a part of this node's range, a read that finds no copy is unavailable and uploads can fail, because " +
				describeRevokedHolders(blocking)
		}
		s.setAlarm(alarmRevokedHolders, text)
	}
}

package coordinator

import (
	"fmt"
	"strings"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/rules/revocation"
)

// maxNamedHolderCount bounds the positions in one alarm.
const maxNamedHolderCount = 64

// DescribeRevokedHolders names holders, and the command that ends their effect.
func DescribeRevokedHolders(holders revocation.Holders) string {
	var positions []string
	for _, holder := range holders[:min(len(holders), maxNamedHolderCount)] {
		positions = append(positions, holder.Position().String())
	}
	return fmt.Sprintf("%d revoked members have not handed their records over; if they never will, the authority must run "+
		"\"fenwick revoke --accept-loss %s\"", len(holders), strings.Join(positions, " "))
}

func newRevokedHoldersError(holders revocation.Holders) error {
	failure := &api.QuorumError{Err: fmt.Errorf("%w: %s", api.ErrUnavailable, DescribeRevokedHolders(holders))}
	for _, holder := range holders {
		failure.Members = append(failure.Members, api.BlockingMember{Position: holder.Position(), Reason: "is revoked and has not handed over"})
	}
	return failure
}

package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
)

// leaveBesideFlapper returns an error unless a holder of the saved record finishes a leave in 30 scaled minutes,
// while a dishonest member of its group alternates between active and leaving after each period.
func (f *guardFixture) leaveBesideFlapper(period time.Duration) error {
	flapper, leaver := f.admitMember(placement.Position(f.saved.Key)), f.nearest[0]
	flapper.isRetired = true
	endpoint := f.network.Attach(f.scheduler.NewProcess(flapper.String()), flapper.certificate.PublicKey, flapper.address)
	announcement := identity.Member{Certificate: flapper.certificate, Addresses: []string{flapper.address}, Incarnation: 1}
	for deadline := f.scheduler.Now() + f.networkFile.Scale(30*time.Minute); f.scheduler.Now() < deadline; f.sleep(period) {
		announcement.Sequence++
		announcement.State = []identity.State{identity.StateLeaving, identity.StateActive}[announcement.Sequence%2]
		request := wire.Encode(wire.MethodGossip, &wire.Gossip{Members: []identity.Member{announcement.Sign(f.authority.Public(), flapper.key)}})
		for _, m := range f.selectMembers((*member).isServing) {
			endpoint.Call(m.getPeer(), transport.ClassControl, request, time.Second, func(transport.Message, error) {})
		}
		if announcement.Sequence == 2 {
			f.askToLeave([]*member{leaver})
		} else if leaver.isRetired {
			return nil
		}
	}
	return fmt.Errorf("%v has not left, and has %d records", leaver, leaver.run.node.GetStatus().RecordCount)
}

// See journal/bugs/flapping-member-stops-pruning.md.
func TestFlappingMemberDoesNotStopPruning(t *testing.T) {
	t.Parallel()
	for _, period := range []time.Duration{7 * time.Millisecond, 30 * time.Millisecond} {
		runGuardTest(t, period.String(), guardMemberCount, func(f *guardFixture) {
			err := f.leaveBesideFlapper(period)
			f.require(err == nil, "%v", err)
		})
	}
}

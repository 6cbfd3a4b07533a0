package monitor

import (
	"flag"
	"fmt"
	"iter"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/peer/rpc"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership/membertable"
	"github.com/fenwick-commons/fenwick/internal/testing/simnet"
	"github.com/fenwick-commons/fenwick/internal/testing/simsched"
)

var surveyedCount = flag.Int("survey.members", 1500, "number of members in TestSurveyCoversNetwork")

func TestSurveyCoversNetwork(t *testing.T) {
	for _, testCase := range []struct{ downShare, refusingShare, pausingShare float64 }{{0, 0, 0}, {0.45, 0, 0}, {0.05, 0.05, 0}, {0.05, 0, 0.1}} {
		scheduler, random := simsched.New(1), rand.New(rand.NewPCG(1, 1))
		links := simnet.New(scheduler)
		links.Conditions.Delay = 40 * time.Millisecond
		var members []*identity.Member
		var root *Service
		downCount, requestCounts := 0, map[identity.PublicKey]int{}
		for index, position := range placement.SpreadPositions(*surveyedCount) {
			key := identity.PublicKey(position)
			if members = append(members, &identity.Member{Certificate: identity.Certificate{PublicKey: key, Position: position}, State: identity.StateActive}); random.Float64() < testCase.downShare {
				downCount++
				continue
			}
			process, isRefusing := scheduler.NewProcess(fmt.Sprint(index)), random.Float64() < testCase.refusingShare
			service := &Service{Config: Config{
				Runtime: process, Client: rpc.NewClient(process, links.Attach(process, key, ""), key), WalkMembers: func(start placement.Position) iter.Seq[*identity.Member] {
					return membertable.NewSnapshot(1, members).WalkMembers(start)
				},
			}}
			service.Client.Serve(func(sender identity.PublicKey, _ transport.Class, request transport.Message) transport.Message {
				switch requestCounts[sender]++; {
				case wire.Method(request.Kind) == wire.MethodPing:
					return wire.StatusOK.NewReply()
				case wire.Method(request.Kind) == wire.MethodGetReport: // It has the size of a report with 40 spans.
					return wire.Encode(wire.StatusOK, &wire.Report{Position: position, Health: api.HealthOK, Version: "v1", Held: make([]byte, 320), UsedBytes: 1 << 40})
				case isRefusing:
					return wire.StatusRefused.NewReply()
				case testCase.pausingShare > 0 && service != root && random.Float64() < testCase.pausingShare: // The relay has accepted a branch.
					downCount++
					process.Pause()
					sched.Sleep(process, time.Millisecond)
				}
				return wire.Handle(request, service.HandleSurvey)
			})
			root = service
		}
		root.TakeSnapshot = func() Snapshot { return Snapshot{View: &membership.View{Ring: placement.NewRings(1, nil)}} }
		root.Network, root.IsOverAllowance = &identity.Network{}, func(placement.Position) bool { return false }
		var status api.NetworkStatus
		var elapsed time.Duration
		root.Runtime.Go(func() { status, elapsed = root.SurveyNetwork(), scheduler.Now() })
		scheduler.RunFor(surveyTimeout)
		scheduler.Close()
		_, receivedBytes := root.Client.GetTraffic()
		maxRequestCount := slices.Max(slices.Collect(maps.Values(requestCounts)))
		t.Logf("%+v: %v, %d bytes to the first node, at most %d answered requests from one node", testCase, elapsed, receivedBytes, maxRequestCount)
		if status.VersionCounts["v1"] != len(members)-downCount || status.UnreachableCount != downCount || testCase.pausingShare == 0 && maxRequestCount > 10*branchCount {
			t.Errorf("%+v: %v reported, %d are unreachable and %d unsurveyed, expected %d unreachable and the rest reported, with at most %d requests from one node",
				testCase, status.VersionCounts, status.UnreachableCount, status.UnsurveyedCount, downCount, 10*branchCount)
		}
	}
}

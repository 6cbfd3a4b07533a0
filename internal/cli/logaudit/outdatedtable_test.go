package logaudit

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/fenwick-commons/fenwick/client"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/quorum"
)

func TestFetchAllThroughAGatewayWithAnOutdatedTable(t *testing.T) {
	founder := client.Member{Position: placement.Position{1}, State: client.StateActive}
	newcomer := client.Member{Position: placement.Position{2}, State: client.StateActive, Incarnation: 2}
	leaver := client.Member{Position: newcomer.Position, State: client.StateDeparted, Incarnation: 1}
	unknown := []client.MemberID{{Position: newcomer.Position, Incarnation: newcomer.Incarnation}}
	var changingTables [][]client.Member
	for index := range byte(maxListingRoundCount + 1) {
		changingTables = append(changingTables, []client.Member{{Position: placement.Position{3, index}, State: client.StateActive}})
	}
	for _, testCase := range []struct {
		name string
		// tables has the successive replies to /v1/members. The last one repeats.
		tables        [][]client.Member
		unknown       []client.MemberID
		expectedCount int
		expectedError string
	}{
		{"a listing adds a newcomer", [][]client.Member{{founder}, {founder, newcomer}}, nil, 2, ""},
		{"a listing adds a returner", [][]client.Member{{founder, leaver}, {founder, newcomer}}, nil, 2, ""},
		{"the record follows the listing", [][]client.Member{{founder}, {founder, newcomer}}, unknown, 2, ""},
		{"a newcomer stays unknown", [][]client.Member{{founder}}, unknown, 1, "does not list it"},
		{"a return stays unknown", [][]client.Member{{founder, leaver}}, unknown, 1, "does not list it"},
		{"a newcomer leaves during the listings", [][]client.Member{{founder}, {founder, leaver}}, nil, 1, "may have left"},
		{"every round has a newcomer", changingTables, nil, maxListingRoundCount, "further nodes"},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			var requestCount atomic.Int64
			server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				var reply any = client.PruneLogListing{UnknownMembers: testCase.unknown}
				if r.URL.Path == "/v1/members" {
					reply = map[string]any{"members": testCase.tables[min(int(requestCount.Add(1)), len(testCase.tables))-1]}
				}
				must(w.Write(must(json.Marshal(reply))))
			}))
			defer server.Close()
			var reported error
			census, err := must(OpenMirror(t.TempDir())).FetchAll(t.Context(), must(client.New(server.URL)), func(failure error) { reported = errors.Join(reported, failure) })
			if err != nil || census.MemberCount != testCase.expectedCount || (reported == nil) != (testCase.expectedError == "") || !strings.Contains(fmt.Sprint(reported), testCase.expectedError) {
				t.Errorf("FetchAll returned %+v and %v, and reported %v; expected %d members and the report %q", census, err, reported, testCase.expectedCount, testCase.expectedError)
			}
		})
	}
}

func TestFetchAllAsksAnEvictedNodeThatTheGatewayLacks(t *testing.T) {
	unknown := []client.MemberID{{Position: placement.Position{2}, IsEvicted: true}}
	var table []client.Member
	for index := range byte(quorum.Intersecting + 1) {
		table = append(table, client.Member{Position: placement.Position{1, index}, State: client.StateActive})
		reply := must(json.Marshal(map[string]any{"members": table, "unknown_members": unknown}))
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { must(w.Write(reply)) }))
		t.Cleanup(server.Close)
		failureCount, expectedCount := 0, len(table)/quorum.Intersecting
		census, err := must(OpenMirror(t.TempDir())).FetchAll(t.Context(), must(client.New(server.URL)), func(error) { failureCount++ })
		if err != nil || failureCount > 0 || census.MemberCount != len(table)+expectedCount || len(census.Unconfirmed) != 1-expectedCount {
			t.Errorf("with %d listings, FetchAll returned %+v and %v after %d failures, expected no failure, %d further members and %d notices", len(table), census, err, failureCount, expectedCount, 1-expectedCount)
		}
	}
}

// No incarnation has quorum.Intersecting listings, so the node is not asked.
func TestEvictionsWithDifferentIncarnationsAreReported(t *testing.T) {
	var members []*listedMember
	for index := range byte(quorum.Intersecting + 1) {
		unknown := []client.MemberID{{Position: placement.Position{2}, Incarnation: uint64(index), IsEvicted: true}}
		members = append(members, &listedMember{Member: client.Member{Position: placement.Position{1, index}}, listing: client.PruneLogListing{UnknownMembers: unknown}})
		failureCount, expectedCount := 0, len(members)/quorum.Intersecting
		if unconfirmed := checkUnknownMembers(members, func(error) { failureCount++ }); failureCount != expectedCount || len(unconfirmed) != 1-expectedCount {
			t.Errorf("%d listings gave %d failures and %d notices, expected %d and %d", len(members), failureCount, len(unconfirmed), expectedCount, 1-expectedCount)
		}
	}
}

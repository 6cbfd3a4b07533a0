package gateway

import (
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/core/schema"
	"github.com/fenwick-commons/fenwick/internal/server/tokens"
	"github.com/fenwick-commons/fenwick/internal/testing/fakenode"
)

func TestMemberPagesCoverTheTableOnce(t *testing.T) {
	node := fakenode.New()
	node.Members = newMembers(10)
	g := New(Config{Node: node})
	fetchPage := func(query string) (page schema.MemberList) {
		must(0, json.Unmarshal(expectStatus(t, g, newRequest("GET", "/v1/members"+query, nil), 200).Body.Bytes(), &page))
		return page
	}
	if page := fetchPage(""); len(page.Members) != 10 || page.Next != nil {
		t.Errorf("the whole table has %d members and next = %v, expected 10 and nil", len(page.Members), page.Next)
	}
	for limit, expected := range map[int]string{4: "0123,4567,89,", 5: "01234,56789,", 11: "0123456789,"} {
		actual := ""
		for start := new(placement.Position); start != nil; actual += "," {
			page := fetchPage(fmt.Sprintf("?start=%s&limit=%d", start, limit))
			for _, member := range page.Members {
				actual += fmt.Sprint(member.Position[0])
			}
			start = page.Next
		}
		if actual != expected {
			t.Errorf("the pages of %d members are %s, expected %s", limit, actual, expected)
		}
	}
	for _, query := range []string{"limit=0", "limit=", "limit=many", "start=12"} {
		expectStatus(t, g, newRequest("GET", "/v1/members?"+query, nil), 400)
	}
}

// quotingNetwork quotes an address in an error.
type quotingNetwork struct {
	unhealthyNetwork
	err error
}

func (n quotingNetwork) ListPruneLog(api.PruneLogAddress) (api.PruneLogListing, error) {
	return api.PruneLogListing{}, n.err
}

func TestOnlyTheOperatorGetsAddresses(t *testing.T) {
	hosts := []string{"192.0.2.7", "2001:db8::7", "volunteer.example"}
	addresses := []string{"/ip4/" + hosts[0] + "/tcp/7400", "/ip6/" + hosts[1] + "/tcp/7400", "/dns4/" + hosts[2] + "/tcp/7400"}
	text, node := fmt.Sprint("no peer has confirmed ", addresses), fakenode.New()
	node.Members = newMembers(100)
	for index := range node.Members {
		node.Members[index].Addresses = addresses
	}
	node.Status = api.Status{
		RingPositions: node.Members[0].RingPositions, NotVotingReason: text, Alarms: []string{text},
		BlockedCells: []api.BlockedCell{{Members: []api.BlockingMember{{Position: placement.Position{50}}}}},
	}
	node.BeforeRead = func(record.Key) error { return errors.New(text) }
	directory := tokens.GetDirectory(t.TempDir())
	depositorToken := must(directory.CreateToken("depositor", 1000, 0, time.Now()))
	g := New(Config{
		Node: node, Network: quotingNetwork{err: errors.New(text)}, AdminToken: "admin", Tokens: tokens.NewRegistry(directory), Logger: slog.New(slog.DiscardHandler),
	})
	key := node.Store(nil, 7).String()
	for _, target := range []string{"/v1/members", "/v1/members?limit=1", "/v1/dashboard", "/v1/status", "/readyz", "/v1/records/" + key, "/v1/members/" + key + "/prune-log"} {
		for token, isOperator := range map[string]bool{"": false, "wrong": false, depositorToken: false, "admin": true} {
			for _, accepted := range []string{"*/*", "text/html"} {
				response := httptest.NewRecorder()
				g.ServeHTTP(response, newRequest(http.MethodGet, target, nil, "Authorization", "Bearer "+token, "Accept", accepted))
				for _, host := range hosts {
					if hasHost, isMarked := strings.Contains(response.Body.String(), host), response.Header().Get(schema.WithheldHeader) != ""; hasHost != isOperator || isMarked == isOperator {
						t.Errorf("GET %s as %s with token %q: has %s = %v, marked as withheld = %v", target, accepted, token, host, hasHost, isMarked)
					}
				}
			}
		}
	}
}

package gateway

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/getkin/kin-openapi/openapi3"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/testing/fakenode"
)

func TestOpenAPIMatchesGateway(t *testing.T) {
	node := fakenode.New()
	node.Members, node.Status.BlockedCells = newMembers(3), []api.BlockedCell{{Members: []api.BlockingMember{{}}}}
	key := node.Store(nil, 7).String()
	g := New(Config{Node: node, AdminToken: "admin"})
	description := must(openapi3.NewLoader().LoadFromData(expectStatus(t, g, newRequest("GET", "/openapi.yaml", nil), 200).Body.Bytes()))
	if err := description.Validate(t.Context()); err != nil {
		t.Fatal(err)
	}
	for path, item := range description.Paths.Map() {
		for method := range item.Operations() {
			if g.listRoutes()[method+" "+strings.Replace(path, "{path}", "{path...}", 1)] == nil {
				t.Errorf("%s %s is described but not served", method, path)
			}
		}
	}
	for pattern := range g.listRoutes() {
		method, path, _ := strings.Cut(pattern, " ")
		if item := description.Paths.Value(path); strings.HasPrefix(path, "/v1/") && (item == nil || item.GetOperation(method) == nil) {
			t.Errorf("%s is served but not described", pattern)
		}
	}

	for _, testCase := range []struct {
		method, path, body string
		expectedStatus     int
	}{
		{"POST", "/v1/records", "data", 201},
		{"POST", "/v1/check", `{"keys":["` + key + `","` + strings.Repeat("0", 64) + `"]}`, 200},
		{"POST", "/v1/receipts", `{"keys":["` + key + `","` + strings.Repeat("0", 64) + `"]}`, 200},
		{"GET", "/v1/status", "", 200},
		{"GET", "/v1/members", "", 200},
		{"GET", "/v1/local/directory", "", 200},
		{"GET", "/v1/prune-log", "", 200},
		{"GET", "/v1/dashboard", "", 200},
		{"POST", "/v1/leave", "", 202},
		{"POST", "/v1/leave", "", 409},
		{"GET", "/readyz", "", 503},
	} {
		responses := description.Paths.Value(testCase.path).GetOperation(testCase.method).Responses
		described := responses.Status(testCase.expectedStatus)
		if testCase.expectedStatus >= 400 {
			described = responses.Default()
		}
		var document any
		must(0, json.Unmarshal(expectStatus(t, g, newRequest(testCase.method, testCase.path, []byte(testCase.body), "Authorization", "Bearer admin"), testCase.expectedStatus).Body.Bytes(), &document))
		if err := described.Value.Content.Get("application/json").Schema.Value.VisitJSON(document); err != nil {
			t.Errorf("%s %s: %v", testCase.method, testCase.path, err)
		}
	}
}

package gateway

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/core/schema"
	"github.com/fenwick-commons/fenwick/internal/server/denylist"
	"github.com/fenwick-commons/fenwick/internal/server/tokens"
	"github.com/fenwick-commons/fenwick/internal/testing/fakenode"
)

// publicFixture is a gateway with the token "clerk", which has a quota of 1,000 bytes.
type publicFixture struct {
	*Gateway
	node                   *fakenode.Node
	directory              tokens.Directory
	authorization, logPath string
}

func newPublicFixture(t *testing.T, node *fakenode.Node, rules string) *publicFixture {
	path := t.TempDir()
	must(0, os.WriteFile(filepath.Join(path, "list.deny"), []byte(rules), 0o600))
	f := &publicFixture{node: node, directory: tokens.GetDirectory(path), logPath: filepath.Join(path, "access.log")}
	f.Gateway = New(Config{
		Node: node, AdminToken: "admin", Tokens: tokens.NewRegistry(f.directory), AccessLogPath: f.logPath,
		Denylist: must(denylist.OpenFile(filepath.Join(path, "list.deny"))),
	})
	f.authorization = "Bearer " + must(f.directory.CreateToken("clerk", 1000, 0, time.Now()))
	return f
}

func (f *publicFixture) expectPost(t *testing.T, path string, body []byte, expectedStatus int) []byte {
	t.Helper()
	request := newRequest("POST", path, body, "Authorization", f.authorization, "X-Forwarded-For", "198.51.100.1, 192.0.2.7")
	return expectStatus(t, f.Gateway, request, expectedStatus).Body.Bytes()
}

func encodeKeys(keys ...record.Key) []byte {
	return must(json.Marshal(schema.CheckRequest{Keys: keys}))
}

func TestHTTP10IsNoLoopbackClient(t *testing.T) {
	request := newRequest("POST", "/v1/records", nil)
	request.Proto, request.ProtoMinor = "HTTP/1.0", 0
	expectStatus(t, New(Config{Node: fakenode.New()}), request, 403)
}

func TestNamedToken(t *testing.T) {
	f := newPublicFixture(t, fakenode.New(), "")
	expectStatus(t, f.Gateway, newRequest("POST", "/v1/records", nil), 401)
	expectStatus(t, f.Gateway, newRequest("POST", "/v1/receipts", encodeKeys(record.Key{})), 401)
	expectStatus(t, f.Gateway, newRequest("POST", "/v1/records", nil, "Authorization", f.authorization, "Sec-Fetch-Site", "cross-site"), 403)
	read := newRequest("GET", "/deposit", nil)
	read.Host = "archive.example.org"
	expectStatus(t, f.Gateway, read, 200)
	f.expectPost(t, "/v1/records", nil, 201)
	for pattern := range f.listRoutes() {
		method, path, _ := strings.Cut(pattern, " ")
		isDeposit := slices.ContainsFunc([]string{"/v1/records", "/v1/batch", "/v1/confirm", "/v1/check", "/v1/receipts"}, func(prefix string) bool {
			return strings.HasPrefix(path, prefix)
		})
		if method == "GET" || isDeposit {
			continue
		}
		expectedStatus := 403
		if path == "/v1/leave" || path == "/v1/invitations" {
			expectedStatus = 401
		}
		expectStatus(t, f.Gateway, newRequest(method, path, nil, "Authorization", f.authorization), expectedStatus)
	}

	must(0, f.directory.RevokeToken("clerk", time.Now()))
	f.expectPost(t, "/v1/records", nil, 401)
	f.expectPost(t, "/v1/check", encodeKeys(record.Key{}), 401)
	expectStatus(t, f.Gateway, newRequest("POST", "/v1/records", nil), 401)
	must(0, os.WriteFile(filepath.Join(string(f.directory), "tokens.json"), []byte("damaged"), 0o600))
	f.expectPost(t, "/v1/records", nil, 500)
	expectStatus(t, f.Gateway, newRequest("POST", "/v1/records", nil), 401)
	must(0, os.RemoveAll(string(f.directory)))
	f.expectPost(t, "/v1/records", nil, 401)
	expectStatus(t, f.Gateway, newRequest("POST", "/v1/records", nil), 401)
	expectStatus(t, f.Gateway, newRequest("POST", "/v1/records", nil, "Authorization", "Bearer admin"), 201)
}

func TestQuotaAndAccessLog(t *testing.T) {
	denied, data := []byte("denied"), generateBytes(600)
	f := newPublicFixture(t, fakenode.New(), record.ComputeKey(denied).String())
	f.node.BeforeWrite = func(record.Key) error { return api.ErrBusy }
	f.expectPost(t, "/v1/records", data, 429)
	f.node.BeforeWrite = nil
	f.expectPost(t, "/v1/records", denied, 451)
	f.expectPost(t, "/v1/records", data, 201)
	refusal := expectStatus(t, f.Gateway, newRequest("POST", "/v1/records", data[:401], "Authorization", f.authorization), 429)
	expectHeader(t, refusal.Header(), "Retry-After", "86400")
	if !strings.Contains(refusal.Body.String(), string(schema.CodeQuotaExceeded)) {
		t.Errorf("the refusal is %q, expected the code %s", refusal.Body, schema.CodeQuotaExceeded)
	}

	var actual []string
	for line := range bytes.Lines(must(os.ReadFile(f.logPath))) {
		var entry accessEntry
		must(0, json.Unmarshal(line, &entry))
		actual = append(actual, fmt.Sprintf("%s %s %s %d %s", entry.Event, entry.Token, entry.Address, entry.Size, entry.Code))
	}
	expected := []string{
		"upload clerk 192.0.2.7 600 ", "failed clerk 192.0.2.7 600 busy", "refused clerk 192.0.2.7 6 withheld", "upload clerk 192.0.2.7 600 ",
	}
	if !slices.Equal(actual, expected) {
		t.Errorf("the access log has %q, expected %q", actual, expected)
	}

	must(0, os.Remove(f.logPath))
	must(0, os.Mkdir(f.logPath, 0o700))
	f.expectPost(t, "/v1/records", data[:400], 500)
	must(0, os.Remove(f.logPath))
	f.expectPost(t, "/v1/records", data[:400], 201)
	if count := f.node.GetWriteCount(); count != 2 {
		t.Errorf("the node got %d writes, expected 2", count)
	}
}

func TestDenylistAppliesToEveryRoute(t *testing.T) {
	node, denied := fakenode.New(), []byte("denied")
	root := importFiles(t, node, map[string][]byte{"by-key": denied, "by path/a": []byte("a"), "allowed": []byte("allowed")})
	key, allowedKey := record.ComputeKey(denied), record.ComputeKey([]byte("allowed"))
	f := newPublicFixture(t, node, key.String()+"\n"+root+"/by%20path*")
	for _, path := range []string{
		recordPathPrefix + strings.ToUpper(key.String()), root + "/by-key", root + "/by-key?format=raw", root + "/by%20path/", root + "/by%20path%2F%2Fa",
	} {
		for _, method := range []string{"GET", "HEAD"} {
			expectHeader(t, expectStatus(t, f.Gateway, newRequest(method, path, nil, "If-None-Match", "*"), 451).Header(), "Cache-Control", "no-store")
		}
	}
	expectStatus(t, f.Gateway, newRequest("GET", root+"/allowed", nil), 200)
	expectStatus(t, f.Gateway, newRequest("PUT", recordPathPrefix+key.String(), denied, "Authorization", "Bearer admin"), 451)

	var checked schema.CheckResponse
	must(0, json.Unmarshal(f.expectPost(t, "/v1/check", encodeKeys(key, allowedKey), 200), &checked))
	if results := checked.Results; !results[0].Withheld || results[0].Saved || !results[1].Saved || results[1].Key != allowedKey {
		t.Errorf("the check has %+v, expected a withheld and a saved record", results)
	}
	if body := string(f.expectPost(t, "/v1/receipts", encodeKeys(key, allowedKey), 200)); strings.Count(body, `"signatures"`) != 1 || !strings.Contains(body, "denylist") {
		t.Errorf("the receipt is %q, expected signatures for one record", body)
	}
	if reads := f.Gateway.node.ReadRecords([]record.Key{key, allowedKey}); classifyError(reads[0].Err) != schema.CodeWithheld || reads[1].Err != nil {
		t.Errorf("ReadRecords() = %+v, expected only the second record", reads)
	}
	if confirmed := f.Gateway.node.ConfirmRecords([]record.Key{key, allowedKey}); confirmed[0] || !confirmed[1] {
		t.Errorf("ConfirmRecords() = %v, expected only the second record", confirmed)
	}
	if _, err := node.ReadRecord(key, api.AdmitAll); err != nil {
		t.Errorf("the node has lost the record: %v", err)
	}
}

func TestUploadWithReceipt(t *testing.T) {
	g := New(Config{Node: fakenode.New()})
	for query, isExpected := range map[string]bool{"": false, "?receipt=false": false, "?receipt=true": true} {
		var response schema.WriteResponse
		must(0, json.Unmarshal(expectStatus(t, g, newRequest("POST", "/v1/records"+query, []byte("a")), 201).Body.Bytes(), &response))
		if actual := response.Receipt != nil && response.Receipt.Records[0].Key == response.Key; actual != isExpected {
			t.Errorf("the response to %q is %+v, expected a receipt: %t", query, response, isExpected)
		}
	}
	expectStatus(t, g, newRequest("POST", "/v1/records?receipt=maybe", nil), 400)
	expectStatus(t, g, newRequest("POST", "/v1/receipts", encodeKeys(make([]record.Key, 257)...)), 400)
}

func TestCheckWithoutTokenIsLimited(t *testing.T) {
	f := newPublicFixture(t, fakenode.New(), "")
	body := encodeKeys(make([]record.Key, schema.MaxAnonymousCheckCount)...)
	expectStatus(t, f.Gateway, newRequest("POST", "/v1/check", body), 200)
	expectStatus(t, f.Gateway, newRequest("POST", "/v1/check", body, "Sec-Fetch-Site", "cross-site"), 403)
	expectStatus(t, f.Gateway, newRequest("POST", "/v1/check", encodeKeys(make([]record.Key, schema.MaxAnonymousCheckCount+1)...)), 401)
	// A rate of zero makes the result independent of the time that the test takes.
	client, _ := f.limiters.anonymousChecks.clients.Get(identifyByAddress(netip.MustParseAddr("127.0.0.1")))
	client.SetLimit(0)
	client.SetBurst(schema.MaxAnonymousCheckCount - 1)
	for range 1000 { // A refusal takes nothing from the client's bucket or from that of all clients.
		expectStatus(t, f.Gateway, newRequest("POST", "/v1/check", body), 429)
	}
	expectStatus(t, f.Gateway, newRequest("POST", "/v1/check", encodeKeys(make([]record.Key, schema.MaxAnonymousCheckCount-1)...)), 200)
	expectStatus(t, f.Gateway, newRequest("POST", "/v1/check", encodeKeys(record.Key{})), 429)
	expectStatus(t, f.Gateway, newRequest("POST", "/v1/check", body, "X-Forwarded-For", "192.0.2.1"), 200)
	expectStatus(t, f.Gateway, newRequest("POST", "/v1/check", body, "Authorization", f.authorization), 200)
}

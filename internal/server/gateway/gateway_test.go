package gateway

import (
	"bufio"
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil/promlint"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/core/schema"
	"github.com/fenwick-commons/fenwick/internal/testing/fakenode"
)

func must[Value any](value Value, err error) Value {
	if err != nil {
		panic(err)
	}
	return value
}

func generateBytes(size int) []byte {
	data := make([]byte, size)
	must(rand.NewChaCha8([32]byte{}).Read(data))
	return data
}

// startGateway serves g on a loopback port and returns its host:port.
func startGateway(t testing.TB, g *Gateway) string {
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	served := make(chan error)
	go func() { served <- g.Serve(listener) }()
	t.Cleanup(func() {
		g.Close()
		if err := <-served; err != nil {
			t.Errorf("Serve() = %v after Close, expected nil", err)
		}
	})
	return listener.Addr().String()
}

// newRequest returns a request from a loopback client. headers alternates names and values.
func newRequest(method, target string, body []byte, headers ...string) *http.Request {
	request := httptest.NewRequest(method, "http://127.0.0.1:8080"+target, bytes.NewReader(body))
	request.RemoteAddr = "127.0.0.1:50000"
	for pair := range slices.Chunk(headers, 2) {
		request.Header.Set(pair[0], pair[1])
	}
	return request
}

func expectStatus(t *testing.T, g *Gateway, request *http.Request, expected int) *httptest.ResponseRecorder {
	t.Helper()
	response := httptest.NewRecorder()
	g.ServeHTTP(response, request)
	if response.Code != expected {
		t.Fatalf("%s %s: status %d with body %.200q, expected %d", request.Method, request.URL, response.Code, response.Body, expected)
	}
	return response
}

func expectHeader(t *testing.T, header http.Header, name, expected string) {
	t.Helper()
	if actual := header.Get(name); actual != expected {
		t.Errorf("%s = %q, expected %q", name, actual, expected)
	}
}

// exchangeRaw sends all of request before it reads the response, as simple clients do.
func exchangeRaw(t *testing.T, address, request string, closesWrite bool) *http.Response {
	t.Helper()
	connection := must(net.Dial("tcp", address)).(*net.TCPConn)
	t.Cleanup(func() { connection.Close() })
	must(io.WriteString(connection, request))
	if closesWrite {
		must(0, connection.CloseWrite())
	}
	return must(http.ReadResponse(bufio.NewReader(connection), nil))
}

func TestWriteAndRead(t *testing.T) {
	url := "http://" + startGateway(t, New(Config{Node: fakenode.New(), TrustsLocalUsers: true})) + "/v1/records"
	for _, size := range []int{0, 1, 4096, 70000, record.MaxSize} {
		for _, isChunked := range []bool{false, true} {
			data := generateBytes(size)
			var body io.Reader = bytes.NewReader(data)
			if isChunked {
				body = io.MultiReader(body)
			}
			response := must(http.Post(url, "application/x-www-form-urlencoded", body))
			var result api.WriteResult
			must(0, json.Unmarshal(must(io.ReadAll(response.Body)), &result))
			if response.StatusCode != http.StatusCreated || result.Key != sha256.Sum256(data) || result.Size != size {
				t.Fatalf("POST of %d bytes (chunked: %v): status %d, result %+v", size, isChunked, response.StatusCode, result)
			}
			response = must(http.Get(url + "/" + strings.ToUpper(result.Key.String())))
			if actual := must(io.ReadAll(response.Body)); !bytes.Equal(actual, data) {
				t.Fatalf("GET returned %d bytes that differ from the %d written", len(actual), size)
			}
			if response = must(http.Head(url + "/" + result.Key.String())); response.ContentLength != int64(size) {
				t.Errorf("HEAD: Content-Length = %d, expected %d", response.ContentLength, size)
			}
		}
	}
}

func TestReadHeaders(t *testing.T) {
	node := fakenode.New()
	key := node.Store([]byte("<script>alert(1)</script>"), 7)
	g, path, etag := New(Config{Node: node}), "/v1/records/"+key.String(), `"`+key.String()+`"`
	for _, testCase := range []struct {
		headers        []string
		expectedStatus int
		expectedBody   string
	}{
		{nil, 200, "<script>alert(1)</script>"},
		{[]string{"Range", "bytes=8-12"}, 206, "alert"},
		{[]string{"Range", "bytes=-3", "If-Range", etag}, 206, "pt>"},
		{[]string{"If-None-Match", `"other"`}, 200, "<script>alert(1)</script>"},
	} {
		response := expectStatus(t, g, newRequest("GET", path, nil, testCase.headers...), testCase.expectedStatus)
		if actual := response.Body.String(); actual != testCase.expectedBody {
			t.Errorf("body with %q = %q, expected %q", testCase.headers, actual, testCase.expectedBody)
		}
		for name, expected := range map[string]string{
			"ETag": etag, "Repr-Digest": "sha-256=:" + base64.StdEncoding.EncodeToString(key[:]) + ":",
			"Cache-Control": "public, max-age=31536000, immutable", "Accept-Ranges": "bytes",
			"Content-Type": "application/octet-stream", "X-Content-Type-Options": "nosniff", "Content-Security-Policy": "sandbox allow-downloads",
		} {
			expectHeader(t, response.Header(), name, expected)
		}
	}
	expectStatus(t, g, newRequest("GET", path, nil, "If-None-Match", etag), 304)
	expectStatus(t, g, newRequest("GET", path, nil, "Range", "bytes=25-"), 416)
	expectHeader(t, expectStatus(t, g, newRequest("GET", path, nil, "Range", "bytes=-0"), 416).Header(), "Content-Range", "bytes */25")
	emptyPath := "/v1/records/" + node.Store(nil, 7).String()
	expectHeader(t, expectStatus(t, g, newRequest("GET", emptyPath, nil, "Range", "bytes=-5"), 200).Header(), "Content-Range", "")
}

func TestErrorResponses(t *testing.T) {
	path := "/v1/records/" + record.Key{}.String()
	tooManyKeys := must(json.Marshal(schema.CheckRequest{Keys: make([]record.Key, api.MaxCheckCount+1)}))
	for _, testCase := range []struct {
		name           string
		request        *http.Request
		nodeErr        error
		expectedStatus int
		expectedCode   schema.Code
	}{
		{"absent record", newRequest("GET", path, nil), nil, 404, schema.CodeNotFound},
		{"short key", newRequest("GET", "/v1/records/abc", nil), nil, 400, schema.CodeBadRequest},
		{"empty key", newRequest("GET", "/v1/records/", nil), nil, 400, schema.CodeBadRequest},
		{"non-hexadecimal key", newRequest("PUT", "/v1/records/"+strings.Repeat("g", 64), nil), nil, 400, schema.CodeBadRequest},
		{"wrong hash", newRequest("PUT", path, []byte("x")), nil, 400, schema.CodeHashMismatch},
		{"undecided read", newRequest("GET", path, nil), api.ErrUnavailable, 503, schema.CodeUnavailable},
		{"write without a quorum", newRequest("POST", "/v1/records", nil), api.ErrUnavailable, 503, schema.CodeUnavailable},
		{"full group", newRequest("POST", "/v1/records", nil), api.ErrGroupFull, 507, schema.CodeGroupFull},
		{"malformed revocations", newRequest("POST", "/v1/revocations", []byte("{")), nil, 400, schema.CodeBadRequest},
		{"check without keys", newRequest("POST", "/v1/check", []byte("{}")), nil, 400, schema.CodeBadRequest},
		{"check with too many keys", newRequest("POST", "/v1/check", tooManyKeys), nil, 400, schema.CodeBadRequest},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			node := fakenode.New()
			node.BeforeRead = func(record.Key) error { return testCase.nodeErr }
			node.BeforeWrite = node.BeforeRead
			response := expectStatus(t, New(Config{Node: node}), testCase.request, testCase.expectedStatus)
			var document schema.Error
			must(0, json.Unmarshal(response.Body.Bytes(), &document))
			if document.Code != testCase.expectedCode || document.Message == "" || node.GetWriteCount() != 0 {
				t.Errorf("error = %+v after %d writes, expected code %s and no write", document, node.GetWriteCount(), testCase.expectedCode)
			}
			expectHeader(t, response.Header(), "Cache-Control", "no-store")
			if testCase.expectedStatus == 503 {
				expectHeader(t, response.Header(), "Retry-After", "1")
			}
		})
	}
}

func TestBadUploadsStoreNothing(t *testing.T) {
	const start = "POST /v1/records HTTP/1.1\r\nHost: localhost\r\n"
	oversized := strings.Repeat("x", record.MaxSize+1)
	for _, testCase := range []struct {
		name, request  string
		closesWrite    bool
		expectedStatus int
	}{
		{"oversized", start + fmt.Sprintf("Content-Length: %d\r\n\r\n%s", len(oversized), oversized), false, 413},
		{"oversized and chunked", start + fmt.Sprintf("Transfer-Encoding: chunked\r\n\r\n%x\r\n%s\r\n0\r\n\r\n", len(oversized), oversized), false, 413},
		{"oversized, before 100 Continue", start + "Content-Length: 5000000\r\nExpect: 100-continue\r\n\r\n", false, 413},
		{"declared size of 1 TB", start + "Content-Length: 1000000000000\r\n\r\n", false, 413},
		{"abandoned", start + "Content-Length: 10\r\n\r\nabc", true, 400},
		{"abandoned between chunks", start + "Transfer-Encoding: chunked\r\n\r\n3\r\nabc\r\n", true, 400},
		{"stalled", start + "Content-Length: 10\r\n\r\nabc", false, 408},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			node := fakenode.New()
			g := New(Config{Node: node, TrustsLocalUsers: true})
			if testCase.expectedStatus == 408 {
				g.stallTimeout = 10 * time.Millisecond
			}
			response := exchangeRaw(t, startGateway(t, g), testCase.request, testCase.closesWrite)
			if response.StatusCode != testCase.expectedStatus || node.GetWriteCount() != 0 {
				t.Errorf("status %d after %d writes, expected %d and no write", response.StatusCode, node.GetWriteCount(), testCase.expectedStatus)
			}
			if !g.uploadBudget.TryAcquire(budgetBytes) {
				t.Error("the upload budget was not released")
			}
		})
	}
}

func TestTricklingUploadTimesOut(t *testing.T) {
	g := New(Config{Node: fakenode.New(), TrustsLocalUsers: true})
	g.stallTimeout = 100 * time.Millisecond
	connection := must(net.Dial("tcp", startGateway(t, g)))
	defer connection.Close()
	must(io.WriteString(connection, "POST /v1/records HTTP/1.1\r\nHost: localhost\r\nContent-Length: 2000\r\n\r\n"))
	go func() {
		for range time.Tick(5 * time.Millisecond) {
			if _, err := connection.Write([]byte{0}); err != nil {
				return
			}
		}
	}()
	if response := must(http.ReadResponse(bufio.NewReader(connection), nil)); response.StatusCode != 408 {
		t.Errorf("status = %d, expected 408", response.StatusCode)
	}
}

func TestBudgetsRefuseExcessRequests(t *testing.T) {
	node := fakenode.New()
	entered, release := make(chan struct{}), make(chan struct{})
	node.BeforeWrite = func(record.Key) error { entered <- struct{}{}; <-release; return nil }
	smallKey, largeKey := node.Store(nil, 7), node.Store(generateBytes(minRequestBytes+1), 7)
	g := New(Config{Node: node})
	g.uploadBudget.TryAcquire(budgetBytes - minRequestBytes)
	g.readBudget.usedBytes = budgetBytes - minRequestBytes

	firstStatus := make(chan int)
	go func() {
		response := httptest.NewRecorder()
		g.ServeHTTP(response, newRequest("POST", "/v1/records", []byte("first")))
		firstStatus <- response.Code
	}()
	<-entered
	expectHeader(t, expectStatus(t, g, newRequest("POST", "/v1/records", []byte("second")), 429).Header(), "Retry-After", "1")
	expectStatus(t, g, newRequest("GET", "/v1/records/"+largeKey.String(), nil), 429)
	expectStatus(t, g, newRequest("GET", "/v1/records/"+smallKey.String(), nil), 200)
	close(release)
	if status := <-firstStatus; status != 201 {
		t.Errorf("status of the admitted upload = %d, expected 201", status)
	}
	node.BeforeWrite = nil
	expectStatus(t, g, newRequest("POST", "/v1/records", []byte("second")), 201)
}

func TestAccessPolicy(t *testing.T) {
	const loopback, remote, public = "127.0.0.1:50000", "192.0.2.1:50000", "0.0.0.0:8080"
	for _, testCase := range []struct {
		name, listenAddress, token, remoteAddress, host string
		headers                                         []string
		expectedRead, expectedWrite                     int
	}{
		{"local client", "127.0.0.1:8080", "", loopback, "localhost:8080", nil, 200, 0},
		{"local IPv6 client", "[::1]:8080", "", "[::1]:50000", "[::1]:8080", nil, 200, 0},
		{"same origin", "", "", loopback, "localhost:8080", []string{"Origin", "http://localhost:8080"}, 200, 0},
		{"other website", "", "", loopback, "localhost:8080", []string{"Origin", "https://site.example"}, 200, 403},
		{"other local port", "", "", loopback, "localhost:8080", []string{"Sec-Fetch-Site", "same-site"}, 200, 403},
		{"sandboxed content", "", "", loopback, "localhost:8080", []string{"Origin", "null"}, 200, 403},
		{"DNS rebinding", "127.0.0.1:8080", "", loopback, "localhost.site.example:8080", []string{"Sec-Fetch-Site", "same-origin"}, 403, 403},
		{"DNS rebinding on a public listener", public, "", loopback, "site.example:8080", nil, 200, 403},
		{"remote client without a configured token", ":8080", "", remote, "127.0.0.1:8080", []string{"Authorization", "Bearer "}, 200, 403},
		{"missing token", public, "secret", remote, "node.example", nil, 200, 401},
		{"wrong token", public, "secret", remote, "node.example", []string{"Authorization", "Bearer secre"}, 200, 401},
		{"correct token", public, "secret", remote, "node.example", []string{"Authorization", "bearer secret"}, 200, 0},
		{"local proxy without the token", "127.0.0.1:8080", "secret", loopback, "127.0.0.1:8080", nil, 200, 401},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			node := fakenode.New()
			g := New(Config{Node: node, ListenAddress: testCase.listenAddress, Token: testCase.token, AdminToken: "admin"})
			send := func(method, path, body string, expected int) {
				request := newRequest(method, path, []byte(body), testCase.headers...)
				request.RemoteAddr, request.Host = testCase.remoteAddress, testCase.host
				expectHeader(t, expectStatus(t, g, request, expected).Header(), "Access-Control-Allow-Origin", "")
			}
			send("GET", "/v1/status", "", testCase.expectedRead)
			send("POST", "/v1/records", "", cmp.Or(testCase.expectedWrite, 201))
			send("PUT", "/v1/records/"+record.ComputeKey(nil).String(), "", cmp.Or(testCase.expectedWrite, 201))
			send("POST", "/v1/members/sync", "", cmp.Or(testCase.expectedWrite, 204))
			send("POST", "/v1/revocations", "[]", cmp.Or(testCase.expectedWrite, 204))
			send("POST", "/v1/leave", "", cmp.Or(testCase.expectedWrite, 401))
			if isChanged := node.GetWriteCount() > 0; isChanged != (testCase.expectedWrite == 0) || !node.GetStatus().Voting {
				t.Errorf("node changed: %v, expected %v", isChanged, !isChanged)
			}
		})
	}
}

func TestLeaveNeedsAdminToken(t *testing.T) {
	expectStatus(t, New(Config{Node: fakenode.New()}), newRequest("POST", "/v1/leave", nil, "Authorization", "Bearer "), 401)
	g := New(Config{Node: fakenode.New(), Token: "upload", AdminToken: "admin"})
	expectStatus(t, g, newRequest("POST", "/v1/leave", nil, "Authorization", "Bearer upload"), 401)
	expectStatus(t, g, newRequest("POST", "/v1/leave", nil, "Authorization", "Bearer admin"), 202)
	remote := newRequest("GET", "/v1/local/directory", nil)
	remote.RemoteAddr = "192.0.2.1:50000"
	expectStatus(t, g, remote, 403)
}

func TestPruneLogServesOnlyItsOwnFiles(t *testing.T) {
	dataDirectory := t.TempDir()
	logDirectory := filepath.Join(dataDirectory, "prune-log")
	g := New(Config{Node: fakenode.New(), PruneLogDirectory: logDirectory})
	expectListing := func(expected string) {
		if actual := expectStatus(t, g, newRequest("GET", "/v1/prune-log", nil), 200).Body.String(); actual != expected+"\n" {
			t.Errorf("listing = %s, expected %s", actual, expected)
		}
	}
	expectListing(`{"files":[]}`)
	must(0, os.Mkdir(logDirectory, 0o700))
	must(0, os.WriteFile(filepath.Join(dataDirectory, "outside"), []byte("private"), 0o600))
	must(0, os.WriteFile(filepath.Join(logDirectory, "a.log"), []byte("entries"), 0o600))
	must(0, os.Symlink("../outside", filepath.Join(logDirectory, "link")))
	expectListing(`{"files":[{"name":"a.log","size":7,"sha256":"87d05cd08817497883161da4d8a323c8986b6aa1c1fdff34d53fc824dec598b2"}]}`)
	if actual := expectStatus(t, g, newRequest("GET", "/v1/prune-log/a.log", nil), 200).Body.String(); actual != "entries" {
		t.Errorf("file content = %q, expected \"entries\"", actual)
	}
	for _, name := range []string{"link", "..%2Foutside", "%2E%2E", "absent"} {
		expectStatus(t, g, newRequest("GET", "/v1/prune-log/"+name, nil), 404)
	}
}

func TestMetrics(t *testing.T) {
	node := fakenode.New()
	node.Status.SurplusCount = 42
	g := New(Config{Node: node})
	expectStatus(t, g, newRequest("GET", "/v1/records/"+record.Key{}.String(), nil), 404)
	text := expectStatus(t, g, newRequest("GET", "/metrics", nil), 200).Body.String()
	if problems := must(promlint.New(strings.NewReader(text)).Lint()); len(problems) > 0 {
		t.Errorf("promlint reports %v", problems)
	}
	for _, expected := range []string{"fenwick_surplus_records 42", `fenwick_gateway_errors_total{code="not_found"} 1`, `fenwick_gateway_record_duration_seconds_count{operation="read"} 1`} {
		if !strings.Contains(text, "\n"+expected+"\n") {
			t.Errorf("metrics lack the line %q", expected)
		}
	}
}

package load

import (
	"bufio"
	"io"
	"strings"
	"testing"
)

func TestResponsesAreReadToTheirEnd(t *testing.T) {
	const following = "next response"
	for _, testCase := range []struct {
		name, response string
		statusCode     int
		shouldClose    bool
	}{
		{"plain", "HTTP/1.1 200 OK\r\ncontent-length: 4\r\nEtag: x\r\n\r\nbody", 200, false},
		{"closing", "HTTP/1.1 200 OK\r\nContent-Length: 4\r\nConnection: close\r\n\r\nbody", 200, true},
		{"chunked", "HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n4\r\nbody\r\n0\r\n\r\n", 200, false},
		{"refusal", "HTTP/1.1 429 Too Many Requests\r\nContent-Length: 4\r\n\r\nbody", 429, false},
	} {
		reader := bufio.NewReader(strings.NewReader(testCase.response + following))
		head, err := readResponseHead(reader)
		if err != nil {
			t.Fatalf("%s: %v", testCase.name, err)
		}
		body, err := head.readBody(nil)
		rest, _ := io.ReadAll(reader)
		if err != nil || string(body) != "body" || string(rest) != following || head.statusCode != testCase.statusCode || head.shouldClose != testCase.shouldClose {
			t.Errorf("%s: head %+v, body %q, remaining bytes %q, error %v; expected %+v", testCase.name, head, body, rest, err, testCase)
		}
	}
}

package client

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
)

func TestErrorNamesWhatTheProxyDid(t *testing.T) {
	for status, expected := range map[int]string{
		http.StatusOK:                    "login page",
		http.StatusFound:                 `redirects the POST to "/login"`,
		http.StatusRequestEntityTooLarge: "client_max_body_size",
		http.StatusBadGateway:            "cannot reach the gateway",
		http.StatusGatewayTimeout:        "timed out",
		http.StatusForbidden:             `"nginx" at`,
	} {
		proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			w.Header().Set("Server", "nginx")
			if r.URL.Path != "/login" {
				w.Header().Set("Location", "/login")
				w.WriteHeader(status)
			}
			fmt.Fprint(w, "<html></html>")
		}))
		connection, err := New(proxy.URL)
		if err == nil {
			err = connection.ApplyRevocations(t.Context(), nil)
		}
		if !strings.Contains(fmt.Sprint(err), expected) {
			t.Errorf("status %d gives the error %v, expected it to contain %q", status, err, expected)
		}
		proxy.Close()
	}
}

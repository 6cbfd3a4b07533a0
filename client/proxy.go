package client

import (
	"bytes"
	"fmt"
	"net/http"
	"strings"
)

const maxRedirectCount = 10

// checkRedirect stops at a redirect that would repeat a write as a GET, whose success says nothing about the write.
func checkRedirect(next *http.Request, earlier []*http.Request) error {
	if next.Method != earlier[0].Method || len(earlier) >= maxRedirectCount {
		return http.ErrUseLastResponse
	}
	return nil
}

// checkGatewayResponse refuses a successful response that no gateway gives to a call of this package.
func checkGatewayResponse(method string, response *http.Response) error {
	if strings.HasPrefix(response.Header.Get("Content-Type"), "text/html") {
		return fmt.Errorf("%s %s: the response is an HTML page, such as a proxy's login page, expected one from a gateway",
			method, response.Request.URL.Redacted())
	}
	return nil
}

// describeForeignResponse explains a failure whose body is not a gateway's error document.
func describeForeignResponse(response *http.Response, body []byte) string {
	request := response.Request
	detail := fmt.Sprintf("%.100q", bytes.TrimSpace(body))
	switch response.StatusCode {
	case http.StatusMovedPermanently, http.StatusFound, http.StatusSeeOther, http.StatusTemporaryRedirect, http.StatusPermanentRedirect:
		detail = fmt.Sprintf("a proxy redirects the %s to %.200q; use the gateway's final URL", request.Method, response.Header.Get("Location"))
	case http.StatusRequestEntityTooLarge:
		detail = fmt.Sprintf("a proxy refused the body of %d bytes; raise its limit (client_max_body_size in nginx)", request.ContentLength)
	case http.StatusInternalServerError:
		detail = "a proxy has failed, possibly at its limit of connections: " + detail
	case http.StatusBadGateway:
		detail = "a proxy cannot reach the gateway"
	case http.StatusGatewayTimeout:
		detail = "a proxy timed out before the gateway answered"
	}
	origin := request.URL.Redacted()
	if server := response.Header.Get("Server"); server != "" { // A gateway sends none.
		origin = fmt.Sprintf("%.40q at %s", server, origin)
	}
	return fmt.Sprintf("unexpected response from %s: %s", origin, detail)
}

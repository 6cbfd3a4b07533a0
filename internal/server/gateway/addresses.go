package gateway

import (
	"net/http"
	"regexp"

	"github.com/fenwick-commons/fenwick/internal/core/schema"
)

// hostPattern matches the host of a multiaddress, in plain text or in a JSON string.
var hostPattern = regexp.MustCompile(`/(ip[46]|dns[46]?|dnsaddr)/[\w.:%-]+`)

// withholdAddresses reports whether the response to r must lack the members' addresses, and if so marks it.
// Only the operator gets them: they locate volunteers' homes, and name the 7 machines to attack for any record.
func (p *accessPolicy) withholdAddresses(w http.ResponseWriter, r *http.Request) bool {
	if p.identifySender(r) == (caller{}) {
		return false
	}
	w.Header().Set(schema.WithheldHeader, "addresses")
	return true
}

// redactHosts returns text without the hosts of its multiaddresses, unless r is from the operator.
func (p *accessPolicy) redactHosts(w http.ResponseWriter, r *http.Request, text []byte) []byte {
	if !hostPattern.Match(text) || !p.withholdAddresses(w, r) {
		return text
	}
	return hostPattern.ReplaceAll(text, []byte("/$1/withheld"))
}

// writeRedactedDocument is readBudget.writeDocument for a document that may quote an address, as an alarm does.
func (g *Gateway) writeRedactedDocument(w http.ResponseWriter, r *http.Request, document any) error {
	body, err := encodeJSON(document)
	if err != nil {
		return err
	}
	return g.documentBudget.writeEncodedDocument(w, g.access.redactHosts(w, r, body))
}

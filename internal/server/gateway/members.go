package gateway

import (
	"bufio"
	"encoding/json"
	"fmt"
	"math"
	"net/http"
	"net/url"
	"strconv"

	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/schema"
)

// memberPage selects up to limit members, from the position start.
type memberPage struct {
	start placement.Position
	limit int
}

func parseMemberPage(query url.Values) (page memberPage, err error) {
	page.limit = math.MaxInt
	if query.Has("limit") {
		if page.limit, err = strconv.Atoi(query.Get("limit")); err != nil || page.limit < 1 {
			return page, newError(schema.CodeBadRequest, "limit is %.32q, expected a positive number of members", query.Get("limit"))
		}
	}
	if query.Has("start") {
		if err := page.start.UnmarshalText([]byte(query.Get("start"))); err != nil {
			return page, newError(schema.CodeBadRequest, "start: %v", err)
		}
	}
	return page, nil
}

// serveMembers streams a schema.MemberList, and holds one encoded member at a time.
func (g *Gateway) serveMembers(w http.ResponseWriter, r *http.Request) error {
	page, err := parseMemberPage(r.URL.Query())
	if err != nil {
		return err
	}
	lacksAddresses := g.access.withholdAddresses(w, r)
	writeBody(w, http.StatusOK, jsonType, nil)
	if r.Method == http.MethodHead {
		return nil
	}
	body, separator, nextField, memberCount := bufio.NewWriterSize(w, streamBufferBytes), "", "", 0
	_, _ = body.WriteString(`{"members":[`)
	for member := range g.node.IterateMembers(page.start) {
		if memberCount++; memberCount > page.limit {
			nextField = fmt.Sprintf(`,"next":"%s"`, member.Position)
			break
		}
		if lacksAddresses {
			member.Addresses = []string{}
		}
		encoded, err := json.Marshal(&member)
		if err == nil {
			_, err = fmt.Fprintf(body, "%s%s", separator, encoded)
		}
		if err != nil {
			panic(http.ErrAbortHandler)
		}
		separator = ","
	}
	_, _ = body.WriteString("]" + nextField + "}\n")
	_ = body.Flush() // The client has gone.
	return nil
}

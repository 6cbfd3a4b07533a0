package gateway

import (
	"cmp"
	"net/http"
	"strconv"
	"sync"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/schema"
)

// surveyLifetimePerMember limits the requests that the clients of one gateway can cause to 1,000 a second in the whole network.
const surveyLifetimePerMember = time.Millisecond

// surveyCache runs one survey at a time, and reuses its encoded result.
type surveyCache struct {
	mutex     sync.Mutex // Protects the fields below, and is held during a survey.
	body      []byte
	expiresAt time.Time
}

func (c *surveyCache) getEncodedStatus(network api.Network) ([]byte, error) {
	requestedAt := time.Now()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if requestedAt.After(c.expiresAt) {
		status := network.SurveyNetwork()
		body, err := encodeJSON(status)
		if err != nil {
			return nil, err
		}
		c.body, c.expiresAt = body, time.Now().Add(time.Duration(status.MemberCount)*surveyLifetimePerMember)
	}
	return c.body, nil
}

func (g *Gateway) serveNetworkStatus(w http.ResponseWriter, _ *http.Request) error {
	body, err := g.surveys.getEncodedStatus(g.network)
	if err != nil {
		return err
	}
	return g.documentBudget.writeEncodedDocument(w, body)
}

func parseLogAddress(r *http.Request) (address api.PruneLogAddress, err error) {
	err = address.Member.UnmarshalText([]byte(r.PathValue("position")))
	if query := r.URL.Query(); query.Has("pruner") {
		address.Kept = &api.KeptLog{}
		err = cmp.Or(err, address.Kept.Pruner.UnmarshalText([]byte(query.Get("pruner"))), address.Kept.Sender.UnmarshalText([]byte(query.Get("sender"))))
		if query.Has("id") {
			err = cmp.Or(err, address.Kept.ID.UnmarshalText([]byte(query.Get("id"))))
		}
	}
	if err != nil {
		return address, newError(schema.CodeBadRequest, "%v", err)
	}
	return address, nil
}

// resolveLogAddress selects, for a request with pruner and sender but no id, the copy of the latest leave, which the member lists last.
func (g *Gateway) resolveLogAddress(r *http.Request) (api.PruneLogAddress, error) {
	address, err := parseLogAddress(r)
	if err != nil || address.Kept == nil || r.URL.Query().Has("id") {
		return address, err
	}
	listing, err := g.network.ListPruneLog(api.PruneLogAddress{Member: address.Member})
	for _, kept := range listing.Kept {
		if kept.Pruner == address.Kept.Pruner && kept.Sender == address.Kept.Sender {
			address.Kept.ID = kept.ID
		}
	}
	return address, err
}

func (g *Gateway) listMemberLog(w http.ResponseWriter, r *http.Request) error {
	address, err := g.resolveLogAddress(r)
	if err != nil {
		return err
	}
	listing, err := g.network.ListPruneLog(address)
	if err != nil {
		return err
	}
	return g.documentBudget.writeDocument(w, listing)
}

// serveMemberLogFile relays a file chunk by chunk. A failure after the first closes the connection, so that the file does not look shortened.
func (g *Gateway) serveMemberLogFile(w http.ResponseWriter, r *http.Request) error {
	address, err := g.resolveLogAddress(r)
	if err != nil {
		return err
	}
	offset, err := strconv.ParseInt(cmp.Or(r.URL.Query().Get("offset"), "0"), 10, 64)
	if err != nil || offset < 0 {
		return newError(schema.CodeBadRequest, "offset is %.32q, expected a number of bytes", r.URL.Query().Get("offset"))
	}
	if !g.relayBudget.TryAcquire(1) {
		return newError(schema.CodeBusy, "%d log files are being relayed, which is the limit", maxConcurrentRelays)
	}
	defer g.relayBudget.Release(1)
	chunk, err := g.network.ReadPruneLog(address, r.PathValue("name"), offset)
	if err != nil {
		return err
	}
	writeBody(w, http.StatusOK, binaryType, nil)
	for len(chunk) > 0 && r.Method != http.MethodHead {
		if _, err = w.Write(chunk); err == nil {
			offset += int64(len(chunk))
			chunk, err = g.network.ReadPruneLog(address, r.PathValue("name"), offset)
		}
		if err != nil {
			panic(http.ErrAbortHandler)
		}
	}
	return nil
}

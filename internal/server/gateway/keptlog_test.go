package gateway

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/record"
)

// keeperNetwork is a network in which every member keeps the logs kept.
type keeperNetwork struct {
	api.Network
	kept []api.KeptLog
}

func (n keeperNetwork) ListPruneLog(api.PruneLogAddress) (api.PruneLogListing, error) {
	return api.PruneLogListing{Kept: n.kept}, nil
}

func TestKeptLogWithoutIDIsTheLatestLeave(t *testing.T) {
	var position placement.Position
	g := &Gateway{network: keeperNetwork{kept: []api.KeptLog{{}, {ID: record.Key{2}}, {ID: record.Key{1}}, {Sender: placement.Position{1}, ID: record.Key{3}}}}}
	for suffix, expected := range map[string]record.Key{"": {1}, "&id=" + record.Key{2}.String(): {2}, "&id=" + record.Key{}.String(): {}} {
		request := httptest.NewRequestWithContext(t.Context(), http.MethodGet, fmt.Sprintf("/?pruner=%s&sender=%s%s", position, position, suffix), nil)
		request.SetPathValue("position", position.String())
		if address, err := g.resolveLogAddress(request); err != nil || address.Kept.ID != expected {
			t.Errorf("the query suffix %q selects %+v (error %v), expected ID %s", suffix, address.Kept, err, expected)
		}
	}
}

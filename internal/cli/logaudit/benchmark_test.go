package logaudit

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/client"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/schema"
	"github.com/fenwick-commons/fenwick/internal/storage/prunelog"
)

// BenchmarkFetchAll copies one file from each of 40,000 members, through a stand-in for a gateway that reaches each in 80 ms.
func BenchmarkFetchAll(b *testing.B) {
	const memberCount, roundTrip = 40_000, 80 * time.Millisecond
	var table schema.MemberList
	for _, position := range placement.SpreadPositions(memberCount) {
		table.Members = append(table.Members, client.Member{Position: position, State: client.StateActive})
	}
	content, routes := bytes.Join(newDraft().sign()[0], nil), http.NewServeMux()
	routes.HandleFunc("/v1/members", func(w http.ResponseWriter, _ *http.Request) { panicOnError(json.NewEncoder(w).Encode(table)) })
	routes.HandleFunc("/v1/members/{position}/prune-log", func(w http.ResponseWriter, r *http.Request) {
		var position placement.Position
		panicOnError(position.UnmarshalText([]byte(r.PathValue("position"))))
		name := prunelog.FileID{Chain: prunelog.ChainID(binary.BigEndian.Uint64(position[:]))}.FormatName()
		time.Sleep(roundTrip)
		panicOnError(json.NewEncoder(w).Encode(client.PruneLogListing{Files: []client.PruneLogFile{{Name: name, Size: int64(len(content))}}}))
	})
	routes.HandleFunc("/v1/members/{position}/prune-log/{name}", func(w http.ResponseWriter, _ *http.Request) {
		time.Sleep(roundTrip)
		must(w.Write(content))
	})
	server := httptest.NewServer(routes)
	defer server.Close()
	for b.Loop() {
		mirror := must(OpenMirror(b.TempDir()))
		must(mirror.FetchAll(b.Context(), must(client.New(server.URL)), func(err error) { b.Error(err) }))
		if actual := mirror.GetResult().DownloadedCount; actual != memberCount {
			b.Errorf("downloaded %d files, expected %d", actual, memberCount)
		}
	}
}

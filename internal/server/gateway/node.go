package gateway

import (
	"encoding/hex"
	"net/http"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/core/schema"
)

const keyPageSize = 2048

func getStatus(node api.Node) api.Status {
	status := node.GetStatus()
	status.Responsibility, status.BlockedCells, status.Alarms = replaceNil(status.Responsibility), replaceNil(status.BlockedCells), replaceNil(status.Alarms)
	status.Problems, status.Progress, status.UnreachableNeighbors = replaceNil(status.Problems), replaceNil(status.Progress), replaceNil(status.UnreachableNeighbors)
	return status
}

func (g *Gateway) serveStatus(w http.ResponseWriter, r *http.Request) error {
	return g.writeRedactedDocument(w, r, getStatus(g.node))
}

func (g *Gateway) syncMembers(w http.ResponseWriter, _ *http.Request) error {
	if err := g.node.SyncMembers(); err != nil {
		return err
	}
	w.WriteHeader(http.StatusNoContent)
	return nil
}

// serveLocalKeys streams the keys page by page, so its memory does not depend on their number.
func (g *Gateway) serveLocalKeys(w http.ResponseWriter, _ *http.Request) error {
	writeBody(w, http.StatusOK, textType, nil)
	var lines []byte
	for bounds, ok := record.FullRange, true; ok; {
		entries := g.node.ListEntries(bounds, keyPageSize)
		lines = lines[:0]
		for index := range entries {
			lines = append(hex.AppendEncode(lines, entries[index].Key[:]), '\n')
		}
		if _, err := w.Write(lines); err != nil || len(entries) < keyPageSize {
			break
		}
		bounds, ok = bounds.After(entries[len(entries)-1].Key)
	}
	return nil
}

func (g *Gateway) serveDataDirectory(w http.ResponseWriter, r *http.Request) error {
	if !isLoopback(r.RemoteAddr) || !isLoopback(r.Host) || isForwarded(r) {
		return newError(schema.CodeForbidden, "the data directory is shown only to clients on loopback")
	}
	return writeJSON(w, http.StatusOK, schema.DataDirectory{Path: g.dataDirectory})
}

func (g *Gateway) serveLiveness(w http.ResponseWriter, r *http.Request) error {
	g.access.addProof(w, r)
	writeBody(w, http.StatusOK, textType, []byte("ok\n"))
	return nil
}

func (g *Gateway) serveReadiness(w http.ResponseWriter, r *http.Request) error {
	if status := g.node.GetStatus(); !status.IsReady() {
		return newError(schema.CodeUnavailable, "node is not voting: %s", status.NotVotingReason)
	}
	return g.serveLiveness(w, r)
}

func (g *Gateway) startLeave(w http.ResponseWriter, _ *http.Request) error {
	if err := g.node.StartLeave(); err != nil {
		return err
	}
	return writeJSON(w, http.StatusAccepted, getStatus(g.node))
}

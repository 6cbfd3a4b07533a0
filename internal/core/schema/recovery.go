package schema

import (
	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
)

// ProbeRequest is the body of POST /v1/members/probe.
type ProbeRequest struct {
	Positions []placement.Position `json:"positions"`
}

// ProbeResponse answers a ProbeRequest.
type ProbeResponse struct {
	Reports []api.ProcessReport `json:"reports"`
}

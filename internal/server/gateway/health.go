package gateway

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/server/denylist"
	"github.com/fenwick-commons/fenwick/internal/server/health"
)

// failureLifetime is how long the failure of a file is a problem, unless a later access succeeds.
const failureLifetime = time.Minute

// fileHealth has the time of the last access to files that uploads need, or nil if that has succeeded.
type fileHealth struct{ failedAt atomic.Pointer[time.Time] }

func (h *fileHealth) setOutcome(err error) {
	if err != nil {
		h.failedAt.Store(new(time.Now()))
	} else if h.failedAt.Load() != nil {
		h.failedAt.Store(nil)
	}
}

func (h *fileHealth) hasFailed() bool {
	failedAt := h.failedAt.Load()
	return failedAt != nil && time.Since(*failedAt) < failureLifetime
}

// gatewayHealthNode adds the problems of the gateway's own files to a node's status.
type gatewayHealthNode struct {
	api.Node
	denylist *denylist.File
	// tokenList is read for each request with a named token, and uploadFiles are the usage files and the access log.
	tokenList, uploadFiles fileHealth
	lacksAdminToken        bool
}

// GetStatus implements api.Node. It omits the causes, which may quote a rule or name a depositor, because the status is public.
func (n *gatewayHealthNode) GetStatus() api.Status {
	var problems []api.Problem
	if n.uploadFiles.hasFailed() || n.tokenList.hasFailed() {
		problems = append(problems, api.Problem{Code: health.CodeUploadsFailing, Health: api.HealthCritical,
			Summary: "The gateway refuses uploads, because its access log or its tokens have failed.",
			Advice:  "See the node's log or an upload's error for the cause, and check those files, their permissions and their disk."})
	}
	if n.lacksAdminToken {
		problems = append(problems, api.Problem{Code: health.CodeAlarm, Health: api.HealthWarning,
			Summary: "The node could not load admin.token, so local commands have no token.", Advice: "See the node's log for the cause, and restart it."})
	}
	if n.denylist.IsInvalid() {
		problems = append(problems, api.Problem{Code: health.CodeAlarm, Health: api.HealthWarning,
			Summary: "The gateway's denylist is invalid, so a rule may have no effect.", Advice: "See the node's log for the cause, and correct the file."})
	}
	if n.denylist.HasIneffectiveChecksum() {
		problems = append(problems, api.Problem{Code: health.CodeAlarm, Health: api.HealthWarning,
			Summary: "A checksum on the gateway's denylist matches no record or not its imported copy, so its file may be readable.", Advice: "See the node's log for the line, and list the file's CID instead."})
	}
	status := n.Node.GetStatus()
	if len(problems) > 0 {
		status.Problems = slices.Concat(status.Problems, problems)
		slices.SortStableFunc(status.Problems, func(a, b api.Problem) int { return b.Health.GetSeverity() - a.Health.GetSeverity() })
		status.Health = status.Problems[0].Health
	}
	return status
}

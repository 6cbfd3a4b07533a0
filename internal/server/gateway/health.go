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

type timedFailure struct {
	err      error
	failedAt time.Time
}

// fileHealth has the outcome of the last access to files that uploads need.
type fileHealth struct{ failure atomic.Pointer[timedFailure] }

func (h *fileHealth) setOutcome(err error) {
	if err != nil {
		h.failure.Store(&timedFailure{err, time.Now()})
	} else if h.failure.Load() != nil {
		h.failure.Store(nil)
	}
}

// gatewayHealthNode adds the problems of the gateway's own files to a node's status.
type gatewayHealthNode struct {
	api.Node
	denylist *denylist.File
	// tokenList is read for each request with a named token, and uploadFiles are the usage files and the access log.
	tokenList, uploadFiles fileHealth
	lacksAdminToken        bool
}

// GetStatus implements api.Node.
func (n *gatewayHealthNode) GetStatus() api.Status {
	var problems []api.Problem
	for _, failure := range []*timedFailure{n.uploadFiles.failure.Load(), n.tokenList.failure.Load()} {
		if failure != nil && time.Since(failure.failedAt) < failureLifetime {
			problems = append(problems, api.Problem{Code: health.CodeUploadsFailing, Health: api.HealthCritical,
				Summary: "The gateway refuses uploads: " + failure.err.Error() + ".", Advice: "Check the file, its permissions and its disk."})
		}
	}
	if n.lacksAdminToken {
		problems = append(problems, api.Problem{Code: health.CodeAlarm, Health: api.HealthWarning,
			Summary: "The node could not load admin.token, so local commands have no token.", Advice: "See the node's log for the cause, and restart it."})
	}
	if n.denylist.IsInvalid() { // The cause may quote a rule, and the status is public.
		problems = append(problems, api.Problem{Code: health.CodeAlarm, Health: api.HealthWarning,
			Summary: "The gateway's denylist is invalid, so a rule may have no effect.", Advice: "See the node's log for the cause, and correct the file."})
	}
	status := n.Node.GetStatus()
	if len(problems) > 0 {
		status.Problems = slices.Concat(status.Problems, problems)
		slices.SortStableFunc(status.Problems, func(a, b api.Problem) int { return b.Health.GetSeverity() - a.Health.GetSeverity() })
		status.Health = status.Problems[0].Health
	}
	return status
}

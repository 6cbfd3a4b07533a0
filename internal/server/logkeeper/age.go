package logkeeper

import (
	"fmt"
	"path"
	"sync"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
)

const (
	// departureFile, in a kept log's directory, has the copy's age when it was last saved. It refers to no clock outside that directory,
	// so no restore from a backup can increase the age. A file that is unreadable or of another version counts as age 0.
	departureFile   = ".departure"
	departureFormat = "version 2, age %d ns\n"
)

// ageCache extends the saved ages by the running time of this process.
type ageCache struct {
	mutex sync.Mutex // protects the fields below
	// departedAt has the instant at which each copy had age 0. It may be negative.
	departedAt map[api.KeptLog]sched.Instant
	// scannedAt is the start of the service or the end of the last expiry pass. A copy that is not in departedAt has aged since then.
	scannedAt sched.Instant
}

// getAge returns for how long log has been kept, by this node and those before it, while they ran. It is 0 for the node's own log.
func (s *Service) getAge(log *api.KeptLog) time.Duration {
	if log == nil {
		return 0
	}
	var savedAge time.Duration
	content, _ := vfs.ReadFile(s.UnmonitoredFS, getDeparturePath(log))
	if _, err := fmt.Sscanf(string(content), departureFormat, &savedAge); err != nil {
		savedAge = 0
	}
	s.ages.mutex.Lock()
	defer s.ages.mutex.Unlock()
	if _, isCached := s.ages.departedAt[*log]; !isCached {
		s.ages.departedAt[*log] = s.ages.scannedAt.Add(-clampAge(savedAge))
	}
	return s.Runtime.Now().Sub(s.ages.departedAt[*log])
}

// clampAge keeps an age from a peer or a damaged file from overflowing.
func clampAge(age time.Duration) time.Duration { return min(max(age, 0), 1<<62) }

func getDeparturePath(log *api.KeptLog) string { return path.Join(getLogDirectory(log), departureFile) }

func (s *Service) saveAge(log *api.KeptLog, age time.Duration) error {
	return vfs.ReplaceFile(s.UnmonitoredFS, getDeparturePath(log), fmt.Appendf(nil, departureFormat, age))
}

func (c *ageCache) setDeparture(log api.KeptLog, departedAt sched.Instant) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.departedAt[log] = departedAt
}

// finishScan drops the entries of all copies but remaining, each of which has one.
func (c *ageCache) finishScan(remaining []api.KeptLog, now sched.Instant) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	departedAt := make(map[api.KeptLog]sched.Instant, len(remaining))
	for _, log := range remaining {
		departedAt[log] = c.departedAt[log]
	}
	c.departedAt, c.scannedAt = departedAt, now
}

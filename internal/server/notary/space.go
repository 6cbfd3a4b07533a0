package notary

import (
	"fmt"
	"time"

	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
	"github.com/fenwick-commons/fenwick/internal/storage/networklog"
	"github.com/fenwick-commons/fenwick/internal/storage/prunelog"
)

// The logs take at most 1/capacityDivisor of the node's capacity, and one checkpoint more.
const capacityDivisor = 20

// logSpace keeps a notary's logs within their share of its capacity. It never removes one that an audit requires.
type logSpace struct {
	store    networklog.Store
	maxBytes int64
	maxAge   time.Duration
	// listedAt has the time at which this process first saw each log.
	listedAt map[string]sched.Instant
	// usedBytes, lastStartedAt and lastEndedAt describe the logs as of the last call of removeExpiredLogs.
	usedBytes, lastStartedAt, lastEndedAt int64
}

// removeExpiredLogs ignores errors, because the next call repeats its work.
func (s *logSpace) removeExpiredLogs(now sched.Instant) {
	retention := networklog.Retention{MinAge: prunelog.MinRetention, MaxAge: s.maxAge, MaxBytes: s.maxBytes * 3 / 4}
	getMinElapsed := func(name string) time.Duration {
		if listedAt, isListed := s.listedAt[name]; isListed {
			return now.Sub(listedAt)
		}
		return 0
	}
	newestDuration, _ := s.store.RemoveExpired(retention, getMinElapsed)
	files, _ := s.store.ListFiles()
	listedAt := map[string]sched.Instant{}
	s.usedBytes = 0
	for _, file := range files {
		id, _ := networklog.ParseFileName(file.Name)
		s.usedBytes, s.lastStartedAt = s.usedBytes+vfs.RoundUp(file.Size), id.StartedAt
		listedAt[file.Name] = now.Add(-getMinElapsed(file.Name))
	}
	s.listedAt, s.lastEndedAt = listedAt, s.lastStartedAt+int64(newestDuration)
}

// getMaxLogSize returns the size at which a new log ends, or an error if it may attest nothing.
func (s *logSpace) getMaxLogSize() (int64, error) {
	if freeBytes := s.maxBytes*7/8 - s.usedBytes; freeBytes > 0 {
		return min(freeBytes, s.maxBytes/4, networklog.MaxFileSize/2), nil
	}
	return 0, fmt.Errorf("its network logs of the last %d days take %d of their %d bytes, which are %d%% of its capacity",
		prunelog.MinRetention/(24*time.Hour), s.usedBytes, s.maxBytes, 100/capacityDivisor)
}

// isDateLogDue reports whether a notary that attests nothing should write a log with a single checkpoint. An audit takes
// its date from the last log. With an old one, it would require files that members have long removed.
func (s *logSpace) isDateLogDue(wallTime time.Time) bool {
	return s.usedBytes < s.maxBytes && wallTime.Sub(time.Unix(0, s.lastStartedAt)) >= rotationAge
}

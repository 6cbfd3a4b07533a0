package health

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
)

const (
	requestWindow         = time.Minute
	requestBucketDuration = 5 * time.Second
	// maxTalliedMemberCount bounds the memory of a failureTally.
	maxTalliedMemberCount = 1024

	warningFailureShare  = 0.01
	criticalFailureShare = 0.5
	// minCriticalFailureCount keeps a single request to an idle node from making it critical.
	minCriticalFailureCount = 3
)

type talliedMember struct {
	api.BlockingMember
	failureCount int64
}

// failureTally counts the failed requests that each member took part in.
type failureTally map[placement.Position]talliedMember

func (t failureTally) addFailures(member api.BlockingMember, failureCount int64) {
	if earlier, isKnown := t[member.Position]; isKnown || len(t) < maxTalliedMemberCount {
		t[member.Position] = talliedMember{member, earlier.failureCount + failureCount}
	}
}

// listWorstMembers returns up to one group of members, in descending order of failures.
func (t failureTally) listWorstMembers() (members []api.BlockingMember) {
	sorted := slices.SortedFunc(maps.Values(t), func(a, b talliedMember) int {
		return cmp.Or(cmp.Compare(b.failureCount, a.failureCount), a.Position.Compare(b.Position))
	})
	for _, member := range sorted[:min(len(sorted), quorum.GroupSize)] {
		members = append(members, member.BlockingMember)
	}
	return members
}

type requestBucket struct {
	startedAt                  sched.Instant
	successCount, failureCount int64
	members                    failureTally
}

// RequestCounter counts the outcomes of one kind of request within requestWindow. It needs no timer.
// The zero value is ready, and safe for concurrent use.
type RequestCounter struct {
	// newSuccessCount is the successes that are in no bucket yet.
	newSuccessCount atomic.Int64
	mutex           sync.Mutex // protects the fields below
	buckets         []requestBucket
	// Failures before ignoredUntil do not count.
	ignoredUntil sched.Instant
}

// AddSuccess takes no lock and reads no clock. The success dates from the next call of GetOutcomes.
func (c *RequestCounter) AddSuccess() { c.newSuccessCount.Add(1) }

// AddFailure counts a request that has failed at now because of members.
func (c *RequestCounter) AddFailure(now sched.Instant, members []api.BlockingMember) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if now < c.ignoredUntil {
		return
	}
	c.expireBuckets(now)
	bucket := c.getBucket(now)
	bucket.failureCount++
	for _, member := range members {
		bucket.members.addFailures(member, 1)
	}
}

// ForgetFailures discards the failures so far, and those of the requests that are still running at now. Their cause has ended.
func (c *RequestCounter) ForgetFailures(now sched.Instant) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.ignoredUntil = now.Add(api.RequestTimeout)
	for index := range c.buckets {
		c.buckets[index].failureCount = 0
		clear(c.buckets[index].members)
	}
}

func (c *RequestCounter) expireBuckets(now sched.Instant) {
	c.buckets = slices.DeleteFunc(c.buckets, func(bucket requestBucket) bool { return now.Sub(bucket.startedAt) >= requestWindow })
}

func (c *RequestCounter) getBucket(now sched.Instant) *requestBucket {
	if len(c.buckets) == 0 || now.Sub(c.buckets[len(c.buckets)-1].startedAt) >= requestBucketDuration {
		c.buckets = append(c.buckets, requestBucket{startedAt: now, members: failureTally{}})
	}
	return &c.buckets[len(c.buckets)-1]
}

// GetOutcomes returns the outcomes within requestWindow of now.
func (c *RequestCounter) GetOutcomes(now sched.Instant) (outcomes api.RequestOutcomes) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.expireBuckets(now)
	successCount := c.newSuccessCount.Swap(0)
	if successCount > 0 {
		c.getBucket(now).successCount += successCount
	}
	tally := failureTally{}
	for _, bucket := range c.buckets {
		outcomes.SuccessCount += bucket.successCount
		outcomes.FailureCount += bucket.failureCount
		for _, member := range bucket.members.listWorstMembers() {
			tally.addFailures(member, bucket.members[member.Position].failureCount)
		}
	}
	outcomes.Members = tally.listWorstMembers()
	return outcomes
}

// sumOutcomes combines the outcomes that several nodes report.
func sumOutcomes(reported []api.RequestOutcomes) (total api.RequestOutcomes) {
	const maxCount = 1 << 32 // A reported count cannot overflow the sum.
	tally := failureTally{}
	for _, outcomes := range reported {
		failureCount := min(max(outcomes.FailureCount, 0), maxCount)
		total.FailureCount += failureCount
		total.SuccessCount += min(max(outcomes.SuccessCount, 0), maxCount)
		for _, member := range outcomes.Members {
			tally.addFailures(member, failureCount)
		}
	}
	total.Members = tally.listWorstMembers()
	return total
}

// addRequestFailures adds a problem for each kind of request that has failed.
func (l *problemList) addRequestFailures(requests api.RecentRequests) {
	l.addOutcomes(CodeUploadsFailing, "uploads", requests.Uploads)
	l.addOutcomes(CodeReadsFailing, "reads", requests.Reads)
}

// addOwnRequestFailures is addRequestFailures for one node. In a large network, a client that retries a stalled record causes only a warning.
func (l *problemList) addOwnRequestFailures(o Observation) {
	var failures problemList
	failures.addRequestFailures(o.Status.RecentRequests)
	unexplained := listUnexplainedFailures(o.Status.RecentRequests, o.Status.ActiveMemberCount)
	for _, problem := range failures {
		isCritical := slices.ContainsFunc(unexplained, func(other api.Problem) bool { return other.Code == problem.Code && other.Health == api.HealthCritical })
		if problem.Health == api.HealthCritical && !isCritical {
			problem.Health = api.HealthWarning
		}
		*l = append(*l, problem)
	}
}

func (l *problemList) addOutcomes(code api.ProblemCode, kind string, outcomes api.RequestOutcomes) {
	if outcomes.FailureCount == 0 {
		return
	}
	requestCount, verdict := outcomes.SuccessCount+outcomes.FailureCount, api.HealthOK
	switch share := float64(outcomes.FailureCount) / float64(requestCount); {
	case share >= criticalFailureShare && outcomes.FailureCount >= minCriticalFailureCount:
		verdict = api.HealthCritical
	case share >= warningFailureShare:
		verdict = api.HealthWarning
	}
	summary := fmt.Sprintf("%d of %d %s failed in the last minute.", outcomes.FailureCount, requestCount, kind)
	l.add(code, verdict, summary+formatResponsibleMembers(outcomes.Members), "If this lasts, tell the network's authority.")
}

// formatResponsibleMembers returns a sentence with a leading space that names up to one group of members, or nothing.
func formatResponsibleMembers(members []api.BlockingMember) string {
	if len(members) == 0 {
		return ""
	}
	var parts []string
	for _, member := range members[:min(len(members), quorum.GroupSize)] {
		parts = append(parts, fmt.Sprintf("%.12s (%.100s)", member.Position, member.Reason))
	}
	if len(members) > len(parts) {
		parts = append(parts, fmt.Sprintf("and %d more", len(members)-len(parts)))
	}
	return " Members responsible: " + strings.Join(parts, ", ") + "."
}

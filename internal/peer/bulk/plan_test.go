package bulk

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/record"
)

func TestPreferredSourcesReadMostOfAJoin(t *testing.T) {
	const cellCount, cellRecordCount, runningCount = 200, 25, 12
	f, random := newFixture(t, 20, repeatSize(6000, cellCount*cellRecordCount)...), rand.New(rand.NewPCG(1, 1))
	preferred, preferredCount := map[record.Key]*testSource{}, 0
	for _, holder := range f.sources {
		holder.stage.ObserveRead = func(entries []record.Entry, _ []byte) {
			if preferred[entries[0].Key] == holder {
				preferredCount += len(entries)
			}
		}
	}
	cells := slices.Collect(slices.Chunk(f.entries, cellRecordCount))
	for range runningCount {
		f.receiver.Go(func() {
			for len(cells) > 0 {
				job, group := f.buildJob(cells[0]), random.Perm(len(f.sources))[:7]
				var members []*identity.Member
				for _, index := range group {
					members = append(members, f.sources[index].member)
				}
				for _, entry := range job.Entries {
					preferred[entry.Key] = f.sources[group[0]]
				}
				job.ListSources = func() (responders, fallbacks []*identity.Member) { return members, nil }
				job.Lister, cells = members[0], cells[1:]
				f.downloader.RunJob(job)
			}
		})
	}
	isComplete := f.scheduler.RunUntil(f.computeTransferTime(testLinkRate, 0.9), func() bool { return len(f.stored) == len(f.entries) })
	if t.Logf("preferred sources read %d records in %v", preferredCount, f.scheduler.Now()); !isComplete || preferredCount < len(f.entries)*9/10 {
		t.Errorf("%d of %d records arrived at 90%% of the link, %d from preferred sources; expected all and 90%%", len(f.stored), len(f.entries), preferredCount)
	}
}

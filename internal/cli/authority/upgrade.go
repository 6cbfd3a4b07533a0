package authority

import (
	"fmt"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/quorum"
)

// maxOutdatedShare of the members may lose their vote by a higher level. That is the churn of 12 minutes at 5% an hour,
// and no member in a network of fewer than 100.
const maxOutdatedShare = 0.01

// CheckUpgrade returns an error unless survey shows that the network keeps its quorums at level.
func CheckUpgrade(survey api.NetworkStatus, level identity.FeatureLevel) error {
	readyCount, outdatedCount := 0, 0
	for maxLevel, count := range survey.MaxFeatureLevelCounts {
		if maxLevel >= level {
			readyCount += count
		} else {
			outdatedCount += count
		}
	}
	switch {
	case float64(outdatedCount) > maxOutdatedShare*float64(survey.MemberCount):
		return fmt.Errorf("%d of %d members run a version that is too old for feature level %d, and would stop voting",
			outdatedCount, survey.MemberCount, level)
	case survey.UnsurveyedCount > 0 || readyCount*quorum.GroupSize < survey.MemberCount*quorum.Write:
		return fmt.Errorf("only %d of %d members have reported that they support feature level %d", readyCount, survey.MemberCount, level)
	}
	return nil
}

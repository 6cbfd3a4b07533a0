package catchup

import "testing"

func TestOldEvictionNeedsAMajorityOfThePanel(t *testing.T) {
	for tally, expected := range map[tombstoneTally]bool{
		{panelSize: 16, replyCount: 9, agreeingCount: 3, objectingCount: 2}:  true,
		{panelSize: 16, replyCount: 8, agreeingCount: 8}:                     false,
		{panelSize: 16, replyCount: 16, agreeingCount: 2}:                    false,
		{panelSize: 16, replyCount: 16, agreeingCount: 3, objectingCount: 3}: false,
	} {
		if actual := tally.isConfirmed(); actual != expected {
			t.Errorf("%+v.isConfirmed() = %v, expected %v", tally, actual, expected)
		}
	}
}

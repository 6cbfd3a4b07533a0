package archive

import (
	"testing"

	"github.com/fenwick-commons/fenwick/client"
)

func TestFiveProversOfAnUnsavedRecordAreLow(t *testing.T) {
	for isSaved, expected := range map[bool]verdict{false: verdictLow, true: verdictOK} {
		if actual := classifyCheck(client.CopyCheck{Provers: make([]client.Position, 5), Saved: isSaved}, 5); actual != expected {
			t.Errorf("5 provers with saved = %t give %q, expected %q", isSaved, actual, expected)
		}
	}
}

func TestVerdictThatDependsOnUnfinishedChallengesIsUnknown(t *testing.T) {
	check := client.CopyCheck{Provers: make([]client.Position, 5), Saved: true, UnfinishedCount: 1}
	for minCopies, expected := range map[int]verdict{5: verdictOK, 6: verdictUnknown, 7: verdictLow} {
		if actual := classifyCheck(check, minCopies); actual != expected {
			t.Errorf("with minCopies = %d, the verdict is %s, expected %s", minCopies, actual, expected)
		}
	}
}

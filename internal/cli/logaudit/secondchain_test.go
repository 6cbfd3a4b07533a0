package logaudit

import (
	"errors"
	"testing"

	"github.com/fenwick-commons/fenwick/client"
	"github.com/fenwick-commons/fenwick/test/knownbug"
)

// Members keep the whole logs of both leaves, so no deletion is missing. See journal/bugs/second-chain-after-a-leave.md.
func TestKnownBugSecondChainAfterALeaveFailsTheAudit(t *testing.T) {
	secondDraft := newDraft()
	secondDraft.chain = 8
	secondDraft.seeds = [3][]int{{10}, {11}, {12}}
	copies := []keptCopy{newKeptCopy(1, newDraft().sign()), newKeptCopy(2, secondDraft.sign())}
	runAudit := func(incarnation uint64, copies ...keptCopy) error {
		mirror := t.TempDir()
		_, reported := fetchKeptCopies(t, mirror, &client.Member{State: client.StateDeparted, Incarnation: incarnation}, copies...)
		_, err := verifyPaths(mirror)
		return errors.Join(reported, err)
	}
	requireNoError(t, runAudit(1, copies[0]))
	requireNoError(t, runAudit(2, copies[1]))
	knownbug.Expect(t, "second-chain-after-a-leave", runAudit(2, copies...))
}

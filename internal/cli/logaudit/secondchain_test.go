package logaudit

import (
	"errors"
	"regexp"
	"testing"

	"github.com/fenwick-commons/fenwick/client"
	"github.com/fenwick-commons/fenwick/internal/storage/prunelog"
)

func signSecondChain() signedLog {
	return (&draft{pruner: testPruner, chain: 8, seeds: [3][]int{{10}, {11}, {12}}}).sign()
}

// auditLeaver fetches copies into mirror while testPruner has left in incarnation, and verifies the result.
func auditLeaver(t *testing.T, mirror string, incarnation uint64, copies ...keptCopy) (fetchErr, verifyErr error) {
	_, fetchErr = fetchKeptCopies(t, mirror, &client.Member{State: client.StateDeparted, Incarnation: incarnation}, copies...)
	_, verifyErr = verifyPaths(mirror)
	return fetchErr, verifyErr
}

func TestSecondChainAfterALeavePassesTheAudit(t *testing.T) {
	log := newDraft().sign()
	first, second, mirror := newKeptCopy(2, log), newKeptCopy(3, signSecondChain()), t.TempDir()
	requireNoError(t, errors.Join(auditLeaver(t, mirror, 2, first)))
	for _, copies := range [][]keptCopy{{second}, {first, second}, {newKeptCopy(1, log[:1]), newKeptCopy(2, log[2:]), second}} {
		requireNoError(t, errors.Join(auditLeaver(t, t.TempDir(), 3, copies...)))
		requireNoError(t, errors.Join(auditLeaver(t, mirror, 3, copies...)))
	}
	if report := must(verifyPaths(mirror)); report.DeletionCount != 12*draftKeyCount {
		t.Errorf("the mirror has %d deletions, expected the %d of both chains", report.DeletionCount, 12*draftKeyCount)
	}
}

func TestSecondChainExcusesNoLossOfTheFirst(t *testing.T) {
	log, present := newDraft().sign(), client.Member{State: client.StateActive}
	shortened, second := newKeptCopy(1, log), newKeptCopy(2, signSecondChain())
	delete(shortened.files, formatDraftName(2))
	if fetchErr, _ := auditLeaver(t, t.TempDir(), 2, shortened, second); !errors.Is(fetchErr, ErrIncomplete) {
		t.Errorf("with a shortened copy of the first leave the fetch reported %v, expected %v", fetchErr, ErrIncomplete)
	}

	// The node rejoins with its log, continues it, and then starts another.
	mirror, atLeave, keepers := t.TempDir(), newKeptCopy(1, log[:1]), []string{t.TempDir()}
	requireNoError(t, errors.Join(auditLeaver(t, mirror, 1, atLeave)))
	auditedNetwork{pruner: present, keptDirectories: keepers, ownDirectory: log.writeTo(t, t.TempDir())}.requireAudit(t, mirror, 9)
	_, fetchErr := auditedNetwork{pruner: present, keptDirectories: keepers, ownDirectory: signSecondChain().writeTo(t, t.TempDir())}.fetchAll(t, mirror)
	if _, verifyErr := verifyPaths(mirror); !errors.Is(fetchErr, ErrDiscarded) || verifyErr == nil {
		t.Errorf("the fetch reported %v and Verify %v, expected %v and two chains", fetchErr, verifyErr, ErrDiscarded)
	}
}

func TestAcceptedLossCoversOnlyTheStatedMissingCount(t *testing.T) {
	for _, network := range []auditedNetwork{
		{pruner: leftPruner, keptDirectories: []string{t.TempDir()}, missingCount: 18},
		{pruner: client.Member{State: client.StateActive}, ownDirectory: t.TempDir(), missingCount: 18},
	} {
		_, reported := network.fetchAll(t, t.TempDir())
		if !errors.Is(reported, ErrDiscarded) {
			t.Fatalf("the fetch reported %v, expected %v", reported, ErrDiscarded)
		}
		network.accepted = must(prunelog.ParseAcceptedLosses(regexp.MustCompile(`the line "([^"]*)"`).FindStringSubmatch(reported.Error())[1:]))
		_, reported = network.fetchAll(t, t.TempDir())
		requireNoError(t, reported)
		network.missingCount++
		if _, reported := network.fetchAll(t, t.TempDir()); !errors.Is(reported, ErrDiscarded) {
			t.Errorf("after a further loss the fetch reported %v, expected %v", reported, ErrDiscarded)
		}
	}
}

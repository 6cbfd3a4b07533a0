package logaudit

import (
	"errors"
	"testing"

	"github.com/fenwick-commons/fenwick/client"
)

func TestLeaverWithOnlyAMarkerNeedsAKeptLog(t *testing.T) {
	leaver := client.Member{State: client.StateDeparted, Incarnation: 2}
	for name, testCase := range map[string]struct {
		pruner   *client.Member
		copies   []keptCopy
		expected error
	}{
		"lost copies":            {&leaver, nil, ErrDiscarded},
		"unlisted":               {nil, nil, ErrDiscarded},
		"earlier empty manifest": {&leaver, []keptCopy{newKeptCopy(1, nil)}, ErrDiscarded},
		"empty manifest":         {&leaver, []keptCopy{newKeptCopy(2, nil)}, nil},
		"whole log":              {&leaver, []keptCopy{newKeptCopy(2, newDraft().sign())}, nil},
		"evicted":                {&evictedPruner, nil, nil},
	} {
		answered, unanswered := t.TempDir(), t.TempDir()
		auditedNetwork{pruner: client.Member{State: client.StateActive}, ownDirectory: t.TempDir()}.requireAudit(t, answered, 0)
		if _, reported := (auditedNetwork{pruner: client.Member{State: client.StateActive}}).fetchAll(t, unanswered); reported == nil {
			t.Fatal("the fetch reported nothing, expected the member that did not answer")
		}
		for _, mirror := range []string{answered, unanswered} {
			_, firstErr := fetchKeptCopies(t, mirror, testCase.pruner, testCase.copies...)
			if _, expiredErr := fetchKeptCopies(t, mirror, testCase.pruner); !errors.Is(firstErr, testCase.expected) || !errors.Is(expiredErr, testCase.expected) {
				t.Errorf("%s: the fetches reported %v and %v, expected %v", name, firstErr, expiredErr, testCase.expected)
			}
		}
	}
}

func TestEmptyManifestDoesNotExcuseFetchedDeletions(t *testing.T) {
	if _, reported := fetchKeptCopies(t, writeLogAtLeave(t), &leftPruner, newKeptCopy(0, nil)); !errors.Is(reported, ErrDiscarded) {
		t.Errorf("the fetch reported %v, expected ErrDiscarded", reported)
	}
}

func TestDepartedNodeWithoutMarkerNeedsAKeptLog(t *testing.T) {
	for _, pruner := range []*client.Member{&leftPruner, nil} {
		if _, reported := fetchKeptCopies(t, writeLogAtLeave(t), pruner); !errors.Is(reported, ErrDiscarded) {
			t.Errorf("with the record %v, the fetch reported %v, expected ErrDiscarded", pruner, reported)
		}
	}
}

func TestFetchOfOneNodeMarksItsLogAsPending(t *testing.T) {
	mirror := t.TempDir()
	must(fetchLog(t, testPruner, serveDirectory(t, t.TempDir()), mirror))
	if _, reported := fetchKeptCopies(t, mirror, &leftPruner); !errors.Is(reported, ErrDiscarded) {
		t.Errorf("the fetch reported %v, expected ErrDiscarded", reported)
	}
}

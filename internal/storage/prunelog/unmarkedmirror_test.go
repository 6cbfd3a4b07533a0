package prunelog

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/fenwick-commons/fenwick/client"
)

// writeLogWithLeave returns a directory without markers. In the last batch of its log, the pruner is nearer to the keys than a member of the group.
func writeLogWithLeave(t *testing.T) string {
	log := newDraft()
	setGroup(log.files[2][4].intent, testPruner, append(testGroup[:6:6], newTestNode(0xa0)))
	return log.sign().writeTo(t, t.TempDir())
}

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

func TestDepartedNodeInMirrorWithoutMarkers(t *testing.T) {
	for name, testCase := range map[string]struct {
		mirror   string
		pruner   *client.Member
		expected error
	}{
		"fetched after the leave began": {writeLogWithLeave(t), &leftPruner, nil},
		"fetched before the leave":      {writeLogAtLeave(t), &leftPruner, ErrDiscarded},
		"unlisted":                      {writeLogAtLeave(t), nil, nil},
	} {
		for range 2 {
			census, reported := fetchKeptCopies(t, testCase.mirror, testCase.pruner)
			if !errors.Is(reported, testCase.expected) || (len(census.Unmarked) == 1) != (reported == nil) {
				t.Errorf("%s: the fetch reported %v with %+v, expected %v and otherwise a notice", name, reported, census, testCase.expected)
			}
		}
	}
}

func TestFetchOfOneNodeMarksItsLogAsPending(t *testing.T) {
	mirror := t.TempDir()
	_, err := fetchLog(t, testPruner, serveDirectory(t, writeLogWithLeave(t)), mirror)
	requireNoError(t, err)
	if _, reported := fetchKeptCopies(t, mirror, &leftPruner); !errors.Is(reported, ErrDiscarded) {
		t.Errorf("the fetch reported %v, expected ErrDiscarded", reported)
	}
	requireNoError(t, os.Remove(must(filepath.Glob(filepath.Join(mirror, string(markerPending)+"*"+testPruner.certificate.Position.String()+"*")))[0]))
	if _, reported := fetchKeptCopies(t, mirror, &leftPruner); reported != nil {
		t.Errorf("without the marker the fetch reported %v, expected nothing", reported)
	}
}

package logaudit

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/fenwick-commons/fenwick/client"
)

func TestKeptCopyHidesNoArchivedFile(t *testing.T) {
	remaining, longerCopy := newDraft().sign(), newDraft().sign()[:2]
	remaining[0], remaining[1], longerCopy[1] = nil, nil, longerCopy[1][:1+4]
	directory := remaining.writeTo(t, t.TempDir())
	for name, kept := range map[string]string{"equal size": writeLogAtLeave(t), "longer": longerCopy.writeTo(t, t.TempDir())} {
		for _, network := range []auditedNetwork{
			{pruner: client.Member{State: client.StateActive}, ownDirectory: directory, keptDirectories: []string{kept}},
			{pruner: leftPruner, keptDirectories: []string{kept, directory}},
		} {
			if _, reported := network.fetchAll(t, writeLogAtLeave(t)); !errors.Is(reported, ErrDiscarded) {
				t.Errorf("%s, state %s: the fetch reported %v, expected ErrDiscarded", name, network.pruner.State, reported)
			}
		}
	}
}

func TestOutageAccusesNoNode(t *testing.T) {
	longer := newDraft().sign()[:2]
	longer[1] = longer[1][:1+4]
	unreadable := newDraft().sign().writeTo(t, t.TempDir())
	// The server redirects a request for a directory to a path without a handler, so that download fails.
	path := filepath.Join(unreadable, formatDraftName(1))
	requireNoError(t, errors.Join(os.Remove(path), os.Mkdir(path, 0o755)))
	for name, network := range map[string]auditedNetwork{
		"download": {pruner: client.Member{State: client.StateActive}, ownDirectory: unreadable, keptDirectories: []string{longer.writeTo(t, t.TempDir())}},
		"listing":  {pruner: leftPruner, keptDirectories: []string{""}},
	} {
		mirror := writeLogAtLeave(t)
		_, reported := network.fetchAll(t, mirror)
		conflicts := must(filepath.Glob(filepath.Join(mirror, "*"+conflictInfix+"*")))
		if reported == nil || errors.Is(reported, ErrRewritten) || errors.Is(reported, ErrDiscarded) || len(conflicts) > 0 {
			t.Errorf("%s: the fetch reported %v and saved %v, expected only the failed request", name, reported, conflicts)
		}
	}
}

func TestOwnFileThatIsShorterThanAKeptCopyIsReported(t *testing.T) {
	network := auditedNetwork{pruner: client.Member{State: client.StateActive}, ownDirectory: writeLogAtLeave(t), keptDirectories: []string{newDraft().sign()[:2].writeTo(t, t.TempDir())}}
	for _, mirror := range []string{t.TempDir(), writeLogAtLeave(t)} {
		if _, reported := network.fetchAll(t, mirror); !errors.Is(reported, ErrRewritten) {
			t.Errorf("the fetch reported %v, expected ErrRewritten", reported)
		}
	}
}

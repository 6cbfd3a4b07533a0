package prunelog

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/proof"
	"github.com/fenwick-commons/fenwick/internal/core/record"
)

func selectAll(*Deletion) bool { return true }

// writeMixedLog logs three intents whose keys have 7, 6 and 5 proofs: one confirmed, one abandoned and one unconfirmed.
func writeMixedLog(t *testing.T) (directory string, intents [3]Intent) {
	log, directory := openOSLog(t)
	for index, deleted := range []proof.Bitmap{{0b011}, {0}, nil} {
		intent := newIntent(index, 3)
		intent.Proofs[0] = signProof(&intent, testPruner, testGroup[6], proof.Bitmap{0b001})
		intent.Proofs = append(intent.Proofs, signProof(&intent, testPruner, testGroup[0], proof.Bitmap{0b011}))
		intents[index] = intent
		reservation := must(log.Reserve(3))
		requireNoError(t, reservation.AppendIntent(intent))
		if deleted != nil {
			requireNoError(t, reservation.AppendOutcome(deleted, testTime.Add(time.Second)))
		}
		reservation.Release()
		requireNoError(t, log.StartNextFile())
	}
	return directory, intents
}

func TestWriteDeletions(t *testing.T) {
	directory, intents := writeMixedLog(t)
	var output bytes.Buffer
	if lineCount := must(WriteDeletions(t.Context(), &output, []string{directory}, selectAll)); lineCount != 4 {
		t.Fatalf("wrote %d lines, expected 4", lineCount)
	}
	for index, line := range strings.Split(strings.TrimSpace(output.String()), "\n") {
		var actual Deletion
		requireNoError(t, json.Unmarshal([]byte(line), &actual))
		intent := intents[index/2*2]
		expected := Deletion{Key: intent.Keys[index%2], Digest: intent.Digests[index%2], Audit: Audit{
			Pruner: testPruner.certificate.Position, Group: intent.listPositions(), Provers: intent.listPositions()[:7-index%2],
			Nonce: intent.Nonce, ChallengedAt: testTime, DecidedAt: testTime.Add(time.Second), Confirmed: index < 2,
			File: listFiles(directory)[index/2*2], Entry: 1,
		}}
		if !expected.Confirmed {
			expected.DecidedAt = must(newOSSource(expected.File).readFile()).entries[1].wallTime
		}
		if !reflect.DeepEqual(actual, expected) {
			t.Errorf("line %d = %s, expected %s", index, line, must(json.Marshal(expected)))
		}
	}
	if report := must(verifyPaths(directory)); report.DeletionCount != 2 || report.UnconfirmedCount != 2 || report.BatchCount != 3 {
		t.Errorf("report = %+v, expected 2 confirmed and 2 unconfirmed deletions in 3 batches", report)
	}
}

func TestListRecent(t *testing.T) {
	directory, intents := writeMixedLog(t)
	if summaries := must(ListRecent(directory, 1)); len(summaries) != 1 || summaries[0].Nonce != intents[2].Nonce {
		t.Errorf("ListRecent(1) = %+v, expected the last batch", summaries)
	}
	summaries := must(ListRecent(directory, 10))
	expectedRange := record.Range{First: intents[0].Keys[0], Last: intents[0].Keys[1]}
	if len(summaries) != 2 || summaries[1].Range != expectedRange || summaries[1].DeletionCount != 2 || len(summaries[1].Provers) != 7 {
		t.Errorf("ListRecent(10) = %+v, expected 2 batches, of which the older has 2 deletions and 7 provers", summaries)
	}
	if summaries, err := ListRecent(filepath.Join(directory, "missing"), 10); err != nil || len(summaries) != 0 {
		t.Errorf("ListRecent() of a missing directory = %v, %v, expected no batches and no error", summaries, err)
	}
}

func TestVerifyRefusesPathsThatAreNotLogs(t *testing.T) {
	_, directory := openOSLog(t)
	unrelated := t.TempDir()
	writeFile(t, filepath.Join(unrelated, "notes.txt"), []byte("text"))
	oversized := filepath.Join(t.TempDir(), "oversized.log")
	writeFile(t, oversized, bytes.Join(newDraft().sign()[0], nil))
	requireNoError(t, os.Truncate(oversized, MaxFileSize+1))
	for path, expected := range map[string]string{
		filepath.Dir(directory):               "is a data directory",
		unrelated:                             "no *.log file",
		filepath.Join(unrelated, "notes.txt"): "valid prune log preamble",
		filepath.Join(unrelated, "missing"):   "no such file",
		oversized:                             "exceeds the limit",
	} {
		if _, err := verifyPaths(path); !strings.Contains(fmt.Sprint(err), expected) {
			t.Errorf("Verify(%s) = %v, expected %q", path, err, expected)
		}
	}
}

func TestArchivedFilesVerifyWithLiveOnes(t *testing.T) {
	directory, _ := writeMixedLog(t)
	archive := t.TempDir()
	requireNoError(t, os.Rename(listFiles(directory)[0], filepath.Join(archive, "renamed.log")))
	if report := must(verifyPaths(directory, archive)); report.FileCount != 4 || report.DeletionCount != 2 || report.ChainCount != 1 {
		t.Errorf("report = %+v, expected 2 deletions in one chain of 4 files", report)
	}
}

func TestVerifyWhileTheNodeAppends(t *testing.T) {
	const taskCount, batchCount, keyCount = 4, 15, 100
	log, directory := openOSLog(t)
	var writers sync.WaitGroup
	for task := range taskCount {
		writers.Go(func() {
			for index := range batchCount {
				err := logBatch(log, newIntent(task*batchCount+index, keyCount))
				if err == nil && index%5 == 0 {
					err = log.StartNextFile()
				}
				if err != nil {
					t.Error(err)
				}
			}
		})
	}
	defer writers.Wait()
	for deletionCount := int64(0); deletionCount < taskCount*batchCount*keyCount && !t.Failed(); {
		acknowledgedCount := log.GetDeletionCount()
		if deletionCount = must(verifyPaths(directory)).DeletionCount; deletionCount < acknowledgedCount {
			t.Errorf("verified %d deletions, expected at least %d", deletionCount, acknowledgedCount)
		}
	}
}

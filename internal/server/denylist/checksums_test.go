package denylist

import (
	"fmt"
	"log/slog"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/ipfs/go-cid"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/storage/tree"
)

func TestChecksumThatIsNoRecordIsReported(t *testing.T) {
	stored, imported, bare := record.Key{1}, record.Key{2}, record.Key{3}
	valid := fmt.Sprintf("%s  letter.txt\n%s\n%s  # a future upload\n!%s  allowed.pdf\n", stored, bare, bare, bare)
	file, log := createFile(t, valid+imported.String()+" *film.mkv\n"), &strings.Builder{}
	var results map[record.Key]bool
	readCount, absenceErr := 0, api.ErrBusy
	lookUp := func(expected bool) {
		t.Helper()
		results = file.lookUpChecksums(results, func(key record.Key) ([]byte, error) {
			if readCount++; key == stored {
				return nil, nil
			}
			return nil, absenceErr
		}, slog.New(slog.NewTextHandler(log, nil)))
		if actual := file.HasIneffectiveChecksum(); actual != expected {
			t.Errorf("HasIneffectiveChecksum() = %t, expected %t", actual, expected)
		}
	}
	lookUp(false)
	absenceErr = api.ErrNotFound
	lookUp(true)
	lookUp(true)
	if readCount != 3 || strings.Count(log.String(), "\n") != 1 || !strings.Contains(log.String(), "line=5") {
		t.Errorf("%d reads gave the log %q, expected 3 and one entry for line 5", readCount, log)
	}
	must(0, os.WriteFile(file.path, []byte(valid), 0o600))
	must(file.Reload(time.Now()))
	lookUp(false)
}

func TestChecksumOfARecordThatIsAlsoImportedIsReported(t *testing.T) {
	content := strings.Repeat("a", tree.ChunkBytes+1)
	key, blocks := record.ComputeKey([]byte(content)), map[record.Key][]byte{}
	root := must(tree.Importer{Store: func(_ cid.Cid, block record.Record) error { blocks[block.Key] = block.Data; return nil }}.ImportStream(strings.NewReader(content)))
	for _, testCase := range []struct {
		otherLine            string
		isImported, expected bool
	}{{"", false, false}, {"", true, true}, {root.String() + "\n", true, false}} {
		file := createFile(t, key.String()+"  filing.pdf\n"+testCase.otherLine)
		file.lookUpChecksums(nil, func(requested record.Key) ([]byte, error) {
			if requested == key {
				return []byte(content), nil
			} else if testCase.isImported && blocks[requested] != nil {
				return blocks[requested], nil
			}
			return nil, api.ErrNotFound
		}, slog.New(slog.DiscardHandler))
		if actual := file.HasIneffectiveChecksum(); actual != testCase.expected {
			t.Errorf("in case %+v, HasIneffectiveChecksum() = %t", testCase, actual)
		}
	}
}

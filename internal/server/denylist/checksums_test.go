package denylist

import (
	"fmt"
	"log/slog"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/record"
)

func TestChecksumThatIsNoRecordIsReported(t *testing.T) {
	stored, imported, bare := record.Key{1}, record.Key{2}, record.Key{3}
	valid := fmt.Sprintf("%s  letter.txt\n%s\n%s  # a future upload\n!%s  allowed.pdf\n", stored, bare, bare, bare)
	file, log := createFile(t, valid+imported.String()+" *film.mkv\n"), &strings.Builder{}
	var results map[record.Key]bool
	readCount, absenceErr := 0, api.ErrBusy
	lookUp := func(expected bool) {
		t.Helper()
		results = file.lookUpChecksums(results, func(key record.Key) error {
			if readCount++; key == stored {
				return nil
			}
			return absenceErr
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

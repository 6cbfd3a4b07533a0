package logaudit

import (
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/storage/networklog"
	"github.com/fenwick-commons/fenwick/internal/storage/prunelog"
)

func TestFetchSavesItsTime(t *testing.T) {
	directory, startedAt := t.TempDir(), time.Now().Unix()
	_, reported := newChangingNetwork([]networklog.State{networklog.StateActive}).fetchInto(t, directory)
	requireNoError(t, reported)
	content := must(os.ReadFile(filepath.Join(directory, prunelog.FetchTimeFile)))
	if actual, endedAt := must(strconv.ParseInt(strings.TrimSpace(string(content)), 10, 64)), time.Now().Unix(); actual < startedAt || actual > endedAt {
		t.Errorf("the saved time is %d, expected %d to %d", actual, startedAt, endedAt)
	}
}

package denylist

import (
	"os"
	"testing"
	"time"
)

func TestStalledWriterLiftsNoRule(t *testing.T) {
	file, now := createFile(t, cidV0), time.Now()
	writer := must(os.Create(file.path))
	must(file.Reload(now))
	if must(file.Reload(now.Add(time.Hour))); !file.IsDenied(getKey(cidV0), "") {
		t.Error("a file that is open for writing has lifted a rule")
	}
	must(0, writer.Close())
	if must(file.Reload(now.Add(completionDelay))); file.IsDenied(getKey(cidV0), "") {
		t.Errorf("the rule applies %v after the last write, expected it to end", completionDelay)
	}
}

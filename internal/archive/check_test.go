package archive

import (
	"testing"

	"github.com/fenwick-commons/fenwick/client"
)

func TestFiveProversOfAnUnsavedRecordAreLow(t *testing.T) {
	for isSaved, expected := range map[bool]verdict{false: verdictLow, true: verdictOK} {
		if actual := classifyCheck(client.CopyCheck{Provers: make([]client.Position, 5), Saved: isSaved}, 5); actual != expected {
			t.Errorf("5 provers with saved = %t give %q, expected %q", isSaved, actual, expected)
		}
	}
}

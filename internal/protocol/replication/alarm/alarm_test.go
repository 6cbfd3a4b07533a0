package alarm

import (
	"strings"
	"testing"

	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/rules/voting"
)

func TestLossAlarmNamesEachMemberOnce(t *testing.T) {
	first, second := placement.Position{1}, placement.Position{2}
	alarm := describePossibleLoss(record.Range{}, []voting.Tenure{{Position: first, Incarnation: 1}, {Position: second, Incarnation: 1}, {Position: first, Incarnation: 2}})
	if !strings.Contains(alarm, ": 2 evicted or revoked members") || !strings.HasSuffix(alarm, "fenwick revoke --accept-loss "+first.String()+" "+second.String()+`"`) {
		t.Errorf("the alarm is %q, expected it to count and name 2 members", alarm)
	}
}

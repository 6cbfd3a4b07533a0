package bench

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/api"
)

// printedMethodCount is the number of methods in a line of progress.
const printedMethodCount = 8

// callRates has the peer calls per node and second. Its first figure is the total, and the methods follow by descending rate.
type callRates []Figure

// computeCallRates returns the rates of the calls that after counts beyond before, which nodeCount nodes made in duration.
func computeCallRates(before, after []api.Status, nodeCount int, duration time.Duration) callRates {
	counts := map[string]int64{}
	for sign, statuses := range map[int64][]api.Status{-1: before, 1: after} {
		for _, status := range statuses {
			for method, count := range status.PeerCallCounts {
				counts[method] += sign * count
			}
		}
	}
	rates := callRates{{Name: "all"}}
	for method, count := range counts {
		if count > 0 {
			rate := float64(count) / float64(nodeCount) / duration.Seconds()
			rates[0].Value += rate
			rates = append(rates, Figure{method, rate})
		}
	}
	slices.SortFunc(rates[1:], func(a, b Figure) int { return cmp.Or(cmp.Compare(b.Value, a.Value), cmp.Compare(a.Name, b.Name)) })
	return rates
}

func (r callRates) String() string {
	var parts []string
	for _, rate := range r[:min(len(r), 1+printedMethodCount)] {
		parts = append(parts, fmt.Sprintf("%s %.1f", rate.Name, rate.Value))
	}
	return strings.Join(parts, ", ")
}

// addCallRates appends one figure for each of rates.
func (r *Report) addCallRates(rates callRates) {
	for _, rate := range rates {
		r.Add(rate.Name+"_calls_per_node_second", rate.Value)
	}
}

package bench

import (
	"testing"

	"github.com/fenwick-commons/fenwick/internal/storage/prunelog"
)

func TestCheckVerifiedShare(t *testing.T) {
	report := prunelog.Report{DeletionCount: 101, VerifiedGroupCount: 99, UnverifiedBatches: []prunelog.UnverifiedBatch{
		{File: "node-1/prune-log/0.log", DeletionCount: 1}, {File: "node-10/prune-log/0.log", DeletionCount: 1},
	}}
	requireError(t, checkVerifiedShare(report, []*node{{dataDirectory: "node-2"}}), "verify 99 of 101 deletions")
	requireError(t, checkVerifiedShare(report, []*node{{dataDirectory: "node-1"}}), "")
}

package store

import (
	"errors"
	"testing"

	"github.com/fenwick-commons/fenwick/internal/platform/quota"
)

func TestStartSyncsACopiedSegment(t *testing.T) {
	runWithStore(t, Options{}, testCapacityBytes, func(f *fixture) {
		records := makeEqualRecords(1, 100, 1000)
		f.check(f.Put(quota.PriorityRepair, records))
		f.sleep(settleTime)
		f.restart()
		f.sleep(settleTime)
		f.kill()
		if segmentCount := len(f.listSegments()); f.countFooters() != segmentCount {
			t.Fatalf("%d of %d segments are sealed, expected all", f.countFooters(), segmentCount)
		}
		for _, name := range f.listSegments() { // As cp does, without an fsync of the file.
			content := f.readFile(name)
			f.removeFile(name)
			file, err := f.fs.Create(name)
			f.check(err)
			_, err = file.WriteAt(content, 0)
			f.check(errors.Join(err, file.Close()))
		}
		f.check(f.open())
		f.checkContent(records)
		f.kill()
		f.fs = f.fs.CloneDurable()
		f.check(f.open())
		f.checkContent(records)
	})
}

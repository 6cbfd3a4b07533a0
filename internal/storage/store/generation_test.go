package store

import "testing"

func TestOlderStoreIsALossUntilAcknowledged(t *testing.T) {
	runWithStore(t, Options{}, testCapacityBytes, func(f *fixture) {
		records := makeEqualRecords(1, 12, 1000)
		f.putEach(records[:1])
		f.check(f.FlushCatalog())
		older := f.fs.CloneDurable()
		f.putEach(records[1:2])
		f.check(f.FlushCatalog())
		f.options.MinGeneration = f.GetGeneration()
		f.restart()
		f.checkLoss("current store", false)
		f.kill()
		f.fs = older
		for index := 2; index < len(records); index++ { // Neither writes nor starts may hide the loss.
			f.check(f.open())
			f.checkLoss("older store", true)
			f.putEach(records[index : index+1])
			f.check(f.FlushCatalog())
			f.kill()
		}
		f.check(f.open())
		f.AcknowledgeLosses()
		f.sleep(settleTime)
		f.options.MinGeneration = f.GetGeneration()
		f.restart()
		f.checkLoss("after the checkpoint", false)
	})
}

package mutation

import "github.com/fenwick-commons/fenwick/internal/sim"

func init() {
	registerMutations("write", []mutation{
		{"no fsync before a receipt", detectByCheck(sim.CheckDurableReceipt), []edit{
			{"store/writer.go", "err = w.disk.sync(w.file)", "err = nil"},
		}},
		{"write quorum 4", detectByCheck(sim.CheckWriteQuorum), []edit{
			{"quorum/quorum.go", "Write = 5", "Write = 4"},
		}},
	})
}

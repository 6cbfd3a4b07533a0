package mutation

import "github.com/fenwick-commons/fenwick/internal/sim"

func init() {
	registerMutations("catchup", []mutation{
		{"no catch-up", detectByCheck(sim.CheckCatchUp), []edit{
			{"membership/standing.go", "= true, nil, nil", "= false, standing.Responsibility, standing.Responsibility"},
		}},
	})
}

package mutation

func init() {
	registerMutations("lying source", []mutation{})
}

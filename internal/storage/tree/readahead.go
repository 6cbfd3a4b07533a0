package tree

// visitInOrder calls visit with each of items and the result of prepare for it, in order, until visit fails.
// prepare runs concurrently for up to aheadCount items, and may outlast an error.
func visitInOrder[Item, Result any](items []Item, aheadCount int, prepare func(Item) Result, visit func(Item, Result) error) error {
	results := make([]chan Result, min(aheadCount, len(items)))
	start := func(index int) {
		result := make(chan Result, 1)
		results[index%len(results)] = result
		go func() { result <- prepare(items[index]) }()
	}
	for index := range results {
		start(index)
	}
	for index, item := range items {
		result := <-results[index%len(results)]
		if next := index + len(results); next < len(items) {
			start(next)
		}
		if err := visit(item, result); err != nil {
			return err
		}
	}
	return nil
}

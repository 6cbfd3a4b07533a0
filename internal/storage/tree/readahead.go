package tree

// visitInOrder calls visit with each of items and the result of prepare for it, in order, until visit fails.
// prepare runs concurrently for up to aheadCount items, and may outlast an error. It gets no goroutine for an item that isImmediate accepts.
func visitInOrder[Item, Result any](
	isImmediate func(Item) bool, items []Item, aheadCount int, prepare func(Item) Result, visit func(Item, Result) error,
) error {
	results := make([]chan Result, min(aheadCount, len(items)))
	start := func(index int) {
		if results[index%len(results)] = nil; !isImmediate(items[index]) {
			result := make(chan Result, 1)
			results[index%len(results)] = result
			go func() { result <- prepare(items[index]) }()
		}
	}
	for index := range results {
		start(index)
	}
	for index, item := range items {
		var result Result
		if prepared := results[index%len(results)]; prepared != nil {
			result = <-prepared
		} else {
			result = prepare(item)
		}
		if next := index + len(results); next < len(items) {
			start(next)
		}
		if err := visit(item, result); err != nil {
			return err
		}
	}
	return nil
}

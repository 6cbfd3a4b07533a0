package memberview

import "sync"

// maxMemoCount is several times the cells of a node on 32 rings.
const maxMemoCount = 1024

// memo caches up to maxMemoCount results of a pure function. The zero value is empty.
type memo[Key comparable, Value any] struct {
	mutex  sync.Mutex // protects values
	values map[Key]Value
}

// getOrCompute returns the cached value of key, or else caches the result of compute, which must not block.
func (m *memo[Key, Value]) getOrCompute(key Key, compute func() Value) Value {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	value, isCached := m.values[key]
	if !isCached {
		if m.values == nil || len(m.values) == maxMemoCount {
			m.values = map[Key]Value{}
		}
		value = compute()
		m.values[key] = value
	}
	return value
}

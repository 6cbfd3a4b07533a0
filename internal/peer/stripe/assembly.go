package stripe

import "sync"

// Layout divides Size bytes into parts of PartSize bytes, of which the last may be shorter.
type Layout struct{ Size, PartSize int }

// CountParts returns the number of parts.
func (l Layout) CountParts() int { return (l.Size + l.PartSize - 1) / l.PartSize }

// GetBounds returns the offsets of the first byte of a part, and of the byte after it.
func (l Layout) GetBounds(partIndex int) (start, end int) {
	return partIndex * l.PartSize, min((partIndex+1)*l.PartSize, l.Size)
}

// Assembly collects the parts of a record. It keeps the first copy of each, and is safe for concurrent use.
type Assembly struct {
	Layout

	mutex sync.Mutex // protects the fields below
	// data is nil before the first part, and hasPart after Discard.
	data                        []byte
	hasPart                     []bool
	missingCount, receivedBytes int
}

// NewAssembly returns an assembly that allocates layout.Size bytes at its first part.
func NewAssembly(layout Layout) *Assembly {
	return &Assembly{Layout: layout, hasPart: make([]bool, layout.CountParts()), missingCount: layout.CountParts()}
}

// AddPart copies part. It returns false if the layout has no part of that index and length, or after Discard.
func (a *Assembly) AddPart(partIndex int, part []byte) bool {
	start, end := a.GetBounds(partIndex)
	if partIndex < 0 || start >= end || len(part) != end-start {
		return false
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.hasPart == nil {
		return false
	}
	if a.data == nil {
		a.data = make([]byte, a.Size)
	}
	if !a.hasPart[partIndex] {
		a.receivedBytes += copy(a.data[start:], part)
		a.hasPart[partIndex] = true
		a.missingCount--
	}
	return true
}

// GetPart returns a part, which the caller must not modify, or nil if it is missing.
func (a *Assembly) GetPart(partIndex int) []byte {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if partIndex < 0 || partIndex >= len(a.hasPart) || !a.hasPart[partIndex] {
		return nil
	}
	start, end := a.GetBounds(partIndex)
	return a.data[start:end:end]
}

// CountMissing returns the number of missing parts.
func (a *Assembly) CountMissing() int {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.missingCount
}

// GetData returns the unverified record, or nil while a part is missing.
func (a *Assembly) GetData() []byte {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.missingCount > 0 {
		return nil
	}
	return a.data
}

// CountReceivedBytes returns the size of the distinct parts that were added.
func (a *Assembly) CountReceivedBytes() int {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.receivedBytes
}

// Discard frees the parts, which are all missing from then on.
func (a *Assembly) Discard() {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.data, a.hasPart, a.missingCount = nil, nil, a.CountParts()
}

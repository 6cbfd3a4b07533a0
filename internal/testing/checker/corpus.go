package checker

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
)

const (
	markerSize    = 8
	minRecordSize = 1 << 10
	maxRecordSize = 4 << 20
)

// corpus generates the records of a seed. A record is the seed's marker, its index and incompressible bytes,
// so the checker can find it in a store's files without knowing their format.
type corpus struct {
	seed   uint64
	marker []byte
	// isFullSize selects the record sizes of the target network.
	isFullSize bool
}

func newCorpus(seed uint64, isFullSize bool) corpus {
	hash := sha256.Sum256(fmt.Appendf(nil, "fenwick-check marker %d", seed))
	return corpus{seed: seed, marker: hash[:markerSize], isFullSize: isFullSize}
}

// generateRecord returns a record of lognormal size with a median of 2 KiB, or, once in 1,000, of 64 KiB to 4 MiB.
// Full-size records have a median of 64 KiB and a mean of 195 kB.
func (c corpus) generateRecord(index uint64) []byte {
	source := rand.NewChaCha8(sha256.Sum256(fmt.Appendf(nil, "fenwick-check record %d %d", c.seed, index)))
	random := rand.New(source)
	size := 2048 * math.Exp(random.NormFloat64())
	if c.isFullSize {
		size = (64 << 10) * math.Exp(1.5*random.NormFloat64())
	} else if random.IntN(1000) == 0 {
		size = (64 << 10) * math.Pow(64, random.Float64())
	}
	data := make([]byte, min(max(int(size), minRecordSize), maxRecordSize))
	_, _ = source.Read(data) // never fails
	copy(data, c.marker)
	binary.BigEndian.PutUint64(data[markerSize:], index)
	return data
}

// findRecords calls visit for each intact record that content holds contiguously.
func (c corpus) findRecords(content []byte, visit func(offset int, data []byte)) {
	for offset := 0; ; offset += markerSize {
		skipped := bytes.Index(content[offset:], c.marker)
		if offset += skipped; skipped < 0 || offset+minRecordSize > len(content) {
			return
		}
		data := c.generateRecord(binary.BigEndian.Uint64(content[offset+markerSize:]))
		if bytes.HasPrefix(content[offset:], data) {
			visit(offset, data)
		}
	}
}

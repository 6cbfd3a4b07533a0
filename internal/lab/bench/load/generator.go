// Package load generates records, sends timed requests to a list of gateways, and remembers what was acknowledged.
// It knows nothing about the deployment behind the gateways.
package load

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/sha256"
	"encoding/binary"
	"hash"
	"math"
	"math/rand/v2"
	"slices"
	"sync/atomic"

	"github.com/fenwick-commons/fenwick/internal/core/record"
)

// MeanMixedSize is the approximate mean of DrawMixedSize in bytes.
const MeanMixedSize = 4500

// MeanFullSize is the approximate mean of DrawFullSize in bytes.
const MeanFullSize = 195_000

// SizeDistribution draws a record size in bytes.
type SizeDistribution func(random *rand.Rand) int

// NewFixedSize returns the distribution that always draws size.
func NewFixedSize(size int) SizeDistribution { return func(*rand.Rand) int { return size } }

// DrawMixedSize is lognormal with median 2 KiB and sigma 1, and at least 1 KiB,
// except that 0.1% of sizes are log-uniform from 64 KiB to 4 MiB.
func DrawMixedSize(random *rand.Rand) int {
	if random.Float64() < 0.001 {
		return int((64 << 10) * math.Pow(record.MaxSize/(64<<10), random.Float64()))
	}
	return int(min(max(2048*math.Exp(random.NormFloat64()), 1024), record.MaxSize))
}

// DrawFullSize is lognormal with median 64 KiB and sigma 1.5, from 1 KiB to 4 MiB.
func DrawFullSize(random *rand.Rand) int {
	return int(min(max((64<<10)*math.Exp(1.5*random.NormFloat64()), 1024), record.MaxSize))
}

// Generator derives distinct, incompressible records from a seed. It is safe for concurrent use.
type Generator struct {
	seed   uint64
	block  cipher.Block
	serial atomic.Uint64
}

// NewGenerator returns a generator whose sequence of records depends only on seed.
func NewGenerator(seed uint64) *Generator {
	key := sha256.Sum256(binary.BigEndian.AppendUint64(nil, seed))
	block, err := aes.NewCipher(key[:16])
	if err != nil {
		panic(err) // 16 bytes is a valid key length
	}
	return &Generator{seed: seed, block: block}
}

// GenerateRecord returns the next record, reusing the capacity of buffer.
func (g *Generator) GenerateRecord(sizes SizeDistribution, buffer []byte) record.Record {
	return g.deriveRecord(g.serial.Add(1), sizes, buffer)
}

// SkipRecords advances the sequence by recordCount records.
func (g *Generator) SkipRecords(recordCount int) { g.serial.Add(uint64(recordCount)) }

func (g *Generator) deriveRecord(serial uint64, sizes SizeDistribution, buffer []byte) record.Record {
	var counter [aes.BlockSize]byte
	binary.BigEndian.PutUint64(counter[:], serial)
	size := sizes(rand.New(rand.NewPCG(g.seed, serial*0x9e3779b97f4a7c15)))
	data := slices.Grow(buffer[:0], size)[:size]
	clear(data)
	cipher.NewCTR(g.block, counter[:]).XORKeyStream(data, data)
	return record.New(data)
}

// GenerateRecordIn returns the next record whose key is in keys. The cost is inversely proportional to the width of keys.
func (g *Generator) GenerateRecordIn(keys record.RangeSet, sizes SizeDistribution, buffer []byte) record.Record {
	// A cell on one of many rings takes thousands of attempts, so each one changes and hashes only the last 8 bytes.
	item, prefixHash := g.GenerateRecord(sizes, buffer), sha256.New().(hash.Cloner)
	prefix, counter := item.Data[:len(item.Data)-8], item.Data[len(item.Data)-8:]
	prefixHash.Write(prefix)
	for !keys.Contains(item.Key) {
		binary.BigEndian.PutUint64(counter, binary.BigEndian.Uint64(counter)+1)
		attempt, _ := prefixHash.Clone() // SHA-256 can always be cloned.
		attempt.Write(counter)
		attempt.Sum(item.Key[:0])
	}
	return item
}

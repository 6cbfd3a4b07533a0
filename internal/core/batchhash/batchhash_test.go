package batchhash

import (
	"crypto/hmac"
	"crypto/sha256"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"golang.org/x/sys/unix"
)

func drawMessages(seed byte, count int, drawSize func(random *rand.Rand, index int) int) (messages [][]byte, byteCount int) {
	source := rand.NewChaCha8([32]byte{seed})
	random := rand.New(source)
	for index := range count {
		message := make([]byte, drawSize(random, index))
		_, _ = source.Read(message)
		messages, byteCount = append(messages, message), byteCount+len(message)
	}
	return messages, byteCount
}

func drawMixedSize(random *rand.Rand, _ int) int {
	return max(1024, int(2048*math.Exp(random.NormFloat64())))
}

func checkSums(t *testing.T, key [32]byte, messages [][]byte) {
	t.Helper()
	plain, keyed := NewSHA256(), NewHMAC(key)
	keyed.ComputeSums(messages[len(messages)/2:]) // A hasher keeps no state between calls.
	sums, macs := plain.ComputeSums(messages), keyed.ComputeSums(messages)
	for index, message := range messages {
		mac := hmac.New(sha256.New, key[:])
		mac.Write(message)
		if sums[index] != sha256.Sum256(message) || macs[index] != Sum(mac.Sum(nil)) {
			t.Fatalf("message %d of %d, with %d bytes: SHA-256 %x or HMAC %x differs from the standard library's", index, len(messages), len(message), sums[index], macs[index])
		}
	}
	if len(sums) != len(messages) {
		t.Fatalf("%d sums, expected %d", len(sums), len(messages))
	}
}

// listKernelSets returns each subset of the supported kernels.
func listKernelSets() [][]kernel {
	sets := [][]kernel{nil}
	for _, added := range listKernels() {
		for _, set := range sets {
			sets = append(sets, append(slices.Clone(set), added))
		}
	}
	return sets
}

func TestSumsMatchStandardLibrary(t *testing.T) {
	defer func() { kernels = listKernels() }()
	for _, kernels = range listKernelSets() {
		everySize, _ := drawMessages(0, 400, func(_ *rand.Rand, index int) int { return index })
		checkSums(t, [32]byte{1}, everySize)
		for count := range 70 {
			for _, drawSize := range []func(*rand.Rand, int) int{
				drawMixedSize,
				func(*rand.Rand, int) int { return 2 * count },
				func(random *rand.Rand, _ int) int { return random.IntN(1 << random.IntN(19)) },
			} {
				messages, _ := drawMessages(byte(count), count, drawSize)
				checkSums(t, sha256.Sum256([]byte{byte(count)}), messages)
			}
		}
	}
}

func TestNoReadPastMessageEnd(t *testing.T) {
	pageSize := unix.Getpagesize()
	pages, err := unix.Mmap(-1, 0, 2*pageSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
	if err == nil {
		defer func() { _ = unix.Munmap(pages) }()
		err = unix.Mprotect(pages[pageSize:], unix.PROT_NONE)
	}
	if err != nil {
		t.Fatal(err)
	}
	var messages [][]byte
	for size := 0; size <= 1024; size += 16 {
		messages = append(messages, pages[pageSize-size:pageSize])
		checkSums(t, [32]byte{}, messages)
	}
}

func FuzzComputeSums(f *testing.F) {
	f.Add(make([]byte, 1000), []byte{0, 55, 56, 63, 64, 65, 119, 120, 128, 100, 100, 100})
	f.Fuzz(func(t *testing.T, data, sizes []byte) {
		var messages [][]byte
		for _, size := range sizes {
			count := min(int(size), len(data))
			messages, data = append(messages, data[:count]), data[count:]
		}
		checkSums(t, sha256.Sum256(sizes), messages)
	})
}

func BenchmarkHMAC(b *testing.B) {
	defer func() { kernels = listKernels() }()
	for _, size := range []int{0, 1 << 10, 4 << 10, 32 << 10, 256 << 10} {
		name, count, drawSize := "mixed", 150, drawMixedSize
		if size > 0 {
			name, count, drawSize = fmt.Sprint(size), 512<<10/size, func(*rand.Rand, int) int { return size }
		}
		messages, byteCount := drawMessages(1, count, drawSize)
		for _, kernels = range listKernelSets() {
			b.Run(fmt.Sprintf("size=%s/kernels=%v", name, kernels), func(b *testing.B) {
				hasher := NewHMAC([32]byte{})
				b.SetBytes(int64(byteCount))
				for b.Loop() {
					hasher.ComputeSums(messages)
				}
			})
		}
	}
}

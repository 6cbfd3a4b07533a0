package pagedarray

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestVersionsAreIndependent(t *testing.T) {
	const length = 5 * pageLength
	random := rand.New(rand.NewPCG(1, 0))
	arrays, expected := []Array[int]{{}}, [][length]int{{}}
	for range 50 {
		parent := random.IntN(len(arrays))
		editor, elements := arrays[parent].Edit(), expected[parent]
		for range 2 { // The editor continues after a Freeze.
			for range random.IntN(4) {
				index := random.IntN(length)
				elements[index] = random.Int()
				editor.Set(index, elements[index])
			}
			arrays, expected = append(arrays, editor.Freeze()), append(expected, elements)
		}
	}
	for version, array := range arrays {
		other := random.IntN(len(arrays))
		unshared := slices.Collect(array.WalkUnshared(arrays[other]))
		for index, element := range expected[version] {
			if array.Get(index) != element {
				t.Fatalf("version %d has %d at index %d, expected %d", version, array.Get(index), index, element)
			}
			if element != expected[other][index] && !slices.Contains(unshared, index) {
				t.Fatalf("WalkUnshared omits index %d, at which versions %d and %d differ", index, version, other)
			}
		}
	}
}

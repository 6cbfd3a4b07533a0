//go:build !amd64

package batchhash

func listKernels() []kernel { return nil }

func compress(int, *laneState, *[maxLaneCount]*byte, *[maxLaneCount]int, int) {
	panic("batchhash: compress called on an architecture without lanes")
}

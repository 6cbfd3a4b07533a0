//go:build !amd64

package batchhash

var hasLanes = false

func compress(*laneState, *[laneCount]*byte, *[laneCount]int, int) {
	panic("batchhash: compress called on an architecture without lanes")
}

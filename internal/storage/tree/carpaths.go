package tree

import (
	"fmt"

	"github.com/ipfs/boxo/ipld/unixfs"
)

// maxCheckedPathBytes exceeds the path of any request. Source.CheckPath gets a longer path, but none below it.
const maxCheckedPathBytes = 32 << 10

// pathChecker passes the paths of a depth-first walk to Source.CheckPath. They share one buffer, so a length identifies each ancestor's.
type pathChecker struct {
	check func(path string) error
	path  []byte
}

// checkName checks name in the directory whose path has parentLength bytes, and returns the length of its own path.
// An empty name continues the parent's entry.
func (c *pathChecker) checkName(parentLength int, name string) (length int, err error) {
	if c.check == nil || name == "" || parentLength > maxCheckedPathBytes {
		return parentLength, nil
	}
	if c.path = c.path[:parentLength]; parentLength > 0 {
		c.path = append(c.path, '/')
	}
	c.path = append(c.path, name[:min(len(name), maxCheckedPathBytes)]...)
	return len(c.path), c.check(string(c.path))
}

// checkNames checks the path that consists of names, and each path that leads to it. It returns the path's length.
func (c *pathChecker) checkNames(names []string) (length int, err error) {
	if c.check != nil {
		err = c.check("")
	}
	for index := 0; index < len(names) && err == nil; index++ {
		length, err = c.checkName(length, names[index])
	}
	return length, err
}

// getIndexLength returns the number of bytes that precede an entry's name in the links of block, which only a shard has.
func (c *pathChecker) getIndexLength(block carBlock) int {
	if c.check == nil {
		return 0
	}
	metadata, _ := decodeUnixFS(block.id, block.data) // Any other block is no shard.
	if metadata.GetType() != unixfs.THAMTShard {
		return 0
	}
	return getShardIndexLength(metadata.GetFanout())
}

func getShardIndexLength(fanout uint64) int { return len(fmt.Sprintf("%X", fanout-1)) }

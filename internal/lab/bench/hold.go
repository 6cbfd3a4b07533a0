package bench

import (
	"os"
	"path/filepath"
)

// holdFileName is the file whose presence in a data directory keeps the node from starting audits.
const holdFileName = "prune-hold"

// holdPruning needs a cluster whose clusterOptions.holdFile is holdFileName.
func holdPruning(nodes []*node) error {
	return visitNodes(nodes, maxParallelCalls, func(_ int, current *node) error {
		return os.WriteFile(filepath.Join(current.dataDirectory, holdFileName), nil, 0o600)
	})
}

func releasePruning(nodes []*node) error {
	return visitNodes(nodes, maxParallelCalls, func(_ int, current *node) error {
		return os.Remove(filepath.Join(current.dataDirectory, holdFileName))
	})
}

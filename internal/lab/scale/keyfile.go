package scale

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/fenwick-commons/fenwick/client"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/lab/devnet"
)

const savedDirectory, heldDirectory = "saved", "held"

// addKeyFile writes keys to a new file in directory. It does not sync, because a lost key is only one that is not checked.
func addKeyFile(directory string, keys []record.Key) error {
	if err := os.MkdirAll(directory, 0o755); err != nil || len(keys) == 0 {
		return err
	}
	content := make([]byte, 0, len(keys)*record.KeySize)
	for _, key := range keys {
		content = append(content, key[:]...)
	}
	return os.WriteFile(filepath.Join(directory, record.ComputeKey(content).String()), content, 0o644)
}

// readKeyFiles returns the distinct keys in directory, in ascending order. It skips a file that a power loss has damaged.
func readKeyFiles(directory string) (keys []record.Key, err error) {
	files, err := os.ReadDir(directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	for _, file := range files {
		content, err := os.ReadFile(filepath.Join(directory, file.Name()))
		if err != nil {
			return nil, err
		} else if record.ComputeKey(content).String() != file.Name() {
			continue
		}
		for key := range slices.Chunk(content, record.KeySize) {
			keys = append(keys, record.Key(key))
		}
	}
	slices.SortFunc(keys, record.Key.Compare)
	return slices.Compact(keys), nil
}

func listKeys(entries []record.Entry) []record.Key {
	keys := make([]record.Key, len(entries))
	for index, entry := range entries {
		keys[index] = entry.Key
	}
	return keys
}

// fetchHeldKeys returns the keys on node, in ascending order.
func fetchHeldKeys(ctx context.Context, node devnet.Node) ([]record.Key, error) {
	connection, err := node.NewClient(client.WithRetries(0))
	if err != nil {
		return nil, err
	}
	defer connection.Close()
	keys, err := connection.ListLocalKeys(ctx)
	slices.SortFunc(keys, record.Key.Compare)
	return keys, err
}

// saveHeldKeys notes what each running node holds, so that the audit can require a log entry for each of those copies that vanishes.
func (h *Host) saveHeldKeys(ctx context.Context) error {
	nodes, err := h.listNodes(devnet.ProcessRunning)
	return errors.Join(err, visitNodes(nodes, func(node devnet.Node) error {
		keys, err := fetchHeldKeys(ctx, node)
		if err != nil {
			return err
		}
		return addKeyFile(h.getPath(heldDirectory, node.Name), keys)
	}))
}

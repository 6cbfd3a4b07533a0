package checker

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"
)

// keyListFileName is the output of `fenwick store list` in a node's collected directory.
const keyListFileName = "keys.txt"

// Verify judges a history file. disksDirectory, if not empty, has one subdirectory per node, named by its position,
// with copies of its log in directories whose names start with "prune-log". A keys.txt there, taken after the
// recording ended, is the node's final inventory. networkPath is needed only with disksDirectory.
func Verify(historyPath, networkPath, disksDirectory string, clockSkew time.Duration) (*Report, error) {
	history, err := ReadHistory(historyPath)
	if err != nil {
		return nil, err
	}
	if disksDirectory == "" {
		return Judge(history, nil, clockSkew), nil
	}
	authority, err := readAuthority(networkPath)
	if err != nil {
		return nil, err
	}
	nodes, err := os.ReadDir(disksDirectory)
	if err != nil {
		return nil, err
	}
	var logs []PruneLog
	for _, node := range nodes {
		directory := filepath.Join(disksDirectory, node.Name())
		var position Hash
		if err := position.UnmarshalText([]byte(node.Name())); err != nil {
			return nil, fmt.Errorf("%s is not named by a node's position: %w", directory, err)
		}
		entries, err := os.ReadDir(directory)
		if err != nil {
			return nil, err
		}
		for _, entry := range entries {
			if strings.HasPrefix(entry.Name(), logDirectoryName) {
				logs = append(logs, readPruneLog(filepath.Join(directory, entry.Name()), authority))
			}
		}
		text, err := os.ReadFile(filepath.Join(directory, keyListFileName))
		if errors.Is(err, fs.ErrNotExist) {
			continue
		}
		keys, parseErr := parseKeyList(text)
		if err = errors.Join(err, parseErr); err != nil {
			return nil, fmt.Errorf("read %s in %s: %w", keyListFileName, directory, err)
		}
		history.Inventories = append(history.Inventories, Inventory{Interval: Interval{endOfTime, endOfTime}, Node: position, Source: SourceDisk, Keys: keys, Final: true})
	}
	return Judge(history, logs, clockSkew), nil
}

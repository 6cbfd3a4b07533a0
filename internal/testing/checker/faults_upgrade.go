package checker

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"time"
)

const (
	kindUpgrade = "upgrade"
	// A node is killed startupKillCount times during its start, after delays that grow from minStartupKillDelay to maxStartupKillDelay.
	startupKillCount    = 12
	minStartupKillDelay = 10 * time.Millisecond
	maxStartupKillDelay = 300 * time.Millisecond
)

// ErrUpgradeUnavailable reports that a scenario with an upgrade cannot run.
var ErrUpgradeUnavailable = errors.New("scenario needs the binary of the previous release, and one ring")

// prepareUpgrade makes the devnet run the previous binary, by way of a symbolic link that injectUpgrade replaces.
func (h *harness) prepareUpgrade() error {
	if h.scenario.PreviousBinary == "" || h.scenario.RingCount > 1 {
		return ErrUpgradeUnavailable
	}
	h.scenario.RingCount = 0 // The first release has no --rings.
	h.devnet.binary = filepath.Join(h.directory, "fenwick-current")
	return h.selectBinary(h.scenario.PreviousBinary)
}

func (h *harness) selectBinary(binary string) error {
	binary, err := filepath.Abs(binary)
	if err != nil {
		return err
	}
	return errors.Join(os.Symlink(binary, h.devnet.binary+".next"), os.Rename(h.devnet.binary+".next", h.devnet.binary))
}

// injectUpgrade stops the nodes and switches to the binary under test. It kills each node during its first starts, and then
// all of them spec.Repeat times, each time after up to spec.Duration. No node may fetch a record that it had before.
func (i *injection) injectUpgrade(ctx context.Context) error {
	previousKeys := make([]map[Hash]bool, len(i.nodes))
	err := i.applyFault(EffectStopped,
		func() error { return i.killNodes(ctx, i.nodes) },
		func() error {
			err := runConcurrently(len(i.nodes), func(index int) error {
				keys, err := i.devnet.listStoredKeys(ctx, i.nodes[index])
				previousKeys[index] = makeSet(keys)
				return err
			})
			err = errors.Join(err, i.recordDisks(ctx, i.nodes, false), i.selectBinary(i.binary))
			// One at a time, so that no peer can replace a record that a start has lost.
			for _, node := range i.nodes {
				err = errors.Join(err, i.killDuringStartup(ctx, node))
			}
			return errors.Join(err, i.recordDisks(ctx, i.nodes, false))
		},
		func() error { return i.startNodes(ctx) })
	for round := 0; round <= i.spec.Repeat && err == nil; round++ {
		uptime := i.spec.Duration.Duration
		if round < i.spec.Repeat {
			uptime = time.Duration(i.random.Float64() * float64(uptime))
		}
		err = errors.Join(sleepContext(ctx, uptime), i.checkFetchedBytes(ctx, previousKeys))
		if round < i.spec.Repeat {
			err = errors.Join(err, i.restartNodes(ctx, 0, nil))
		}
	}
	return err
}

func (i *injection) killDuringStartup(ctx context.Context, node process) error {
	for round := range startupKillCount {
		factor := math.Pow(float64(maxStartupKillDelay/minStartupKillDelay), (float64(round)+i.random.Float64())/startupKillCount)
		runContext, cancel := context.WithTimeout(ctx, time.Duration(factor*float64(minStartupKillDelay)))
		_, err := runCommand(runContext, i.binary, "node", "--data-dir", node.DataDirectory)
		wasKilled := runContext.Err() != nil
		if cancel(); !wasKilled {
			return errors.Join(fmt.Errorf("%s exited by itself at start %d", node.Name, round+1), err)
		}
	}
	return nil
}

// checkFetchedBytes fails if a node has fetched more bytes since its start than the records that it has gained since previousKeys can explain.
func (i *injection) checkFetchedBytes(ctx context.Context, previousKeys []map[Hash]bool) error {
	fetchedBytes, inventories := make([]int64, len(i.nodes)), make([]Inventory, len(i.nodes))
	if err := runConcurrently(len(i.nodes), func(index int) error {
		status, err := i.observer.client.fetchStatus(ctx, i.nodes[index].getGateway().url)
		if err = errors.Join(err, sleepContext(ctx, settlePollInterval)); err == nil { // A fetched record is listed only once it is durable.
			fetchedBytes[index] = status.FetchedBytes
			inventories[index], err = i.observer.client.fetchInventory(ctx, i.nodes[index].getGateway(), SourceGateway)
		}
		return err
	}); err != nil {
		return err
	}
	sizes := map[Hash]int64{}
	for index := range i.workload.getWrittenCount() {
		data := i.workload.corpus.generateRecord(index)
		sizes[sha256.Sum256(data)] = int64(len(data))
	}
	for index, node := range i.nodes {
		var gainedBytes int64
		for _, key := range inventories[index].Keys {
			if !previousKeys[index][key] {
				gainedBytes += sizes[key]
			}
		}
		if fetchedBytes[index] > gainedBytes {
			i.recordIncident(ctx, fmt.Errorf("%s fetched %d bytes after the upgrade, but its new records have %d", node.Name, fetchedBytes[index], gainedBytes))
		}
	}
	return nil
}

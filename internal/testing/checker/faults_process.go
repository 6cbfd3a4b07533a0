package checker

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"
)

// corruptedRecordCount is how many records "corrupt" alters on each node.
const corruptedRecordCount = 20

// repeatFault calls apply spec.Repeat times, with spec.Duration in between.
func (i *injection) repeatFault(ctx context.Context, apply func() error) error {
	err := apply()
	for round := 1; round < i.spec.Repeat && err == nil; round++ {
		err = errors.Join(sleepContext(ctx, i.spec.Duration.Duration), apply())
	}
	return err
}

func (i *injection) injectKill(ctx context.Context) error {
	return i.repeatFault(ctx, func() error { return i.restartNodes(ctx, i.spec.Duration.Duration, nil) })
}

func (i *injection) injectAddressChange(ctx context.Context) error {
	return i.restartNodes(ctx, i.spec.Duration.Duration, nil, "--new-address")
}

func (i *injection) injectPause(ctx context.Context) error {
	return i.repeatFault(ctx, func() error { return i.pauseNodes(ctx, i.waitForDuration(ctx)) })
}

// pauseNodes keeps the fault's nodes paused while hold runs. It sends them requests again just before they resume,
// so that some are answered before any timer has run.
func (i *injection) pauseNodes(ctx context.Context, hold func() error) error {
	var pausedAt time.Time
	return i.applyFault(EffectPaused,
		func() error { i.removeGateways(i.nodes); return i.devnet.applyToNodes(ctx, "pause", i.nodes) },
		func() error { pausedAt = time.Now(); return hold() },
		func() error {
			if i.returnedAt = (time.Time{}); time.Since(pausedAt) > i.header.getLeaseDuration() {
				i.returnedAt = time.Now()
			}
			for _, node := range i.nodes {
				i.roster.addGateway(node.getGateway())
			}
			return i.devnet.applyToNodes(ctx, "resume", i.nodes)
		})
}

// injectJoin adds nodes. With "adjacent", their positions are consecutive, in the same gap of one ring.
func (i *injection) injectJoin(ctx context.Context) error {
	i.addMutex.Lock()
	defer i.addMutex.Unlock()
	defer i.restartReclaimTimer()
	joinedAt := time.Now()
	arguments := []string{"--capacity", "1GiB", "--count", fmt.Sprint(max(i.spec.Count, 1))}
	var err error
	if i.spec.Select != selectAdjacent {
		_, err = i.devnet.runSubcommand(ctx, "add", arguments...)
	}
	for index := 0; i.spec.Select == selectAdjacent && index < max(i.spec.Count, 1) && err == nil; index++ {
		position := i.point
		position[2], position[8], position[9] = position[2]+byte(index), byte(i.random.Uint32()), byte(i.random.Uint32())
		_, err = i.devnet.runSubcommand(ctx, "add", append(arguments[:2:2], "--position", position.Hex())...)
	}
	current, listErr := i.devnet.listProcesses(ctx)
	for _, node := range current {
		if _, isKnown := i.pool.getProcess(node.Position); !isKnown {
			i.nodes = append(i.nodes, node)
			i.pool.updateProcess(node)
			i.recorder.appendEvent(event{Node: node.describeNode(joinedAt)})
			i.roster.addGateway(node.getGateway())
		}
	}
	i.logger.Printf("%s: joining %v", i.spec.Kind, listProcessNames(i.nodes))
	return errors.Join(err, listErr)
}

// recordDeparture removes the fault's nodes for good. They count against their groups for holdTime.
func (i *injection) recordDeparture(holdTime time.Duration) {
	i.logger.Printf("%s: departing %v", i.spec.Kind, listProcessNames(i.nodes))
	i.removeGateways(i.nodes)
	i.recordFault(Fault{Interval: Interval{time.Now(), endOfTime}, Effect: EffectDeparted})
	for _, node := range i.nodes {
		i.pool.markDeparted(node.Position)
		time.AfterFunc(holdTime, func() { i.pool.releaseNode(node.Position) })
	}
}

func (i *injection) injectLeave(ctx context.Context) error {
	i.recordDeparture(i.header.getDepartureTimeout())
	i.mutex.Lock()
	i.leavers = append(i.leavers, i.nodes...)
	i.mutex.Unlock()
	return i.devnet.applyToNodes(ctx, "leave", i.nodes, "--no-wait")
}

func (i *injection) injectDestruction(ctx context.Context) error {
	i.recordDeparture(i.header.getReclaimTimeout())
	start := time.Now()
	if err := i.killNodes(ctx, i.nodes); err != nil {
		return err
	}
	i.recordFault(Fault{Interval: Interval{start, endOfTime}, Certain: Interval{time.Now(), endOfTime}, Effect: EffectStopped})
	for _, node := range i.nodes {
		random := rand.New(rand.NewPCG(i.random.Uint64(), 0))
		i.recoveries.Go(func() { i.observer.recordEviction(i.recoveryContext, node.Position, random) })
	}
	return i.recordDisks(ctx, i.nodes, false)
}

func (i *injection) injectWipe(ctx context.Context) error {
	return i.restartWithLoss(ctx, i.spec.Duration.Duration, nil, "--empty")
}

func (i *injection) injectSegmentRemoval(ctx context.Context) error {
	return i.restartWithLoss(ctx, i.spec.Duration.Duration, func(node process) error {
		return destroySegments(node.DataDirectory, i.workload.corpus, i.random, os.Remove)
	})
}

func (i *injection) getSnapshotPath(node process) string {
	return filepath.Join(i.directory, "snapshot-"+node.Name)
}

// injectRollback snapshots each data directory, lets the nodes run for spec.Duration, and restarts them from the snapshots.
func (i *injection) injectRollback(ctx context.Context) error {
	if err := i.restartNodes(ctx, 0, func(node process) error { return copyDirectory(ctx, node.DataDirectory, i.getSnapshotPath(node)) }); err != nil {
		return err
	}
	if err := sleepContext(ctx, i.spec.Duration.Duration); err != nil {
		return err
	}
	return i.restartWithLoss(ctx, 0, func(node process) error {
		return errors.Join(os.RemoveAll(node.DataDirectory), os.Rename(i.getSnapshotPath(node), node.DataDirectory))
	})
}

// copyDirectory copies source to the new directory destination, with modes and holes.
func copyDirectory(ctx context.Context, source, destination string) error {
	_, err := runCommand(ctx, "cp", "-a", source+"/.", destination)
	return err
}

// injectCorruption alters stored records under running nodes.
func (i *injection) injectCorruption(context.Context) (err error) {
	i.logger.Printf("%s: altering records on %v", i.spec.Kind, listProcessNames(i.nodes))
	for _, node := range i.nodes {
		start := time.Now()
		keys, corruptErr := corruptRecords(node.DataDirectory, i.workload.corpus, corruptedRecordCount, i.random)
		if err = errors.Join(err, corruptErr); len(keys) > 0 {
			i.recordFault(Fault{Interval: Interval{start, time.Now()}, Effect: EffectDataLost, Nodes: []Hash{node.Position}, Keys: keys})
		}
	}
	return err
}

// injectUnmount starts each node on an empty directory, as after a failed mount. The node must refuse and write nothing there.
func (i *injection) injectUnmount(ctx context.Context) error {
	return i.restartNodes(ctx, i.spec.Duration.Duration, func(node process) error {
		if err := os.Rename(node.DataDirectory, i.getSnapshotPath(node)); err != nil {
			return err
		}
		err := os.Mkdir(node.DataDirectory, 0o700)
		startContext, cancel := context.WithTimeout(ctx, recoveryTime)
		defer cancel()
		if _, startErr := runCommand(startContext, i.devnet.binary, "node", "--data-dir", node.DataDirectory); startErr == nil || startContext.Err() != nil {
			err = errors.Join(err, errors.New("node did not refuse an empty data directory"))
		}
		if _, statErr := os.Stat(filepath.Join(node.DataDirectory, storeDirectoryName)); statErr == nil {
			err = errors.Join(err, errors.New("node created a store in an empty data directory"))
		}
		return errors.Join(err, os.RemoveAll(node.DataDirectory), os.Rename(i.getSnapshotPath(node), node.DataDirectory))
	})
}

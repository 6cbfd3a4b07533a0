package checker

import (
	"context"
	"errors"
	"os"
	"time"
)

// volumeWarmup is how long nodes work on their volumes before a disk fault, so that it finds unsynced writes.
const volumeWarmup = 3 * time.Second

// volumeSet holds the volumes of one fault's nodes.
type volumeSet map[Hash]*volume

func (s volumeSet) applyToEach(apply func(*volume) error) (err error) {
	for _, mounted := range s {
		err = errors.Join(err, apply(mounted))
	}
	return err
}

// bindIoctl returns a fault step that sends request to every volume.
func (s volumeSet) bindIoctl(request uint, argument int) func() error {
	return func() error { return s.applyToEach(func(v *volume) error { return v.sendIoctl(request, argument) }) }
}

// runOnVolumes moves the fault's nodes to volumes, calls fault once they vote again, and moves them back unless spec.Permanent is set.
func (i *injection) runOnVolumes(ctx context.Context, fault func(volumeSet) error) error {
	volumes := volumeSet{}
	err := i.restartNodes(ctx, 0, func(node process) error {
		created, err := createVolume(ctx, i.directory, node.DataDirectory)
		if created != nil {
			volumes[node.Position] = created
			i.mutex.Lock()
			defer i.mutex.Unlock()
			i.volumes = append(i.volumes, created)
		}
		return err
	})
	for _, node := range i.nodes {
		i.waitForRecovery(ctx, node, i.returnedAt)
	}
	if err = errors.Join(err, sleepContext(ctx, volumeWarmup)); err == nil {
		err = fault(volumes)
	}
	if i.spec.Permanent {
		return err
	}
	for _, node := range i.nodes {
		i.waitForRecovery(ctx, node, i.returnedAt)
	}
	return errors.Join(err, i.restartNodes(ctx, 0, func(node process) error {
		if mounted := volumes[node.Position]; mounted != nil {
			return mounted.restoreDirectory(ctx)
		}
		return nil
	}))
}

// injectFullDisk gives the nodes real ENOSPC errors, and restarts them while their disks are full.
func (i *injection) injectFullDisk(ctx context.Context) error {
	return i.runOnVolumes(ctx, func(volumes volumeSet) error {
		fill := func() error { return volumes.applyToEach(func(v *volume) error { return v.fillSpace(ctx) }) }
		restart := func() error {
			return errors.Join(sleepContext(ctx, i.spec.Duration.Duration/2), i.restartNodes(ctx, 0, nil))
		}
		if i.spec.Permanent {
			i.recordFault(Fault{Interval: Interval{time.Now(), endOfTime}, Effect: EffectFull})
			return errors.Join(fill(), restart())
		}
		return i.applyFault(EffectFull, fill,
			func() error { return errors.Join(restart(), sleepContext(ctx, i.spec.Duration.Duration/2)) },
			func() error {
				return volumes.applyToEach(func(v *volume) error { return os.Remove(v.getBallastPath()) })
			})
	})
}

// injectHungDisk blocks every write and fsync for spec.Duration.
func (i *injection) injectHungDisk(ctx context.Context) error {
	return i.runOnVolumes(ctx, func(volumes volumeSet) error {
		i.returnedAt = time.Time{}
		return i.applyFault(EffectDegraded, volumes.bindIoctl(ioctlFreeze, 0), i.waitForDuration(ctx), volumes.bindIoctl(ioctlThaw, 0))
	})
}

// injectFailedDisk discards unsynced data and fails all I/O with EIO under the running nodes for spec.Duration.
func (i *injection) injectFailedDisk(ctx context.Context) error {
	return i.runOnVolumes(ctx, func(volumes volumeSet) error {
		return i.applyFault(EffectDiskFailed, volumes.bindIoctl(ioctlShutdown, shutdownWithoutFlush), i.waitForDuration(ctx),
			func() error { return i.rebootNodes(ctx, volumes, 0) })
	})
}

// injectDeadDevice fails every operation of the block devices for spec.Duration. Their filesystems go on serving the page cache.
func (i *injection) injectDeadDevice(ctx context.Context) error {
	return i.runOnVolumes(ctx, func(volumes volumeSet) error {
		failDevices := func() error { return volumes.applyToEach(func(v *volume) error { return v.failDevice(ctx) }) }
		return i.applyFault(EffectDiskFailed, func() error { return i.pauseNodes(ctx, failDevices) }, i.waitForDuration(ctx),
			func() error { return i.rebootNodes(ctx, volumes, 0) })
	})
}

// injectFileLoss unlinks record files under the running nodes, or on every second node truncates them, and restarts the nodes after spec.Duration.
func (i *injection) injectFileLoss(ctx context.Context) error {
	methods := []func(path string) error{os.Remove, func(path string) error { return os.Truncate(path, blockSize) }}
	destroyFiles := func() (err error) {
		start := time.Now()
		for index, node := range i.nodes {
			err = errors.Join(err, destroySegments(node.DataDirectory, i.workload.corpus, i.random, methods[index%len(methods)]))
		}
		i.recordFault(Fault{Interval: Interval{start, time.Now()}, Effect: EffectDataLost})
		return err
	}
	err := i.applyFault(EffectFilesLost, destroyFiles, i.waitForDuration(ctx), func() error { return i.killNodes(ctx, i.nodes) })
	return errors.Join(err, i.restartNodes(ctx, 0, nil))
}

// injectPowerLoss stops the nodes and discards their unsynced data. It is not recorded as a loss of data,
// so every receipt, proof and deletion must survive it.
func (i *injection) injectPowerLoss(ctx context.Context) error {
	return i.runOnVolumes(ctx, func(volumes volumeSet) error {
		return i.applyFault(EffectDegraded,
			func() error { return i.devnet.applyToNodes(ctx, "pause", i.nodes) },
			volumes.bindIoctl(ioctlShutdown, shutdownWithoutFlush),
			func() error { return i.rebootNodes(ctx, volumes, i.spec.Duration.Duration) })
	})
}

// rebootNodes is restartNodes for volumes that were shut down: it replays their journals before it records the disks.
func (i *injection) rebootNodes(ctx context.Context, volumes volumeSet, downtime time.Duration) error {
	err := errors.Join(i.killNodes(context.WithoutCancel(ctx), i.nodes), volumes.applyToEach(func(v *volume) error { return v.remountImage(ctx) }))
	return errors.Join(err, i.restartNodes(ctx, downtime, nil))
}

package checker

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"
)

// cutDelay is how long after `devnet partition` returns a message may still arrive.
const cutDelay = time.Second

// faultKind is one kind of fault that a scenario can name.
type faultKind struct {
	inject func(*injection, context.Context) error
	// weight is the kind's share of random draws.
	weight int
	// addsNodes marks a kind that selects no existing nodes beforehand.
	addsNodes, removesNodes, cutsNetwork, needsVolume bool
}

var faultKinds = map[string]faultKind{
	"kill":            {inject: (*injection).injectKill, weight: 16},
	"pause":           {inject: (*injection).injectPause, weight: 12},
	"change-address":  {inject: (*injection).injectAddressChange, weight: 3},
	"join":            {inject: (*injection).injectJoin, weight: 5, addsNodes: true},
	"leave":           {inject: (*injection).injectLeave, weight: 10, removesNodes: true},
	"destroy":         {inject: (*injection).injectDestruction, weight: 6, removesNodes: true},
	"kill-pruner":     {inject: (*injection).injectPrunerKill, weight: 2, addsNodes: true},
	"kill-reclaimer":  {inject: (*injection).injectReclaimerKill, weight: 2, addsNodes: true},
	"pause-pruner":    {inject: (*injection).injectPrunerPause, weight: 2, addsNodes: true},
	"wipe":            {inject: (*injection).injectWipe, weight: 5},
	"rollback":        {inject: (*injection).injectRollback, weight: 4},
	"remove-segments": {inject: (*injection).injectSegmentRemoval, weight: 3},
	"corrupt":         {inject: (*injection).injectCorruption, weight: 4},
	"unmount":         {inject: (*injection).injectUnmount, weight: 1},
	"partition":       {inject: (*injection).injectPartition, weight: 6, cutsNetwork: true},
	"cut-one-way":     {inject: (*injection).injectOneWayCut, weight: 2, cutsNetwork: true},
	"cut-pairwise":    {inject: (*injection).injectPairwiseCut, weight: 2, cutsNetwork: true},
	"fill-disk":       {inject: (*injection).injectFullDisk, weight: 2, needsVolume: true},
	"hang-disk":       {inject: (*injection).injectHungDisk, weight: 1, needsVolume: true},
	"fail-disk":       {inject: (*injection).injectFailedDisk, weight: 1, needsVolume: true},
	"dead-device":     {inject: (*injection).injectDeadDevice, weight: 2, needsVolume: true},
	"lose-files":      {inject: (*injection).injectFileLoss, weight: 2},
	kindCleanRestart:  {inject: (*injection).injectCleanRestart},
	"snapshot":        {inject: (*injection).injectSnapshot, addsNodes: true},
	"expect-no-alarm": {inject: (*injection).expectNoAlarm},
	kindUpgrade:       {inject: (*injection).injectUpgrade},
	"power-loss":      {inject: (*injection).injectPowerLoss, weight: 2, needsVolume: true},
}

// injection is one fault in progress.
type injection struct {
	*harness
	spec FaultSpec
	// isDrawn marks a random fault, which is skipped if it cannot start at once.
	isDrawn bool
	random  *rand.Rand
	point   Hash
	// nodes are reserved for this fault until they vote again.
	nodes []process
	// returnedAt is when the nodes came back, if they must catch up before they vote.
	returnedAt time.Time
}

func (i *injection) executeFault(ctx context.Context) error {
	kind := faultKinds[i.spec.Kind]
	i.point = choosePoint(i.spec, i.random)
	if i.isDrawn && kind.removesNodes && len(i.pool.listMembers()) <= max(i.scenario.NodeCount*95/100, groupSize+maxDownCount+1) {
		return nil
	}
	if kind.cutsNetwork {
		if !i.isDrawn {
			i.networkMutex.Lock()
		} else if !i.networkMutex.TryLock() {
			return nil
		}
		defer i.networkMutex.Unlock()
	}
	for deadline := time.Now().Add(2 * i.header.Hour); !kind.addsNodes; {
		if i.nodes = i.pool.reserveNodes(i.spec, i.point, i.random); i.nodes != nil {
			break
		}
		if i.isDrawn {
			return nil
		}
		if err := sleepContext(ctx, returnPollInterval); err != nil || time.Now().After(deadline) {
			return errors.Join(fmt.Errorf("found no %d free nodes for selection %q", max(i.spec.Count, 1), i.spec.Select), err)
		}
	}
	err := kind.inject(i, ctx)
	if !kind.removesNodes {
		i.releaseAfterRecovery()
	}
	return err
}

// deriveInjection returns a further part of a compound fault, on nodes that the caller has reserved.
func (i *injection) deriveInjection(nodes ...process) *injection {
	return &injection{harness: i.harness, spec: i.spec, random: rand.New(rand.NewPCG(i.random.Uint64(), 0)), nodes: nodes}
}

func (i *injection) releaseAfterRecovery() {
	for _, node := range i.nodes {
		i.recoveries.Go(func() {
			i.waitForRecovery(i.recoveryContext, node, i.returnedAt)
			i.pool.releaseNode(node.Position)
		})
	}
}

func (i *injection) recordFault(fault Fault) {
	if fault.Kind = i.spec.Kind; fault.Nodes == nil {
		fault.Nodes = listPositions(i.nodes)
	}
	i.recorder.appendEvent(event{Fault: &fault})
	i.restartReclaimTimer()
}

// applyFault calls begin, hold and end, and records the fault. It calls end even if an earlier step failed.
func (i *injection) applyFault(effect Effect, begin, hold, end func() error) error {
	i.logger.Printf("%s: %s %v", i.spec.Kind, effect, listProcessNames(i.nodes))
	fault := Fault{Effect: effect}
	fault.Start = time.Now()
	err := begin()
	if err == nil {
		if fault.Certain.Start = time.Now(); effect == EffectPartitioned {
			fault.Certain.Start = fault.Certain.Start.Add(cutDelay)
		}
		err = hold()
		fault.Certain.End = time.Now()
	}
	err = errors.Join(err, end())
	fault.End = time.Now()
	i.recordFault(fault)
	i.logger.Printf("%s: no longer %s %v", i.spec.Kind, effect, listProcessNames(i.nodes))
	return err
}

// waitForDuration returns the hold step of a fault that only has to last.
func (i *injection) waitForDuration(ctx context.Context) func() error {
	return func() error { return sleepContext(ctx, i.spec.Duration.Duration) }
}

// startNodes restarts the fault's nodes and sends them requests at once, before they can have caught up.
func (i *injection) startNodes(ctx context.Context, flags ...string) error {
	i.returnedAt = time.Now()
	if err := i.devnet.applyToNodes(ctx, "restart", i.nodes, flags...); err != nil {
		return err
	}
	current, err := i.devnet.listProcesses(ctx)
	for _, node := range current {
		if index := slices.IndexFunc(i.nodes, func(old process) bool { return old.Position == node.Position }); index >= 0 {
			i.nodes[index] = node
			i.pool.updateProcess(node)
			i.roster.addGateway(node.getGateway())
		}
	}
	return err
}

// restartNodes kills the fault's nodes, records their disks, calls alterDisk (if not nil) for each, and starts them after downtime.
func (i *injection) restartNodes(ctx context.Context, downtime time.Duration, alterDisk func(process) error, flags ...string) error {
	return i.applyFault(EffectStopped,
		func() error { return i.killNodes(ctx, i.nodes) },
		func() error {
			startAt := time.Now().Add(downtime)
			err := i.recordDisks(ctx, i.nodes, false)
			for _, node := range i.nodes {
				if alterDisk != nil {
					err = errors.Join(err, alterDisk(node))
				}
			}
			return errors.Join(err, sleepContext(ctx, time.Until(startAt)))
		},
		func() error { return i.startNodes(ctx, flags...) })
}

// restartWithLoss is restartNodes for a fault that destroys records. It archives the logs before alterDisk runs.
func (i *injection) restartWithLoss(ctx context.Context, downtime time.Duration, alterDisk func(process) error, flags ...string) error {
	if replacesDisk(i.spec.Kind) {
		i.mutex.Lock()
		i.replacedDisks = append(i.replacedDisks, listPositions(i.nodes)...)
		i.mutex.Unlock()
	}
	var lostAt time.Time
	err := i.restartNodes(ctx, downtime, func(node process) error {
		if lostAt.IsZero() {
			lostAt = time.Now()
		}
		if err := i.archiveLog(node); err != nil || alterDisk == nil {
			return err
		}
		return alterDisk(node)
	}, flags...)
	i.recordFault(Fault{Interval: Interval{lostAt, i.returnedAt}, Effect: EffectDataLost})
	return err
}

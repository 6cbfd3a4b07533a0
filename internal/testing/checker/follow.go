package checker

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log"
	"os"
	"path/filepath"
	"slices"
	"time"
)

// followedInventoryRate bounds the key listings per second, which would otherwise be the largest load on a wide cluster.
const followedInventoryRate = 20

// action is one line of the timeline that Follow reads. docs/testing.md lists the kinds.
type action struct {
	// Interval runs from before the action began until it had taken effect.
	Interval
	Kind  string
	Nodes []process
	// These describe the cluster in the first line.
	Hour            time.Duration `json:"hour_ns"`
	Binary, Network string
}

// follower turns the actions of another program into the fault timeline of a history.
type follower struct {
	*harness
	// openFaults are the faults that have begun and not ended, by node.
	openFaults map[Hash]Fault
	destroyed  []process
	// notVoting are the members that did not vote when the load ended.
	notVoting []Hash
}

// Follow records a history in directory while another program runs a local cluster and reports each of its actions as a line of
// timeline. After the action "finish" it writes its saved records to output. It returns after "stop", with the disks collected.
func Follow(ctx context.Context, timeline io.Reader, output io.Writer, seed uint64, load Load, directory string, logger *log.Logger) (err error) {
	decoder := json.NewDecoder(timeline)
	var first action
	if err := decoder.Decode(&first); err != nil {
		return fmt.Errorf("read timeline: %w", err)
	}
	if first.Kind != "start" || first.Hour <= 0 || len(first.Nodes) == 0 {
		return fmt.Errorf(`timeline begins with kind %q, hour %v and %d nodes, expected "start", a positive hour and some nodes`, first.Kind, first.Hour, len(first.Nodes))
	}
	h := &harness{
		header: Header{Seed: seed, Hour: first.Hour}, directory: directory, logger: logger,
		devnet: devnet{binary: first.Binary}, pool: newPool(first.Nodes), roster: &roster{},
	}
	network, err := os.ReadFile(first.Network)
	if err != nil {
		return err
	}
	if h.recorder, err = createRecorder(filepath.Join(directory, HistoryFileName), h.header); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, h.recorder.Close()) }()
	if err := errors.Join(os.WriteFile(filepath.Join(directory, NetworkFileName), network, 0o644), os.Mkdir(filepath.Join(directory, DisksDirectoryName), 0o755)); err != nil {
		return err
	}
	for _, node := range first.Nodes {
		h.recorder.appendEvent(event{Node: node.describeNode(time.Time{})})
		h.roster.addGateway(node.getGateway())
	}
	client := newGatewayClient("")
	h.workload = newWorkload(client, h.roster, h.recorder, h.header)
	h.observer = &observer{
		client: client, roster: h.roster, recorder: h.recorder, isStaggered: true,
		inventoryInterval: time.Duration(len(first.Nodes)) * time.Second / followedInventoryRate,
	}
	h.lastFaultAt.Store(&first.End)
	f := &follower{harness: h, openFaults: map[Hash]Fault{}}
	if err := f.followFaults(ctx, decoder, load); err != nil {
		return err
	}
	f.notVoting = f.listNotVoting(ctx, f.pool.listMembers())
	if err := f.writeSavedRecords(output); err != nil {
		return err
	}
	var last action
	if err := decoder.Decode(&last); err != nil {
		return fmt.Errorf(`read timeline after "finish": %w`, err)
	}
	if last.Kind != "stop" {
		return fmt.Errorf(`timeline has kind %q after "finish", expected "stop"`, last.Kind)
	}
	return f.collectDisks(ctx, last)
}

// VerifyFollowed judges the directory that Follow has written.
func VerifyFollowed(directory string) (*Report, error) {
	return Verify(filepath.Join(directory, HistoryFileName), filepath.Join(directory, NetworkFileName), filepath.Join(directory, DisksDirectoryName), localClockSkew)
}

// followFaults sends load and records the actions until "finish".
func (f *follower) followFaults(ctx context.Context, decoder *json.Decoder, load Load) error {
	var cancelRecoveries context.CancelFunc
	f.recoveryContext, cancelRecoveries = context.WithCancel(ctx)
	defer func() { cancelRecoveries(); f.recoveries.Wait() }()
	defer startTask(func(stop <-chan struct{}) { f.observer.pollNodes(ctx, stop) })()
	stopWrites, stopReads := f.workload.startTraffic(ctx, load)
	defer stopReads()
	defer stopWrites()
	for {
		var next action
		if err := errors.Join(decoder.Decode(&next), ctx.Err()); err != nil {
			return fmt.Errorf(`read timeline before "finish": %w`, err)
		}
		if next.Kind == "finish" {
			return nil
		}
		for _, node := range next.Nodes {
			if err := f.applyAction(next, node); err != nil {
				return err
			}
		}
		if next.End.After(*f.lastFaultAt.Load()) {
			f.lastFaultAt.Store(&next.End)
		}
	}
}

func (f *follower) applyAction(next action, node process) error {
	fault, isOpen := f.openFaults[node.Position]
	switch {
	case next.Kind == "join":
		f.pool.updateProcess(node)
		f.recorder.appendEvent(event{Node: node.describeNode(next.Start)})
		f.roster.addGateway(node.getGateway())
	case next.Kind == "pause" && !isOpen:
		f.openFaults[node.Position] = f.beginFault(next, node, EffectPaused)
	case next.Kind == "kill" && !isOpen:
		f.openFaults[node.Position] = f.beginFault(next, node, EffectStopped)
	case next.Kind == "destroy" && !isOpen:
		for _, effect := range []Effect{EffectStopped, EffectDeparted} {
			f.recorder.appendEvent(event{Fault: new(f.beginFault(next, node, effect))})
		}
		f.pool.markDeparted(node.Position)
		f.destroyed = append(f.destroyed, node)
	case next.Kind == "return" && isOpen:
		delete(f.openFaults, node.Position)
		fault.Certain.End, fault.End = next.Start, next.End
		f.recorder.appendEvent(event{Fault: &fault})
		f.roster.addGateway(node.getGateway())
		if fault.Effect == EffectStopped || fault.Certain.End.Sub(fault.Certain.Start) > f.header.getLeaseDuration() {
			f.recoveries.Go(func() { f.waitForRecovery(f.recoveryContext, node, next.Start) })
		}
	default:
		return fmt.Errorf("timeline has kind %q for %s, whose current fault is %q", next.Kind, node.Name, fault.Kind)
	}
	return nil
}

// beginFault stops the requests to node, and returns its fault without an end.
func (f *follower) beginFault(begun action, node process, effect Effect) Fault {
	f.roster.removeGateway(node.Position)
	return Fault{Interval: Interval{begun.Start, endOfTime}, Certain: Interval{begun.End, endOfTime}, Kind: begun.Kind, Effect: effect, Nodes: []Hash{node.Position}}
}

// writeSavedRecords writes one line with the key and the size of each saved record, and then an empty line.
func (f *follower) writeSavedRecords(output io.Writer) error {
	buffered := bufio.NewWriter(output)
	for _, saved := range f.workload.listSaved() {
		fmt.Fprintln(buffered, saved.key.Hex(), len(f.workload.corpus.generateRecord(saved.index)))
	}
	fmt.Fprintln(buffered)
	return buffered.Flush()
}

// collectDisks records the listing and copies the log of every node, all of which stop has ended.
func (f *follower) collectDisks(ctx context.Context, stop action) error {
	if len(f.openFaults) > 0 {
		return fmt.Errorf("timeline ends with %d nodes that have not returned", len(f.openFaults))
	}
	members := f.pool.listMembers()
	settlement := Settlement{Interval: Interval{*f.lastFaultAt.Load(), stop.Start}, Members: listPositions(members), NotVoting: f.notVoting}
	f.recorder.appendEvent(event{Settlement: &settlement})
	if delay := settlement.End.Sub(settlement.Start); delay > f.header.getReclaimTimeout() {
		f.recordIncident(ctx, fmt.Errorf("the nodes were stopped %v after the last fault, expected at most %v: their disks cannot show P6", delay, f.header.getReclaimTimeout()))
	}
	nodes := slices.Concat(members, f.destroyed)
	return runConcurrently(len(nodes), func(index int) (err error) {
		inventory := Inventory{Interval: Interval{Start: time.Now()}, Node: nodes[index].Position, Source: SourceDisk, Final: index < len(members)}
		if inventory.Keys, err = f.devnet.listStoredKeys(ctx, nodes[index]); err != nil {
			return err
		}
		inventory.End = time.Now()
		f.recorder.appendEvent(event{Inventory: &inventory})
		return f.archiveLog(nodes[index])
	})
}

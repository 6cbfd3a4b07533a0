package checker

import (
	"context"
	"errors"
	"fmt"
	"log"
	"strings"
	"time"
)

// Deployment describes a network that the checker does not control.
type Deployment struct {
	// Gateways are base URLs. P2 and the group checks cover only groups whose members are all listed.
	Gateways []string
	// Token is sent as a bearer token if it is not empty.
	Token string
	// Hour is the network's hour setting.
	Hour time.Duration
}

// Record sends load to a deployment until duration has passed or ctx ends, and writes the history to historyPath.
// With readBack, it then reads every saved record once.
func Record(ctx context.Context, deployment Deployment, seed uint64, load Load, duration time.Duration, readBack bool, historyPath string, logger *log.Logger) (err error) {
	client, gateways := newGatewayClient(deployment.Token), &roster{}
	nodes := map[Hash]*Node{}
	for _, url := range deployment.Gateways {
		url = strings.TrimSuffix(strings.TrimSpace(url), "/")
		status, err := client.fetchStatus(ctx, url)
		if err != nil {
			return fmt.Errorf("identify gateway %s: %w", url, err)
		}
		nodes[status.Position] = &Node{Position: status.Position, RingPositions: status.RingPositions, Name: url}
		gateways.addGateway(gateway{status.Position, url})
	}
	if len(nodes) == 0 {
		return errors.New("the list of gateways is empty")
	}
	header := Header{Seed: seed, Hour: deployment.Hour, External: true}
	recorder, err := createRecorder(historyPath, header)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, recorder.Close()) }()

	// Requests outlive ctx, so that an interrupted recording still has the reply to each.
	requestContext := context.WithoutCancel(ctx)
	for _, node := range nodes {
		recorder.appendEvent(event{Node: node})
	}
	watcher := &observer{client: client, roster: gateways, recorder: recorder, detectReturns: true}
	defer startTask(func(stop <-chan struct{}) { watcher.pollNodes(requestContext, stop) })()
	defer startTask(func(stop <-chan struct{}) { watcher.pollMembers(requestContext, stop, nodes) })()

	clients := newWorkload(client, gateways, recorder, header)
	if err := clients.preloadRecords(requestContext, load.PreloadCount); err != nil {
		return err
	}
	logger.Printf("saved %d records; sending load to %d gateways for %v", len(clients.listSaved()), len(deployment.Gateways), duration)
	stopWrites, stopReads := clients.startTraffic(requestContext, load)
	isInterrupted := sleepContext(ctx, duration) != nil
	stopWrites()
	stopReads()
	if readBack && !isInterrupted {
		logger.Printf("reading all %d saved records", len(clients.listSaved()))
		return clients.readSavedRecords(ctx)
	}
	return nil
}

// pollMembers records each member that is not in known, asking the gateways in turn, until stop is closed.
// Such a node has no samples, so it always counts as down.
func (o *observer) pollMembers(ctx context.Context, stop <-chan struct{}, known map[Hash]*Node) {
	gateways := o.roster.listGateways()
	for round := 0; ; round++ {
		members, _ := o.client.fetchMembers(ctx, gateways[round%len(gateways)].url) // the next gateway is asked soon
		for _, member := range members {
			if known[member.Position] == nil {
				known[member.Position] = &member
				o.recorder.appendEvent(event{Node: &member})
			}
		}
		select {
		case <-stop:
			return
		case <-time.After(inventoryInterval):
		}
	}
}

package checker

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"path/filepath"
	"strings"
	"time"
)

// This file has the steps of a scenario that are an operator's acts, and no faults.

const (
	kindCleanRestart      = "restart-cleanly"
	operatorRetryInterval = time.Second
	// missingKeyCount unwritten keys are read through each gateway.
	missingKeyCount = 20
)

// injectCleanRestart stops every node with SIGTERM, and starts the fault's nodes again.
func (i *injection) injectCleanRestart(ctx context.Context) error {
	return i.applyFault(EffectStopped,
		func() error {
			i.removeGateways(i.nodes)
			_, err := i.devnet.runSubcommand(ctx, "down")
			return err
		},
		i.waitForDuration(ctx),
		func() error { return i.startNodes(ctx) })
}

// retryUntil returns nil once attempt does, and its last error after timeout.
func retryUntil(ctx context.Context, timeout time.Duration, attempt func() error) error {
	for deadline := time.Now().Add(timeout); ; {
		err := attempt()
		if err == nil || time.Now().After(deadline) || sleepContext(ctx, operatorRetryInterval) != nil {
			return err
		}
	}
}

// injectSnapshot has the authority sign a membership snapshot, which must be possible within spec.Duration.
func (i *injection) injectSnapshot(ctx context.Context) error {
	return retryUntil(ctx, i.spec.Duration.Duration, func() error {
		entry, _ := i.roster.drawGateway(i.random)
		output, err := runCommand(ctx, i.devnet.binary, "network", "snapshot",
			"--authority-dir", filepath.Join(i.devnet.directory, "authority"), "--gateway", entry.url)
		if err == nil {
			i.logger.Printf("%s: %s", i.spec.Kind, strings.TrimSpace(string(output)))
		}
		return err
	})
}

// expectNoAlarm requires that, within spec.Duration, none of the fault's nodes has an alarm or withholds a 404.
func (i *injection) expectNoAlarm(ctx context.Context) error {
	startedAt := time.Now()
	err := retryUntil(ctx, i.spec.Duration.Duration, func() error {
		salt := i.random.Uint64()
		return runConcurrently(len(i.nodes), func(index int) error { return i.checkNoAlarm(ctx, i.nodes[index], salt+uint64(index)) })
	})
	if err == nil {
		i.logger.Printf("%s: %d nodes have no alarm, and give 404 for %d unwritten keys, after %v",
			i.spec.Kind, len(i.nodes), len(i.nodes)*missingKeyCount, time.Since(startedAt).Round(time.Second))
	}
	return err
}

func (i *injection) checkNoAlarm(ctx context.Context, node process, salt uint64) error {
	var status struct{ Alarms []string }
	url := node.getGateway().url
	document, err := i.observer.client.fetchDocument(ctx, url+"/v1/status")
	if err := errors.Join(err, json.Unmarshal(document, &status)); err != nil || len(status.Alarms) > 0 {
		return errors.Join(fmt.Errorf("%s has the alarms %q", node.Name, status.Alarms), err)
	}
	for index := range byte(missingKeyCount) {
		key := Hash(sha256.Sum256(binary.BigEndian.AppendUint64([]byte{index}, salt)))
		code, _, err := i.observer.client.sendRequest(ctx, http.MethodGet, url+"/v1/records/"+key.Hex(), nil, 0)
		if code != http.StatusNotFound {
			return errors.Join(fmt.Errorf("%s gives status %d for the unwritten key %s", node.Name, code, key.Hex()), err)
		}
	}
	return nil
}

// expandSeries replaces each of specs that has Every by its repetitions.
func expandSeries(specs []FaultSpec) (expanded []FaultSpec) {
	for _, spec := range specs {
		expanded = append(expanded, spec)
		for spec.At.Duration += spec.Every.Duration; spec.Every.Duration > 0 && spec.At.Duration <= spec.Until.Duration; spec.At.Duration += spec.Every.Duration {
			expanded = append(expanded, spec)
		}
	}
	return expanded
}

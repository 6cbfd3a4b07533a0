package checker

import (
	"context"
	"errors"
	"path/filepath"
	"sync"
	"syscall"
	"time"

	"github.com/fsnotify/fsnotify"
)

// A commit takes about a millisecond, so an interception can miss. A scripted one then adds another node after interceptTimeout.
const (
	interceptTimeout  = 5 * time.Second
	maxInterceptJoins = 4
	// A node that was missed is stopped again at each write to its log, for followTimeout.
	followTimeout = 200 * time.Millisecond
)

// interceptPruner adds a node, which gives its neighbours surplus, and watches the logs and stores of all members.
// When isTrigger accepts a change, it stops that node with SIGSTOP. If isCaught then accepts the node, it returns
// an injection for it, with the node still stopped. It returns nil if it catches none.
func (i *injection) interceptPruner(ctx context.Context, isTrigger func(node Hash, isLog bool) bool, isCaught func(process) bool) (*injection, error) {
	watcher, err := fsnotify.NewWatcher()
	if err != nil {
		return nil, err
	}
	defer watcher.Close()
	owners := map[string]Hash{}
	for _, node := range i.pool.listMembers() {
		owners[node.DataDirectory] = node.Position
		for _, name := range []string{logDirectoryName, storeDirectoryName} {
			_ = watcher.Add(filepath.Join(node.DataDirectory, name)) // another fault may have moved the directory
		}
	}
	var joins sync.WaitGroup
	defer joins.Wait()
	remainingJoins := maxInterceptJoins
	if i.isDrawn {
		remainingJoins = 1
	}
	for nextJoin := time.After(0); ; {
		select {
		case <-ctx.Done():
			return nil, nil
		case <-nextJoin:
			if remainingJoins--; remainingJoins < 0 {
				i.logger.Printf("%s: caught no pruner", i.spec.Kind)
				return nil, nil
			}
			join := i.deriveInjection()
			join.point, nextJoin = i.point, time.After(interceptTimeout)
			joins.Go(func() { i.recordIncident(ctx, join.injectJoin(ctx)); join.releaseAfterRecovery() })
		case err := <-watcher.Errors:
			i.logger.Printf("%s: %v", i.spec.Kind, err)
		case change := <-watcher.Events:
			directory := filepath.Dir(change.Name)
			position, isKnown := owners[filepath.Dir(directory)]
			if !isKnown || !isTrigger(position, filepath.Base(directory) == logDirectoryName) {
				continue
			}
			node, isFree := i.pool.reserveNode(position, i.isDrawn)
			if !isFree {
				continue
			}
			if node.PID > 0 && syscall.Kill(node.PID, syscall.SIGSTOP) == nil {
				if i.followPruner(ctx, node, isCaught) {
					return i.deriveInjection(node), nil
				}
				i.recordIncident(ctx, syscall.Kill(node.PID, syscall.SIGCONT))
			}
			i.pool.releaseNode(position)
		}
	}
}

// followPruner reports whether isCaught accepts node, which is stopped, now or at one of its next writes to its log.
func (i *injection) followPruner(ctx context.Context, node process, isCaught func(process) bool) bool {
	for deadline := time.Now().Add(followTimeout); !isCaught(node); {
		isStopped, err := resumeUntilWrite(node.PID, filepath.Join(node.DataDirectory, logDirectoryName), time.Until(deadline))
		if i.recordIncident(ctx, err); !isStopped {
			return false
		}
	}
	return true
}

// interceptCommit catches a node between logging an intent and logging its outcome, and returns the intent's provers.
func (i *injection) interceptCommit(ctx context.Context) (pruner *injection, provers []Hash, err error) {
	authority, err := readAuthority(filepath.Join(i.devnet.directory, "network.json"))
	if err != nil {
		return nil, nil, err
	}
	pruner, err = i.interceptPruner(ctx, func(_ Hash, isLog bool) bool { return isLog }, func(node process) bool {
		for _, audit := range readPruneLog(filepath.Join(node.DataDirectory, logDirectoryName), authority).Audits {
			if audit.Deleted == nil && time.Since(audit.ChallengedAt) < i.header.getProofLifetime() {
				provers = audit.listProvers(0)
				return true
			}
		}
		return false
	})
	return pruner, provers, err
}

func (i *injection) injectPrunerKill(ctx context.Context) error {
	pruner, _, err := i.interceptCommit(ctx)
	if pruner == nil {
		return err
	}
	defer pruner.releaseAfterRecovery()
	return pruner.restartNodes(ctx, i.spec.Duration.Duration, nil)
}

// injectReclaimerKill kills a node at one of the first changes to its store that follow a write to its log.
func (i *injection) injectReclaimerKill(ctx context.Context) error {
	remainingCounts := map[Hash]int{}
	pruner, err := i.interceptPruner(ctx, func(node Hash, isLog bool) bool {
		if remainingCounts[node] == 0 {
			if isLog {
				remainingCounts[node] = 1 + i.random.IntN(4)
			}
			return false
		}
		if !isLog {
			remainingCounts[node]--
		}
		return remainingCounts[node] == 0
	}, func(process) bool { return true })
	if pruner == nil {
		return err
	}
	defer pruner.releaseAfterRecovery()
	return pruner.restartNodes(ctx, i.spec.Duration.Duration, nil)
}

// injectPrunerPause freezes a pruner that has its proofs, for longer than proof_lifetime, and meanwhile wipes provers.
// A scripted fault wipes 2. A drawn one wipes as many as leave no group with more than 2 nodes down.
func (i *injection) injectPrunerPause(ctx context.Context) error {
	pruner, provers, err := i.interceptCommit(ctx)
	if pruner == nil {
		return err
	}
	defer pruner.releaseAfterRecovery()
	wipe := i.deriveInjection()
	for _, position := range provers {
		if node, isFree := i.pool.reserveNode(position, i.isDrawn); isFree {
			if wipe.nodes = append(wipe.nodes, node); len(wipe.nodes) == maxDownCount {
				break
			}
		}
	}
	defer wipe.releaseAfterRecovery()
	return pruner.pauseNodes(ctx, func() (err error) {
		resumeAt := time.Now().Add(max(i.spec.Duration.Duration, i.header.getProofLifetime()))
		if len(wipe.nodes) > 0 {
			err = wipe.restartWithLoss(ctx, time.Until(resumeAt), nil, "--empty")
		}
		return errors.Join(err, sleepContext(ctx, time.Until(resumeAt)))
	})
}

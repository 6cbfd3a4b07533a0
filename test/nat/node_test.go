//go:build linux

package nat

import (
	"bytes"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"log"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/google/renameio/v2"
	manet "github.com/multiformats/go-multiaddr/net"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/peer/p2p"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
)

// The test binary takes the role that one of these environment variables selects.
const (
	nodeVariable       = "FENWICK_TEST_NODE"
	upnpServerVariable = "FENWICK_TEST_UPNP_SERVER"
	delayLineVariable  = "FENWICK_TEST_DELAY_LINE"
)

const minParallelTestCount = 4

func TestMain(m *testing.M) {
	var err error
	switch {
	case os.Getenv(nodeVariable) != "":
		err = runNode(os.Getenv(nodeVariable))
	case os.Getenv(daemonVariable) != "":
		err = runDaemon(os.Getenv(daemonVariable))
	case os.Getenv(upnpServerVariable) != "":
		err = waitAfterStart(startUPnPServer(os.Getenv(upnpServerVariable)))
	case os.Getenv(delayLineVariable) != "":
		err = waitAfterStart(startDelayLine())
	default:
		// The tests mostly wait for timers, so several run at once on few processors too.
		if err = flag.Set("test.parallel", strconv.Itoa(max(runtime.GOMAXPROCS(0), minParallelTestCount))); err == nil {
			os.Exit(m.Run())
		}
	}
	if err != nil {
		log.Fatal(err)
	}
}

// waitAfterStart returns startErr, or reports readiness with an empty result and waits until standard input is closed.
func waitAfterStart(startErr error) error {
	if startErr != nil {
		return startErr
	}
	fmt.Println("{}")
	_, err := io.Copy(io.Discard, os.Stdin)
	return err
}

type nodeConfig struct {
	Index         int
	ListenAddress string
	NATTraversal  bool
	// MemberDirectory is the member table: one file for each node, which a node with IsUnlisted does not write.
	MemberDirectory string
	IsUnlisted      bool
	// AdvertisedAddresses is peers.advertise.
	AdvertisedAddresses []string
}

type operation string

const (
	operationCheckReachable operation = "check-reachable"
	// operationEcho has Count requests of Size bytes echoed by Target concurrently.
	operationEcho operation = "echo"
	// operationEchoFromNewNodes is operationEcho with a new transport for each request.
	operationEchoFromNewNodes operation = "echo-from-new-nodes"
	// operationEchoFromNeighbors is command.echoFromNeighbors.
	operationEchoFromNeighbors operation = "echo-from-neighbors"
	// operationUpload sends Count requests of Size bytes in Class, four at a time, and meanwhile times small reads.
	operationUpload operation = "upload"
	// operationLoad has Count tasks send requests of Size bytes to random members for loadTime.
	operationLoad operation = "load"
)

type command struct {
	Operation           operation
	Target, Count, Size int
	Class               transport.Class
	Timeout             time.Duration
}

type result struct {
	Error     string
	Elapsed   time.Duration
	Latencies []time.Duration
}

// kindDiscard asks for an empty reply. Every other kind is echoed.
const kindDiscard = 1

func deriveKey(index int) identity.PrivateKey {
	return identity.DeriveKey(identity.Seed{byte(index), byte(index >> 8)})
}

func readMember(directory string, index int) (member transport.Peer) {
	content, _ := os.ReadFile(filepath.Join(directory, fmt.Sprintf("%d.json", index)))
	_ = json.Unmarshal(content, &member) // A node that has not started has no addresses.
	return member
}

func (c nodeConfig) listMembers() (members []transport.Peer) {
	entries, _ := os.ReadDir(c.MemberDirectory)
	for _, entry := range entries {
		var index int
		if _, err := fmt.Sscanf(entry.Name(), "%d.json", &index); err == nil {
			members = append(members, readMember(c.MemberDirectory, index))
		}
	}
	return members
}

func (c nodeConfig) publishAddresses(addresses []string) {
	if c.IsUnlisted {
		return
	}
	content, _ := json.Marshal(transport.Peer{PublicKey: deriveKey(c.Index).Public(), Addresses: addresses})
	if err := renameio.WriteFile(filepath.Join(c.MemberDirectory, fmt.Sprintf("%d.json", c.Index)), content, 0o600); err != nil {
		log.Fatal(err)
	}
}

// treatTopologyAsPublic makes libp2p treat the documentation range that stands for the Internet as public.
func treatTopologyAsPublic() {
	manet.Unroutable4 = slices.DeleteFunc(manet.Unroutable4, func(network *net.IPNet) bool { return network.Contains(net.ParseIP(getPublicIP(1))) })
}

// runNode serves requests, and executes the commands on standard input until it is closed.
func runNode(encodedConfig string) error {
	treatTopologyAsPublic()
	var config nodeConfig
	if err := json.Unmarshal([]byte(encodedConfig), &config); err != nil {
		return err
	}
	node, err := p2p.New(p2p.Config{
		Key: deriveKey(config.Index), ListenAddresses: []string{config.ListenAddress}, NATTraversal: config.NATTraversal,
		ListPeers: func(yield func(transport.Peer) bool) { slices.Values(config.listMembers())(yield) },
		FindPeerAddresses: func(key identity.PublicKey) []string {
			for _, member := range config.listMembers() {
				if member.PublicKey == key {
					return member.Addresses
				}
			}
			return nil
		},
		OnAddressesChanged: config.publishAddresses, AdvertisedAddresses: config.AdvertisedAddresses,
	})
	if err != nil {
		return err
	}
	node.Serve(func(_ identity.PublicKey, _ transport.Class, request transport.Message) transport.Message {
		if request.Kind == kindDiscard {
			return transport.Message{}
		}
		return request
	})
	config.publishAddresses(node.GetAddresses())
	decoder, encoder := json.NewDecoder(os.Stdin), json.NewEncoder(os.Stdout)
	for outcome := (result{}); ; {
		var next command
		if err := encoder.Encode(outcome); err != nil {
			return err
		}
		if decoder.Decode(&next) != nil {
			return nil
		}
		startTime := time.Now()
		latencies, err := next.execute(node, config)
		if outcome = (result{Elapsed: time.Since(startTime), Latencies: latencies}); err != nil {
			outcome.Error = err.Error()
		}
	}
}

func (c command) execute(node *p2p.Transport, config nodeConfig) ([]time.Duration, error) {
	target := readMember(config.MemberDirectory, c.Target)
	request := transport.Message{Body: bytes.Repeat([]byte("0123456789abcdef"), c.Size/16)}
	switch c.Operation {
	case operationCheckReachable:
		return nil, node.CheckReachable()
	case operationEcho:
		return nil, runConcurrently(c.Count, func(int) error { return c.send(node, target, c.Class, request) })
	case operationLoad:
		localKey := deriveKey(config.Index).Public()
		return c.generateLoad(node, slices.DeleteFunc(config.listMembers(), func(member transport.Peer) bool { return member.PublicKey == localKey }), request.Body)
	case operationEchoFromNeighbors:
		return nil, c.echoFromNeighbors(config, request)
	case operationEchoFromNewNodes:
		return nil, runConcurrently(c.Count, func(index int) error {
			newNode, err := p2p.New(p2p.Config{Key: deriveKey(1000 + index)})
			if err != nil {
				return err
			}
			return c.send(newNode, target, c.Class, request)
		})
	}
	return c.upload(node, target, request.Body)
}

func (c command) upload(node *p2p.Transport, target transport.Peer, body []byte) (latencies []time.Duration, err error) {
	var startedCount atomic.Int64
	uploaded := make(chan error, 1)
	go func() {
		uploaded <- runConcurrently(4, func(int) (err error) {
			for err == nil && startedCount.Add(1) <= int64(c.Count) {
				err = c.send(node, target, c.Class, transport.Message{Kind: kindDiscard, Body: body})
			}
			return err
		})
	}()
	for len(uploaded) == 0 && err == nil {
		startTime := time.Now()
		err = c.send(node, target, transport.ClassRead, transport.Message{Body: body[:4096]})
		latencies = append(latencies, time.Since(startTime))
	}
	return latencies, errors.Join(err, <-uploaded)
}

const loadTime = 2 * time.Second

func (c command) generateLoad(node *p2p.Transport, targets []transport.Peer, body []byte) ([]time.Duration, error) {
	latencies, endTime := make([][]time.Duration, c.Count), time.Now().Add(loadTime)
	err := runConcurrently(c.Count, func(index int) (err error) {
		for startTime := time.Now(); err == nil && startTime.Before(endTime); startTime = time.Now() {
			err = c.send(node, targets[rand.N(len(targets))], c.Class, transport.Message{Kind: kindDiscard, Body: body})
			latencies[index] = append(latencies[index], time.Since(startTime))
		}
		return err
	})
	return slices.Concat(latencies...), err
}

func (c command) send(node *p2p.Transport, target transport.Peer, class transport.Class, request transport.Message) error {
	done := make(chan error, 1)
	node.Call(target, class, request, c.Timeout, func(reply transport.Message, err error) {
		if err == nil && request.Kind != kindDiscard && !bytes.Equal(reply.Body, request.Body) {
			err = fmt.Errorf("echo of %d bytes differs", len(request.Body))
		}
		done <- err
	})
	return <-done
}

func runConcurrently(count int, task func(index int) error) error {
	errs := make([]error, count)
	var group sync.WaitGroup
	for index := range count {
		group.Go(func() { errs[index] = task(index) })
	}
	group.Wait()
	return errors.Join(errs...)
}

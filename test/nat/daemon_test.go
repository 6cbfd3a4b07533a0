//go:build linux

package nat

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/server/daemon"
	"github.com/fenwick-commons/fenwick/internal/server/datadir"
)

// A whole node is the test binary in the role of daemonVariable, so that it treats the topology's addresses as public.

const (
	daemonVariable    = "FENWICK_TEST_DAEMON"
	defaultPeerPort   = 7420
	defaultGatewayURL = "http://127.0.0.1:7480"
	nodeCapacity      = "512MB"
)

// gatewayRequest is a POST if it has a Body, and otherwise a GET.
type gatewayRequest struct {
	Path string
	Body []byte
}

// gatewayReply has a StatusCode of 0, and the error in Body, if there was no response.
type gatewayReply struct {
	StatusCode int
	Body       []byte
}

// runDaemon runs the node in dataDirectory, and sends each gatewayRequest on standard input to its gateway.
func runDaemon(dataDirectory string) error {
	treatTopologyAsPublic()
	logFile, err := os.OpenFile(dataDirectory+".log", os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGTERM)
	go func() {
		defer stop()
		decoder, encoder := json.NewDecoder(os.Stdin), json.NewEncoder(os.Stdout)
		fmt.Println("{}")
		for request := (gatewayRequest{}); decoder.Decode(&request) == nil; request = (gatewayRequest{}) {
			_ = encoder.Encode(request.send(dataDirectory))
		}
	}()
	options := daemon.Options{DataDirectory: dataDirectory, LogOutput: logFile}
	if _, err := os.Stat(dataDirectory + ".json"); err == nil { // An invited node has no such file.
		options.CertificatePath = dataDirectory + ".json"
		options.NetworkPath = filepath.Join(filepath.Dir(dataDirectory), "authority", "network.json")
	}
	return daemon.Run(ctx, options)
}

func (r gatewayRequest) send(dataDirectory string) gatewayReply {
	method := http.MethodGet
	if r.Body != nil {
		method = http.MethodPost
	}
	request, _ := http.NewRequest(method, defaultGatewayURL+r.Path, bytes.NewReader(r.Body))
	token, _ := datadir.ReadAdminToken(dataDirectory) // A node that is starting has none yet.
	request.Header.Set("Authorization", "Bearer "+token)
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return gatewayReply{Body: []byte(err.Error())}
	}
	defer response.Body.Close()
	body, _ := io.ReadAll(response.Body)
	return gatewayReply{response.StatusCode, body}
}

// wholeNode has the default configuration, unless its initFlags change it.
type wholeNode struct {
	*process
	host          namespace
	index         int
	initFlags     []string
	dataDirectory string
}

func (n *wholeNode) printLogOnFailure(t *topology) {
	t.Cleanup(func() {
		if content, _ := os.ReadFile(n.dataDirectory + ".log"); t.Failed() {
			t.Logf("log of node %d:\n%s", n.index, content[max(0, len(content)-2000):])
		}
	})
}

// runCommand returns the output of the binary that foundNetwork has built for n, on host.
func (n *wholeNode) runCommand(t *topology, host namespace, arguments ...string) string {
	t.Helper()
	var errorOutput bytes.Buffer
	command := host.buildCommand(append([]string{filepath.Join(filepath.Dir(n.dataDirectory), "fenwick")}, arguments...)...)
	command.Stderr = &errorOutput
	output, err := command.Output()
	if err != nil {
		t.Fatalf("fenwick %s: %v: %s", arguments[0], err, &errorOutput)
	}
	return strings.TrimSpace(string(output))
}

// foundNetwork creates a network whose founders are nodes, each at the default port of getPublicIP(index), and starts them.
// It admits joiners too, but does not start them.
func foundNetwork(t *topology, nodes []*wholeNode, joiners ...*wholeNode) {
	founderCount := len(nodes)
	nodes = slices.Concat(nodes, joiners)
	directory := t.TempDir()
	t.Cleanup(func() { datadir.RemoveBootMarkers(directory) })
	binaryPath, authorityFlag := filepath.Join(directory, "fenwick"), "--authority-dir="+filepath.Join(directory, "authority")
	runProgram := func(name string, arguments ...string) string {
		var errorOutput bytes.Buffer
		program := exec.Command(name, arguments...)
		program.Stderr = &errorOutput
		output, err := program.Output()
		if err != nil {
			t.Fatalf("%s %v: %v: %s", name, arguments, err, &errorOutput)
		}
		return strings.TrimSpace(string(output))
	}
	runProgram("go", "build", "-o", binaryPath, "../../cmd/fenwick")
	var keys, founders []string
	for _, node := range nodes {
		node.dataDirectory = filepath.Join(directory, fmt.Sprint(node.index))
		fields := strings.Fields(runProgram(binaryPath, append([]string{"init", "--data-dir", node.dataDirectory, "--capacity", nodeCapacity}, node.initFlags...)...))
		keys = append(keys, fields[len(fields)-1])
		founders = append(founders, fmt.Sprintf("%s@/ip4/%s/tcp/%d", fields[len(fields)-1], getPublicIP(node.index), defaultPeerPort))
	}
	runProgram(binaryPath, append([]string{"network", "init", authorityFlag, "--capacity", nodeCapacity}, founders[:founderCount]...)...)
	for index, certificate := range strings.Split(runProgram(binaryPath, append([]string{"admit", authorityFlag}, keys...)...), "\n") {
		node := nodes[index]
		if err := os.WriteFile(node.dataDirectory+".json", []byte(certificate), 0o600); err != nil {
			t.Fatal(err)
		}
		node.printLogOnFailure(t)
		if index < founderCount {
			node.start()
		}
	}
}

func (n *wholeNode) start() { n.process = n.host.startProcess(daemonVariable, n.dataDirectory) }

func (n *wholeNode) stop() {
	sendSignal(n.process, syscall.SIGTERM)
	if err := n.Wait(); err != nil {
		n.Fatalf("stop node %d: %v", n.index, err)
	}
}

func (n *wholeNode) sendRequest(request gatewayRequest) (reply gatewayReply) {
	n.Helper()
	if err := n.commands.Encode(request); err != nil {
		n.Fatal(err)
	}
	if err := n.results.Decode(&reply); err != nil {
		n.Fatalf("read the reply of node %d: %v", n.index, err)
	}
	return reply
}

func (n *wholeNode) getStatus() (status api.Status) {
	_ = json.Unmarshal(n.sendRequest(gatewayRequest{Path: "/v1/status"}).Body, &status) // A node that is starting has the zero status.
	return status
}

// countAddresses returns how many addresses of all members contain part, in the node's table.
func (n *wholeNode) countAddresses(part string) int {
	return strings.Count(string(n.sendRequest(gatewayRequest{Path: "/v1/members"}).Body), part)
}

func (n *wholeNode) writeRecord() gatewayReply {
	return n.sendRequest(gatewayRequest{Path: "/v1/records", Body: []byte(rand.Text())})
}

// waitUntilServing waits until all of nodes vote, miss at most downCount neighbors, and save a record.
func waitUntilServing(t *topology, nodes []*wholeNode, downCount int) {
	t.Helper()
	waitUntil(t, fmt.Sprintf("%d nodes vote and save records", len(nodes)), func() bool {
		return !slices.ContainsFunc(nodes, func(node *wholeNode) bool {
			status := node.getStatus()
			return !status.Voting || len(status.UnreachableNeighbors) > downCount || node.writeRecord().StatusCode != http.StatusCreated
		})
	})
}

// addWholeHomes returns count nodes behind symmetric NAT, with the indexes from 11, and their routers.
func addWholeHomes(t *topology, count int) (nodes []*wholeNode, routers []namespace) {
	for index := 11; index < 11+count; index++ {
		host, router := t.addHome(index, symmetricNAT)
		nodes, routers = append(nodes, &wholeNode{host: host, index: index}), append(routers, router)
	}
	return nodes, routers
}

// replacePublicIP moves a router from oldIP to newIP and drops all packets to oldIP. Otherwise its neighbors' ARP entries
// would keep delivering them, and the rule of forwardPort, which matches any destination address, would forward them.
func (n namespace) replacePublicIP(oldIP, newIP string) {
	n.run(`nft add chain ip router old_addresses { type filter hook prerouting priority -300 ; } ;
		add rule ip router old_addresses ip daddr %s drop`, oldIP)
	n.run("ip address flush dev wan")
	n.run("ip address add %s/24 dev wan", newIP)
}

func TestNetworkBehindForwardedPortsRecoversFromRestart(t *testing.T) {
	network := newTopology(t)
	nodes, routers := addWholeHomes(network, 7)
	for index, router := range routers {
		router.forwardPort(nodes[index].index, defaultPeerPort)
	}
	foundNetwork(network, nodes)
	waitUntilServing(network, nodes, 0)
	// The founders' addresses in the network file must not be what reconnects them, so all routers but one move.
	for index, router := range routers[1:] {
		router.replacePublicIP(getPublicIP(nodes[1+index].index), getPublicIP(101+index))
	}
	for _, node := range nodes {
		waitUntil(t, "the new addresses are known", func() bool { return node.countAddresses("/ip4/198.51.100.10") == len(nodes)-1 })
	}
	for _, node := range nodes {
		node.stop()
	}
	for _, node := range nodes[1:] {
		node.start()
	}
	waitUntilServing(network, nodes[1:], 1)
}

func TestRelayedNetworkSurvivesTheLossOfARelay(t *testing.T) {
	network := newTopology(t)
	homes, _ := addWholeHomes(network, 6)
	first, second := &wholeNode{host: network.addPublicHost(1), index: 1}, &wholeNode{host: network.addPublicHost(2), index: 2}
	nodes := append([]*wholeNode{first, second}, homes...)
	foundNetwork(network, nodes)
	for _, node := range nodes {
		waitUntil(t, "each home has two relays", func() bool { return node.countAddresses("/p2p-circuit") == 2*len(homes) })
	}
	waitUntilServing(network, nodes, 0)

	sendSignal(first.process, syscall.SIGSTOP)
	for _, node := range nodes[1:] {
		waitUntil(t, "no home advertises the paused relay", func() bool { return node.countAddresses("/p2p-circuit") == len(homes) })
	}
	waitUntilServing(network, nodes[1:], 1)

	first.kill()
	for _, node := range nodes[1:] {
		node.stop()
	}
	for _, node := range nodes[1:] {
		node.start()
	}
	waitUntilServing(network, nodes[1:], 1)
}

func TestActiveNodeThatPeersCannotDialIsNotHealthy(t *testing.T) {
	network := newTopology(t)
	nodes, routers := addWholeHomes(network, 7)
	for index, router := range routers[1:] {
		router.forwardPort(nodes[1+index].index, defaultPeerPort)
	}
	// A node with configured addresses takes no relay.
	undialable := nodes[0]
	undialable.initFlags = []string{"--advertise", fmt.Sprintf("/ip4/%s/tcp/%d", getPublicIP(undialable.index), defaultPeerPort)}
	foundNetwork(network, nodes)
	waitUntil(t, "the node reports the cause", func() bool {
		status := undialable.getStatus()
		return status.Voting && status.Health == api.HealthCritical && strings.Contains(strings.Join(status.Alarms, ""), "peers cannot connect to this node")
	})
	for _, node := range nodes[1:] {
		if alarms := node.getStatus().Alarms; len(alarms) > 0 {
			t.Errorf("node %d has the alarms %q, expected none", node.index, alarms)
		}
	}
}

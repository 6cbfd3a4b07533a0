//go:build linux

package nat

import (
	"cmp"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"sync/atomic"
	"testing"
	"time"
)

const (
	testTimeout = 2 * time.Minute
	listenPort  = 4001
	gatewayIP   = "192.168.1.1"
)

func getPublicIP(index int) string { return fmt.Sprintf("198.51.100.%d", index) }

var namespaceCount atomic.Int64

// topology is an isolated network: a bridge that stands for the Internet, and hosts and routers attached to it.
type topology struct {
	testing.TB
	internet        namespace
	memberDirectory string
}

type namespace struct {
	testing.TB
	name string
}

func newTopology(t testing.TB) *topology {
	if testing.Short() || os.Geteuid() != 0 {
		t.Skip("requires root, and is excluded by -short")
	}
	for _, tool := range []string{"ip", "tc", "ss", "nft"} {
		if _, err := exec.LookPath(tool); err != nil {
			t.Skipf("requires %s", tool)
		}
	}
	if test, isTest := t.(*testing.T); isTest {
		test.Parallel()
	}
	network := &topology{TB: t, memberDirectory: t.TempDir()}
	network.internet = network.addNamespace()
	network.internet.run("ip link add internet up type bridge")
	return network
}

func (t *topology) addNamespace() namespace {
	created := namespace{t.TB, fmt.Sprintf("fenwick-%d-%d", os.Getpid(), namespaceCount.Add(1))}
	if output, err := exec.Command("ip", "netns", "add", created.name).CombinedOutput(); err != nil {
		t.Skipf("requires network namespaces: %v: %s", err, output)
	}
	t.Cleanup(func() { _ = exec.Command("ip", "netns", "delete", created.name).Run() })
	created.run("ip link set lo up")
	return created
}

func (n namespace) buildCommand(arguments ...string) *exec.Cmd {
	return exec.Command("ip", append([]string{"netns", "exec", n.name}, arguments...)...)
}

func (n namespace) run(format string, values ...any) string {
	n.Helper()
	line := fmt.Sprintf(format, values...)
	output, err := n.buildCommand(strings.Fields(line)...).CombinedOutput()
	if err != nil {
		n.Fatalf("%s: %v: %s", line, err, output)
	}
	return string(output)
}

// addPublicHost returns a namespace whose interface "wan" has getPublicIP(index), on the bridge's interface "portINDEX".
func (t *topology) addPublicHost(index int) namespace {
	host := t.addNamespace()
	t.internet.run("ip link add port%d up master internet type veth peer name wan netns %s", index, host.name)
	// The same hardware address after a replacement keeps the neighbours' ARP entries valid.
	host.run("ip link set wan address 02:00:00:00:00:%02x up", index)
	host.run("ip address add %s/24 dev wan", getPublicIP(index))
	// The kernel enables a bridge port asynchronously, and the port drops ARP requests until then.
	waitUntil(t, fmt.Sprintf("port%d forwards", index), func() bool {
		return strings.Contains(t.internet.run("ip -details link show port%d", index), "state forwarding")
	})
	return host
}

// addDistantHost is addPublicHost with an uplink of 100 Mbit/s, a queue of 20 ms in front of it, and a round trip of 80 ms.
func (t *topology) addDistantHost(index int) namespace {
	host, line := t.addNamespace(), t.addNamespace()
	t.internet.run("ip link add port%d up master internet type veth peer name right netns %s", index, line.name)
	line.run("ip link add left up type veth peer name wan netns %s", host.name)
	line.run("ip link set right up")
	line.run("tc qdisc add dev right root tbf rate 100mbit burst 128k latency 20ms")
	line.startProcess(delayLineVariable, "1")
	host.run("ip link set wan up")
	host.run("ip address add %s/24 dev wan", getPublicIP(index))
	return host
}

// The NAT types, as nftables statements.
const (
	portPreservingNAT = "masquerade"
	// symmetricNAT gives each connection a random port, which defeats hole punching.
	symmetricNAT = "masquerade fully-random"
)

// addHome returns a host on a private network, and its router, which has getPublicIP(index) and drops unsolicited packets.
func (t *topology) addHome(index int, natType string) (host, router namespace) {
	host, router = t.addNamespace(), t.addPublicHost(index)
	router.run("ip link add lan up type veth peer name lan netns %s", host.name)
	router.run("ip address add %s/24 dev lan", gatewayIP)
	router.run("sysctl -w net.ipv4.ip_forward=1")
	router.run(`nft add table ip router ;
		add chain ip router prerouting { type nat hook prerouting priority -100 ; } ;
		add chain ip router postrouting { type nat hook postrouting priority 100 ; } ;
		add chain ip router input { type filter hook input priority 0 ; } ;
		add rule ip router postrouting oifname wan %s ;
		add rule ip router input iifname wan drop`, natType)
	host.run("ip link set lan up")
	host.run("ip address add 192.168.1.%d/24 dev lan", index)
	host.run("ip route add default via %s", gatewayIP)
	return host, router
}

// process is the test binary in one of its other roles.
type process struct {
	testing.TB
	*exec.Cmd
	commands *json.Encoder
	results  *json.Decoder
}

func (n namespace) startProcess(variable, value string) *process {
	n.Helper()
	child := n.buildCommand(os.Args[0])
	child.Env, child.Stderr = append(os.Environ(), variable+"="+value), os.Stderr
	input, inputErr := child.StdinPipe()
	output, outputErr := child.StdoutPipe()
	if err := cmp.Or(inputErr, outputErr, child.Start()); err != nil {
		n.Fatal(err)
	}
	started := &process{n.TB, child, json.NewEncoder(input), json.NewDecoder(output)}
	n.Cleanup(started.kill)
	started.readResult()
	return started
}

func (t *topology) startNode(host namespace, config nodeConfig) *process {
	config.MemberDirectory = t.memberDirectory
	config.ListenAddress = cmp.Or(config.ListenAddress, fmt.Sprintf("/ip4/0.0.0.0/tcp/%d", listenPort))
	encoded, _ := json.Marshal(config)
	return host.startProcess(nodeVariable, string(encoded))
}

func (p *process) kill() {
	_ = p.Process.Kill()
	_ = p.Wait()
}

func (p *process) readResult() (outcome result) {
	p.Helper()
	if err := p.results.Decode(&outcome); err != nil {
		p.Fatalf("read the result of process %d: %v", p.Process.Pid, err)
	}
	return outcome
}

func (p *process) sendCommand(next command) {
	p.Helper()
	next.Count, next.Timeout = cmp.Or(next.Count, 1), cmp.Or(next.Timeout, testTimeout)
	if err := p.commands.Encode(next); err != nil {
		p.Fatal(err)
	}
}

func (p *process) execute(next command) result {
	p.Helper()
	p.sendCommand(next)
	return p.readResult()
}

func (p *process) expectSuccess(next command) result {
	p.Helper()
	outcome := p.execute(next)
	if outcome.Error != "" {
		p.Fatalf("%+v: %s", next, outcome.Error)
	}
	return outcome
}

func (p *process) expectError(next command, expected error) result {
	p.Helper()
	outcome := p.execute(next)
	if !strings.Contains(outcome.Error, expected.Error()) {
		p.Fatalf("%+v: error is %q, expected %q", next, outcome.Error, expected)
	}
	return outcome
}

// waitUntil polls condition, and logs how long it took to become true.
func waitUntil(t testing.TB, description string, condition func() bool) {
	t.Helper()
	startTime := time.Now()
	for !condition() {
		if time.Since(startTime) > testTimeout {
			t.Fatalf("timeout while waiting until %s", description)
		}
		time.Sleep(20 * time.Millisecond)
	}
	t.Logf("%s after %v", description, time.Since(startTime).Round(time.Millisecond))
}

func buildEcho(target, size int) command {
	return command{Operation: operationEcho, Target: target, Size: size}
}

package devnet

import (
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"runtime"
)

const (
	portsPerNode = 3
	// Local clusters take ports from firstLocalPort up to the start of Linux's ephemeral range, the lowest in common use.
	// Distributed clusters take ports below firstLocalPort, unless their base port is higher.
	firstLocalPort     = 16384
	firstEphemeralPort = 32768
	// DefaultBasePort is the first port on each host of a distributed cluster.
	DefaultBasePort = 10000
)

// portRange is the ports that a cluster has yet to assign: from Next up to, but excluding, End.
// A port is never assigned twice, so a stopped node finds its ports free when it restarts.
type portRange struct {
	Next int `json:"next"`
	End  int `json:"end"`
}

// chooseLocalAddresses returns the loopback address and ports of a new local cluster. On Linux, where all of 127.0.0.0/8
// is loopback, each cluster has its own address, so clusters cannot take each other's ports, even those of stopped nodes.
// Elsewhere they are only kept apart by a random first port.
func chooseLocalAddresses(nodeCount int) (host string, ports portRange) {
	ports = portRange{Next: firstLocalPort, End: firstEphemeralPort}
	if runtime.GOOS == "linux" {
		return DrawLoopbackAddress().String(), ports
	}
	ports.Next += rand.IntN(1 + max(0, ports.End-ports.Next-portsPerNode*nodeCount)/2)
	return "127.0.0.1", ports
}

// DrawLoopbackAddress returns a random address that is loopback on Linux, and whose ports no other program is likely to have.
func DrawLoopbackAddress() netip.Addr {
	return netip.AddrFrom4([4]byte{127, byte(1 + rand.IntN(254)), byte(rand.IntN(256)), byte(1 + rand.IntN(254))})
}

// allocatePort takes the next port from ports. In a local cluster it skips ports on which another program listens.
func (m *manifest) allocatePort(ports *portRange) (int, error) {
	for ports.Next < ports.End {
		port := ports.Next
		ports.Next++
		if m.IsDistributed {
			return port, nil
		}
		if listener, err := net.Listen("tcp", joinHostPort(m.LocalHost, port)); err == nil {
			return port, listener.Close()
		}
	}
	return 0, fmt.Errorf("%w: TCP ports: none is left below %d, and each node of a host needs %d", ErrMachineLimit, ports.End, portsPerNode)
}

// selectListenHost returns the node's host if that is a loopback address, of which one machine may have several, and otherwise fallback.
func selectListenHost(node *entry, fallback string) string {
	if address, err := netip.ParseAddr(node.Host); err == nil && address.IsLoopback() {
		return node.Host
	}
	return fallback
}

func formatProfilerAddress(node *entry) string {
	return joinHostPort(selectListenHost(node, "127.0.0.1"), node.ProfilerPort)
}

// formatMultiaddress takes an IPv4 address or a DNS name as host.
func formatMultiaddress(host string, port int) string {
	if _, err := netip.ParseAddr(host); err == nil {
		return fmt.Sprintf("/ip4/%s/tcp/%d", host, port)
	}
	return fmt.Sprintf("/dns4/%s/tcp/%d", host, port)
}

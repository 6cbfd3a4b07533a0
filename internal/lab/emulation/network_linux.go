package emulation

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"os"
	"sync"
	"sync/atomic"
	"time"

	pool "github.com/libp2p/go-buffer-pool"
	"golang.org/x/sys/unix"
)

const (
	deviceName = "emulated0"
	// subnet is reserved for benchmarks by RFC 2544.
	subnet = "198.18.0.0/16"
	// A link without limits has unlimitedMTU, which makes a preload faster.
	limitedMTU, unlimitedMTU = 1500, 65000
	maxQueuedPacketCount     = 1 << 14
)

// Network is a switch between hosts. The calling process is their client: its packets share a host's link rate and buffers, without delay or random loss.
type Network struct {
	ports       sync.Map // of *port, by netip.Addr
	ownPort     *port
	lastAddress netip.Addr
}

// port is the TUN device of one network namespace.
type port struct {
	device   *os.File
	address  netip.Addr
	limits   atomic.Pointer[LinkLimits]
	isClient bool
	// shaped has the packets that are on their way from other hosts, and closed ends their delivery.
	shaped chan packet
	closed chan struct{}
}

type packet struct {
	data        []byte
	dueAt       time.Time
	destination *port
}

// NewNetwork returns a network without hosts. The program has called Isolate.
func NewNetwork() (network *Network, err error) {
	if os.Getenv(isolationVariable) == "" {
		return nil, errors.New("emulated hardware needs a network namespace of its own: call Isolate first")
	}
	network = &Network{lastAddress: netip.MustParsePrefix(subnet).Addr()}
	network.ownPort, err = network.addPort()
	return network, err
}

// Close disconnects the calling process.
func (n *Network) Close() error { return n.ownPort.close() }

// addPort connects the network namespace of the calling thread.
func (n *Network) addPort() (*port, error) {
	descriptor, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_CLOEXEC|unix.O_NONBLOCK, 0)
	if err != nil {
		return nil, fmt.Errorf("open /dev/net/tun: %w", err)
	}
	request, _ := unix.NewIfreq(deviceName) // Fails only for a long name.
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
	n.lastAddress = n.lastAddress.Next()
	if err = unix.IoctlIfreq(descriptor, unix.TUNSETIFF, request); err == nil {
		err = runCommandLines("ip link set lo up", fmt.Sprintf("ip address add %s dev %s", n.lastAddress, deviceName),
			fmt.Sprintf("ip link set %s up mtu %d txqueuelen %d", deviceName, unlimitedMTU, maxQueuedPacketCount),
			fmt.Sprintf("ip route add %s dev %s congctl cubic", subnet, deviceName))
	}
	if err != nil {
		return nil, errors.Join(err, unix.Close(descriptor))
	}
	added := &port{
		device: os.NewFile(uintptr(descriptor), deviceName), address: n.lastAddress, isClient: n.ownPort == nil,
		shaped: make(chan packet, maxQueuedPacketCount), closed: make(chan struct{}),
	}
	added.limits.Store(&LinkLimits{})
	n.ports.Store(added.address, added)
	inTransit, toClient, inDownlink := make(chan packet, maxQueuedPacketCount), make(chan packet, maxQueuedPacketCount), make(chan packet, maxQueuedPacketCount)
	var downlink linkQueue
	go n.readPackets(added, inTransit, toClient)
	go added.forwardWhenDue(toClient, packet.deliver)
	go added.forwardWhenDue(inTransit, func(next packet) { enqueuePacket(next.destination.shaped, next) })
	go added.forwardWhenDue(added.shaped, func(next packet) {
		var isAdmitted bool
		if next.dueAt, isAdmitted = downlink.admitPacket(next.dueAt, len(next.data), added.limits.Load().DownlinkBytesPerSecond); isAdmitted {
			enqueuePacket(inDownlink, next)
		}
	})
	go added.forwardWhenDue(inDownlink, packet.deliver)
	return added, nil
}

// readPackets applies the uplink, the loss and the delay of source to what it sends, until it is closed.
func (n *Network) readPackets(source *port, inTransit, toClient chan<- packet) {
	const ipv4HeaderSize = 20
	var uplink linkQueue
	for buffer := make([]byte, unlimitedMTU); ; {
		size, err := source.device.Read(buffer)
		if err != nil {
			return
		}
		found, isKnown := n.ports.Load(netip.AddrFrom4([4]byte(buffer[ipv4HeaderSize-4:])))
		if size < ipv4HeaderSize || buffer[0]>>4 != 4 || !isKnown {
			continue
		}
		destination, limits := found.(*port), *source.limits.Load()
		if limits == (LinkLimits{}) && *destination.limits.Load() == (LinkLimits{}) {
			destination.deliverPacket(buffer[:size])
			continue
		}
		sentAt, isAdmitted := uplink.admitPacket(time.Now(), size, limits.UplinkBytesPerSecond)
		switch {
		case !isAdmitted:
		case destination.isClient:
			enqueuePacket(toClient, copyPacket(buffer[:size], sentAt, destination))
		case rand.Float64() >= limits.LossFraction:
			enqueuePacket(inTransit, copyPacket(buffer[:size], sentAt.Add(limits.RoundTrip/2), destination))
		}
	}
}

func copyPacket(data []byte, dueAt time.Time, destination *port) packet {
	return packet{append(pool.Get(len(data))[:0], data...), dueAt, destination}
}

// deliver recycles the data of p.
func (p packet) deliver() {
	p.destination.deliverPacket(p.data)
	pool.Put(p.data)
}

// enqueuePacket drops next if queue is full.
func enqueuePacket(queue chan<- packet, next packet) {
	select {
	case queue <- next:
	default:
	}
}

func (p *port) forwardWhenDue(queue <-chan packet, forward func(packet)) {
	for {
		select {
		case next := <-queue:
			time.Sleep(time.Until(next.dueAt))
			forward(next)
		case <-p.closed:
			return
		}
	}
}

func (p *port) deliverPacket(data []byte) {
	_, _ = p.device.Write(data) // A failure is a lost packet.
}

func (p *port) close() error {
	close(p.closed)
	return p.device.Close()
}

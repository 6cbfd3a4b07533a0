package bench

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/lab/bench/load"
	"github.com/fenwick-commons/fenwick/internal/lab/devnet"
	"github.com/fenwick-commons/fenwick/internal/lab/emulation"
	"github.com/fenwick-commons/fenwick/internal/platform/textfile"
	"github.com/fenwick-commons/fenwick/internal/server/datadir"
)

// preparationHour is the longest time scale until the limits are imposed, so that an eviction takes 20 s instead of 10 minutes.
const preparationHour = 2 * time.Minute

// Above maxHostsPerCore, nodes get crowdedNiceValue, or a burst of their work would delay every packet and disk request.
const maxHostsPerCore, crowdedNiceValue = 6, "15"

// emulatedMachines runs one node on each emulated host, through the devnet commands of the nodes' own executable.
type emulatedMachines struct {
	session  *session
	hardware emulation.Hardware
	hour     time.Duration
	network  *emulation.Network
	hosts    []emulatedHost
	// nodes is parallel to hosts.
	nodes []*node
}

type emulatedHost struct {
	*emulation.Host
	devnetDirectory string
	isRunning       bool
}

// runOnEmulatedMachines starts the founders of setup, admits newcomerCount further nodes, and calls run with both.
func (s *session) runOnEmulatedMachines(setup FullSize, newcomerCount int, run func(machines, *identity.Network, []*node, []*node) error) (err error) {
	m := &emulatedMachines{session: s, hardware: setup.getHardware(), hour: setup.Hour}
	if err := emulation.AdoptOrphans(); err != nil {
		return err
	}
	if m.network, err = emulation.NewNetwork(); err != nil {
		return err
	}
	defer func() {
		if err != nil {
			err = errors.Join(err, describeExits(m.nodes))
		}
		err = errors.Join(err, m.close())
	}()
	s.printProgress("starting %d emulated machines in %s", setup.NodeCount+newcomerCount, s.directory)
	network, err := m.createDevnet(setup, newcomerCount)
	if err != nil {
		return err
	}
	if err := visitNodes(m.nodes, maxParallelCalls, func(index int, _ *node) error {
		return m.runDevnetCommand(index, "start", "--host", m.hosts[index].GetAddress().String())
	}); err != nil {
		return err
	}
	return run(m, network, slices.Clone(m.nodes[:setup.NodeCount]), m.nodes[setup.NodeCount:])
}

func (m *emulatedMachines) createDevnet(setup FullSize, newcomerCount int) (*identity.Network, error) {
	s, capacityBytes := m.session, setup.computeCapacityBytes()
	var addresses []string
	for index := range setup.NodeCount + newcomerCount {
		mountPoint := filepath.Join(s.directory, fmt.Sprintf("disk-%d", index))
		host, err := m.network.AddHost(mountPoint, 2*capacityBytes)
		if err != nil {
			return nil, err
		}
		m.hosts, addresses = append(m.hosts, emulatedHost{host, filepath.Join(mountPoint, "devnet"), index < setup.NodeCount}), append(addresses, host.GetAddress().String())
	}
	template := filepath.Join(s.directory, "devnet")
	arguments := []string{
		"devnet", "create", "--dir", template, "--hosts", strings.Join(addresses, ","), "--nodes", strconv.Itoa(setup.NodeCount),
		"--spares", strconv.Itoa(newcomerCount), "--hour", min(m.hour, preparationHour).String(), "--capacity", fmt.Sprint(capacityBytes, "B"),
		"--env", "GOMAXPROCS=2", "--tuning", s.options.Tuning,
	}
	if output, err := exec.Command(s.options.Executable, append(arguments, setup.NetworkFlags...)...).CombinedOutput(); err != nil {
		return nil, fmt.Errorf("devnet create: %w: %s", err, output)
	}
	created, err := devnet.Open(template)
	if err != nil {
		return nil, err
	}
	descriptions, err := created.ListAllNodes()
	if err != nil {
		return nil, err
	}
	s.options.Token = descriptions[0].Token
	s.driver = load.NewHTTPDriver(s.options.Token)
	for index, description := range descriptions {
		connected, err := s.connectNodes([]string{description.Gateway})
		if err == nil {
			err = m.hosts[index].copyDevnet(template, description.Name)
		}
		if err != nil {
			return nil, err
		}
		connected[0].name, connected[0].dataDirectory = description.Name, filepath.Join(m.hosts[index].devnetDirectory, description.Name)
		m.nodes = append(m.nodes, connected[0])
	}
	return readNetwork(created.GetNetworkPath())
}

// copyDevnet gives h what the node with name needs of the devnet in template. The other nodes' files would slow each eviction of the page cache.
func (h emulatedHost) copyDevnet(template, name string) error {
	paths, err := filepath.Glob(filepath.Join(template, "*.json*"))
	if err := errors.Join(err, os.Mkdir(h.devnetDirectory, 0o755)); err != nil {
		return err
	}
	_, err = h.RunCommand("cp", slices.Concat([]string{"--archive", filepath.Join(template, name)}, paths, []string{h.devnetDirectory})...)
	return err
}

// runDevnetCommand also updates the process ID of the host's node.
func (m *emulatedMachines) runDevnetCommand(index int, arguments ...string) error {
	host, current := m.hosts[index], m.nodes[index]
	if _, err := host.RunCommand(m.session.options.Executable, append([]string{"devnet", "--dir", host.devnetDirectory}, arguments...)...); err != nil {
		return err
	}
	share, err := devnet.Open(host.devnetDirectory)
	if err != nil {
		return err
	}
	descriptions, err := share.FindNodes(current.name)
	if err != nil {
		return err
	}
	if pid := descriptions[0].PID; pid != 0 && pid != current.pid {
		current.exit.watchProcess(pid)
	}
	current.pid, current.logPath = descriptions[0].PID, descriptions[0].LogFile
	// Linux shares the cores equally among sessions, and each node has its own. A kernel without this file does not.
	if current.pid != 0 && len(m.hosts) > maxHostsPerCore*runtime.NumCPU() {
		_ = os.WriteFile(fmt.Sprintf("/proc/%d/autogroup", current.pid), []byte(crowdedNiceValue), 0)
	}
	return nil
}

func (m *emulatedMachines) applyAction(ctx context.Context, action machineAction, nodes ...*node) (time.Time, error) {
	if action == actionImposeLimits && m.hour <= preparationHour {
		return time.Now(), m.restartInTurnWithLimits(ctx)
	} else if action == actionImposeLimits {
		return time.Now(), m.restartWithLimits(ctx)
	} else if len(nodes) == 0 {
		nodes = m.nodes
	}
	appliedAt := time.Now()
	err := visitNodes(nodes, maxParallelCalls, func(_ int, current *node) error {
		index, hardware := slices.Index(m.nodes, current), m.hardware
		switch action {
		case actionStop, actionPause, actionResume:
			m.hosts[index].isRunning = action != actionStop
			return m.runDevnetCommand(index, string(action), current.name)
		case actionStart:
			m.hosts[index].isRunning = true
			return m.runDevnetCommand(index, "restart", current.name)
		case actionLiftLimits:
			hardware = emulation.Hardware{}
		case actionSlowDisk:
			hardware.Disk.SeeksPerSecond, hardware.Disk.BytesPerSecond = hardware.Disk.SeeksPerSecond/slowDiskDivisor, hardware.Disk.BytesPerSecond/slowDiskDivisor
		}
		return m.hosts[index].SetHardware(hardware)
	})
	return appliedAt, err
}

// restartInTurnWithLimits is restartWithLimits for a network that keeps its time scale. Its leases may be shorter than a start of all nodes on few cores.
func (m *emulatedMachines) restartInTurnWithLimits(ctx context.Context) error {
	const concurrentRestartDivisor = 20
	if _, err := m.applyAction(ctx, actionRestoreDisk); err != nil {
		return err
	}
	return visitNodes(m.nodes, 1+len(m.nodes)/concurrentRestartDivisor, func(index int, current *node) error {
		if !m.hosts[index].isRunning {
			return nil
		}
		if err := errors.Join(emulation.EvictPageCache(m.hosts[index].devnetDirectory), m.runDevnetCommand(index, "restart", current.name)); err != nil {
			return err
		}
		_, err := m.session.waitUntil(ctx, "a restarted node votes", []*node{current}, checkVoting)
		return err
	})
}

// restartWithLimits restarts the running nodes with the measured time scale, empty caches and no TCP state from the links without limits.
func (m *emulatedMachines) restartWithLimits(ctx context.Context) error {
	running := slices.DeleteFunc(slices.Clone(m.nodes), func(current *node) bool { return !m.hosts[slices.Index(m.nodes, current)].isRunning })
	if err := visitNodes(m.nodes, maxParallelCalls, func(index int, current *node) error {
		host, path := m.hosts[index], filepath.Join(current.dataDirectory, datadir.NetworkFile)
		content, err := os.ReadFile(path)
		if err := errors.Join(err, m.runDevnetCommand(index, "down")); err != nil {
			return err
		}
		// The file is edited as text, because the nodes' executable may have another format version than this one.
		content = bytes.Replace(content, fmt.Appendf(nil, "%q", preparationHour), fmt.Appendf(nil, "%q", m.hour), 1)
		return errors.Join(textfile.Write(path, content, 0o644), emulation.EvictPageCache(host.devnetDirectory), host.SetHardware(m.hardware))
	}); err != nil {
		return err
	}
	_, err := m.applyAction(ctx, actionStart, running...)
	return err
}

func (m *emulatedMachines) getDiskCounters() (counters []emulation.DiskCounters) {
	for _, host := range m.hosts {
		current, err := host.GetDiskCounters()
		m.session.report.AddViolation(err)
		counters = append(counters, current)
	}
	return counters
}

// close stops the nodes and discards the disks, after it has copied the nodes' output to the run's directory.
func (m *emulatedMachines) close() error {
	err := visitNodes(m.nodes, maxParallelCalls, func(index int, current *node) error {
		host := m.hosts[index]
		err := errors.Join(host.SetHardware(emulation.Hardware{}), m.runDevnetCommand(index, string(actionStop), current.name))
		return errors.Join(err, os.CopyFS(filepath.Join(m.session.directory, logDirectory), os.DirFS(filepath.Join(host.devnetDirectory, logDirectory))))
	})
	for _, host := range m.hosts {
		err = errors.Join(err, host.Close())
	}
	return errors.Join(err, m.network.Close())
}

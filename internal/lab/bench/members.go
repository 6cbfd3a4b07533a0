package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/fenwick-commons/fenwick/client"
	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/lab/bench/population"
	"github.com/fenwick-commons/fenwick/internal/lab/devnet"
	"github.com/fenwick-commons/fenwick/internal/lab/emulation"
	"github.com/fenwick-commons/fenwick/internal/platform/textfile"
	"github.com/fenwick-commons/fenwick/internal/server/datadir"
	"github.com/fenwick-commons/fenwick/internal/server/founderfile"
)

const (
	memberPollInterval = 20 * time.Millisecond
	// The node's ports are below the ephemeral ones, of which the population takes thousands.
	memberPeerPort, memberGatewayPort, memberProfilerPort = 21000, 21001, 21002
)

// Members measures what a large network without records costs one active node.
type Members struct {
	// DepartureCount members have departed and are not yet retired. DayCount is the age of the network.
	MemberCount, DepartureCount, DayCount int
	// ChurnFraction of the members joins or leaves per hour, during Duration.
	// ReturnFraction of the joins are returns.
	ChurnFraction, ReturnFraction float64
	Duration                      time.Duration
	// MassFraction of the members is then evicted and returns, within MassDuration.
	MassFraction float64
	MassDuration time.Duration
	// IsFounder makes the node and all members founders of a new network. Otherwise the node joins an old one.
	IsFounder bool
	// ProcessorCount is the node's GOMAXPROCS.
	ProcessorCount int
	Hour           time.Duration
	// UsesNATTraversal gives every member a public address, so that the node's NAT code caches them all.
	// It implies IsFounder, because the population confirms no address, without which a node cannot join.
	UsesNATTraversal bool
}

// IsEmulated reports whether the benchmark needs emulation.Isolate.
func (m Members) IsEmulated() bool { return m.UsesNATTraversal }

// Validate implements Benchmark.
func (m Members) Validate() error {
	return errors.Join(checkAtLeast("members", m.MemberCount, 100), checkAtLeast("departures", m.DepartureCount, 0),
		checkAtLeast("days", m.DayCount, 2), checkAtLeast("returns", m.ReturnFraction, 0), checkAtLeast("churn", m.ChurnFraction, 0.001), checkAtLeast("duration", m.Duration, time.Millisecond),
		checkAtLeast("mass", m.MassFraction, 0), checkAtMost("mass", m.MassFraction, 0.25), checkAtLeast("processors", m.ProcessorCount, 1), checkAtLeast("hour", m.Hour, time.Minute))
}

func (m Members) run(ctx context.Context, s *session) error {
	m.IsFounder = m.IsFounder || m.UsesNATTraversal
	loopback := devnet.DrawLoopbackAddress()
	host := loopback
	if m.UsesNATTraversal {
		host = netip.MustParseAddr("3fff::1") // It is reserved for documentation, and public to libp2p.
		if err := emulation.AddLoopbackAddress(host); err != nil {
			return err
		}
	}
	nodeAddress := netip.AddrPortFrom(host, memberPeerPort)
	s.printProgress("signing the records of %d members", m.MemberCount)
	others, err := population.Start(population.Config{
		Seed: s.options.Seed, RingCount: cmp.Or(s.options.RingCount, placement.DefaultRingCount),
		ActiveCount: m.MemberCount, DepartedCount: m.DepartureCount, SnapshotCount: m.DayCount, ReturnFraction: m.ReturnFraction,
		Hour: m.Hour, IsFounding: m.IsFounder, ListsEveryFounder: s.options.IsOtherBuild, NodeAddress: nodeAddress,
	})
	if err != nil {
		return err
	}
	defer others.Close()
	r := &membersRun{Members: m, session: s, others: others, directory: filepath.Join(s.directory, "node")}
	if err := r.createNode(nodeAddress, loopback); err != nil {
		return err
	}
	defer r.gateway.Close()
	defer r.stopNode(syscall.SIGKILL)
	for _, measure := range []func(context.Context) error{r.measureFirstStart, r.measureRestart, r.measureChurn, r.measureMassEvent, r.measureSnapshot} {
		if err := measure(ctx); err != nil {
			return err
		}
	}
	return nil
}

// membersRun is the state of one run of Members.
type membersRun struct {
	Members
	session   *session
	others    *population.Population
	directory string
	gateway   *client.Client
	// profilerAddress is empty unless Options.ProfileNodes has any name.
	profilerAddress string
	// process is nil while the node is stopped.
	process *exec.Cmd
}

func (r *membersRun) createNode(address netip.AddrPort, loopback netip.Addr) (err error) {
	gatewayAddress := netip.AddrPortFrom(loopback, memberGatewayPort).String()
	if len(r.session.options.ProfileNodes) > 0 {
		r.profilerAddress = netip.AddrPortFrom(loopback, memberProfilerPort).String()
	}
	config := datadir.Config{
		Capacity: population.CapacityBytes, Gateway: datadir.GatewayConfig{Listen: gatewayAddress}, Debug: datadir.DebugConfig{PprofListen: r.profilerAddress},
		Peers: datadir.PeersConfig{Listen: []string{population.FormatAddress(address)}, Bootstrap: []string{r.others.GetBootstrapAddress()}, NATTraversal: r.UsesNATTraversal},
	}
	if err := datadir.Create(r.directory, r.others.NodeKey, config, r.session.options.Tuning); err != nil {
		return err
	}
	r.gateway, err = client.New("http://"+config.Gateway.Listen, client.WithRetries(0))
	// The nodes of a machine share the network file and the founders' file.
	if content, path := r.others.FoundersBase, filepath.Join(r.session.directory, founderfile.Name); content != nil {
		err = errors.Join(err, os.WriteFile(path, content, 0o644), os.Link(path, filepath.Join(r.directory, founderfile.Name)))
	}
	networkPath := filepath.Join(r.session.directory, datadir.NetworkFile)
	return errors.Join(err, textfile.WriteJSON(networkPath, r.others.Network, 0o644), os.Link(networkPath, filepath.Join(r.directory, datadir.NetworkFile)),
		textfile.WriteJSON(filepath.Join(r.directory, datadir.CertificateFile), identity.Admission{Certificate: r.others.NodeCertificate}, 0o644))
}

// startNode returns the seconds until the node has every other active member in its view, and a lease.
func (r *membersRun) startNode(ctx context.Context) (float64, error) {
	log, err := os.OpenFile(r.directory+".log", os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return 0, err
	}
	defer log.Close()
	process, startedAt := exec.Command(r.session.options.Executable, "node", "--data-dir", r.directory), time.Now()
	process.Stderr, process.Env = log, append(os.Environ(), fmt.Sprintf("GOMAXPROCS=%d", r.ProcessorCount))
	if err := process.Start(); err != nil {
		return 0, err
	}
	r.process = process
	err = r.waitUntil(ctx, "the member table and a lease", func() bool {
		status, err := r.gateway.GetStatus(ctx)
		return err == nil && status.ActiveMemberCount >= r.MemberCount-1 && !status.LacksLease
	})
	return time.Since(startedAt).Seconds(), err
}

func (r *membersRun) stopNode(signal syscall.Signal) {
	if r.process != nil {
		_ = errors.Join(r.process.Process.Signal(signal), r.process.Wait()) // waitUntil reports an early exit.
		r.process = nil
	}
}

// waitUntil polls isReached, which reports whether the node has goal.
func (r *membersRun) waitUntil(ctx context.Context, goal string, isReached func() bool) error {
	ctx, cancel := context.WithTimeout(ctx, r.session.options.Timeout)
	defer cancel()
	r.session.printProgress("waiting for %s", goal)
	for !isReached() {
		err := sleep(ctx, memberPollInterval)
		if CheckProcess(r.process.Process.Pid) != nil {
			err = devnet.Node{Name: "the node", LogFile: r.directory + ".log"}.DescribeExit()
		}
		if err != nil {
			return fmt.Errorf("wait for %s: %w", goal, err)
		}
	}
	return nil
}

func (r *membersRun) readUsage() (ProcessUsage, memoryUsage, error) {
	usage, usageErr := ReadProcessUsage([]int{r.process.Process.Pid})
	memory, memoryErr := readMemoryUsage(r.process.Process.Pid)
	return usage, memory, errors.Join(usageErr, memoryErr)
}

func (r *membersRun) measureFirstStart(ctx context.Context) error {
	report, startedAt := r.session.report, time.Now()
	seconds, err := r.startNode(ctx)
	if err != nil {
		return err
	}
	report.Add("first_table_seconds", seconds)
	if err := r.waitUntil(ctx, "every tombstone", r.others.IsNodeCurrent); err != nil {
		return err
	}
	usage, memory, err := r.readUsage()
	traffic := r.others.GetTraffic()
	report.Add("download_seconds", time.Since(startedAt).Seconds())
	report.Add("download_cpu_seconds", usage.CPUSeconds)
	report.Add("download_request_count", float64(traffic.RequestCount))
	report.Add("download_written_mb", usage.DiskWrittenBytes/1e6)
	report.Add("download_peak_resident_mib", memory.peakResident)
	report.Add("download_mb", float64(traffic.ReplyBytes)/1e6)
	if err != nil {
		return err
	}
	return r.measureSynchronization(ctx, "first_")
}

// measureSynchronization reports what the process has used from its start until it is synchronized.
func (r *membersRun) measureSynchronization(ctx context.Context, prefix string) error {
	if err := r.waitUntilSteady(ctx); err != nil {
		return err
	}
	status, statusErr := r.gateway.GetStatus(ctx)
	usage, memory, usageErr := r.readUsage()
	report := r.session.report
	report.Add(prefix+"synchronized_cpu_seconds", usage.CPUSeconds)
	report.Add(prefix+"peak_resident_mib", memory.peakResident)
	report.Add(prefix+handshakesName, float64(status.HandshakeCount))
	for _, rate := range computeCallRates(nil, []api.Status{status}, 1, time.Second) {
		report.Add(prefix+rate.Name+callsSuffix, rate.Value)
	}
	return errors.Join(statusErr, usageErr)
}

func (r *membersRun) measureRestart(ctx context.Context) error {
	diskErr := r.reportDisk("disk_mb")
	r.session.report.promote("disk_mb")
	r.stopNode(syscall.SIGTERM)
	if err := errors.Join(diskErr, emulation.EvictPageCache(r.directory)); err != nil {
		return err
	}
	seconds, err := r.startNode(ctx)
	if err != nil {
		return err
	}
	usage, _, err := r.readUsage()
	r.session.report.Add("start_read_mb", usage.DiskReadBytes/1e6)
	r.session.report.Add("start_seconds", seconds)
	if err != nil {
		return err
	}
	return r.measureSynchronization(ctx, "start_")
}

// saveProfiles saves a profile of the node's CPU for duration, and then one of its heap.
func (r *membersRun) saveProfiles(ctx context.Context, prefix string, duration time.Duration) error {
	directory := r.session.options.ProfileDirectory
	for _, kind := range []string{fmt.Sprintf("profile?seconds=%.0f", max(duration.Seconds(), 1)), "heap"} {
		profile, err := fetchProfile(ctx, "http://"+r.profilerAddress+"/debug/pprof/"+kind)
		if err != nil {
			return err
		}
		name, _, _ := strings.Cut(kind, "?")
		if err := errors.Join(os.MkdirAll(directory, 0o755), os.WriteFile(filepath.Join(directory, prefix+name+".pprof"), profile, 0o644)); err != nil {
			return err
		}
	}
	return nil
}

func fetchProfile(ctx context.Context, url string) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return nil, err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	return io.ReadAll(response.Body)
}

// newPacer returns a function that returns at most once in each interval, on average.
func newPacer(ctx context.Context, interval time.Duration) func() error {
	dueAt := time.Now()
	return func() error {
		dueAt = dueAt.Add(interval)
		return sleep(ctx, time.Until(dueAt))
	}
}

// phaseCost is what the node has used during a phase.
type phaseCost struct {
	cpuSeconds, peakPrivateMebibytes float64
	duration                         time.Duration
}

// measurePhase runs phase, and reports the node's traffic with names that start with prefix. Profiles cover profileDuration.
func (r *membersRun) measurePhase(ctx context.Context, prefix string, profileDuration time.Duration, phase func() error) (cost phaseCost, err error) {
	initialStatus, statusErr := r.gateway.GetStatus(ctx)
	initialUsage, _, usageErr := r.readUsage()
	if err := errors.Join(statusErr, usageErr); err != nil {
		return cost, err
	}
	initialTraffic, startedAt := r.others.GetTraffic(), time.Now()
	var tasks errgroup.Group
	if r.profilerAddress != "" {
		tasks.Go(func() error { return r.saveProfiles(ctx, prefix, profileDuration) })
	}
	sampling, stopSampling := context.WithCancel(ctx)
	tasks.Go(func() error {
		for {
			memory, err := readMemoryUsage(r.process.Process.Pid)
			if !r.IsFounder { // No other node maps its base.
				memory.private += memory.locked
			}
			if cost.peakPrivateMebibytes = max(cost.peakPrivateMebibytes, memory.private); err != nil || sleep(sampling, time.Second) != nil {
				return err
			}
		}
	})
	err = phase()
	stopSampling()
	usage, _, usageErr := r.readUsage()
	duration := time.Since(startedAt)
	status, statusErr := r.gateway.GetStatus(ctx)
	socketCount, _, socketErr := ReadProcessSize(r.process.Process.Pid)
	if err := errors.Join(err, tasks.Wait(), usageErr, statusErr, socketErr); err != nil {
		return cost, err
	}
	report, traffic := r.session.report, r.others.GetTraffic()
	for _, rate := range computeCallRates([]api.Status{initialStatus}, []api.Status{status}, 1, time.Second) {
		report.Add(prefix+rate.Name+callsSuffix, rate.Value)
	}
	report.Add(prefix+"seconds", duration.Seconds())
	report.Add(prefix+handshakesName, float64(status.HandshakeCount-initialStatus.HandshakeCount))
	report.Add(prefix+"rejected_dial_count", float64(traffic.RejectedDialCount-initialTraffic.RejectedDialCount))
	report.Add(prefix+"socket_count", float64(socketCount))
	report.Add(prefix+"sent_mb", float64(status.Counters.SentBytes-initialStatus.Counters.SentBytes)/1e6)
	report.Add(prefix+"received_mb", float64(status.Counters.ReceivedBytes-initialStatus.Counters.ReceivedBytes)/1e6)
	report.Add(prefix+"written_mb", (usage.DiskWrittenBytes-initialUsage.DiskWrittenBytes)/1e6)
	cost.cpuSeconds, cost.duration = usage.CPUSeconds-initialUsage.CPUSeconds, duration
	return cost, nil
}

func (r *membersRun) measureChurn(ctx context.Context) error {
	r.session.printProgress("replacing members for %v", r.Duration)
	replacementsPerHour := r.ChurnFraction * float64(r.MemberCount) / 2
	cost, err := r.measurePhase(ctx, "churn_", r.Duration, func() (err error) {
		pause := newPacer(ctx, time.Duration(float64(time.Hour)/replacementsPerHour/population.RecordsPerReplacement))
		for startedAt := time.Now(); err == nil && time.Since(startedAt) < r.Duration; {
			err = r.others.ReplaceMember(pause)
		}
		return err
	})
	_, memory, usageErr := r.readUsage()
	if err := errors.Join(err, usageErr); err != nil {
		return err
	}
	r.session.report.Add("resident_mib", memory.resident)
	r.session.report.AddHeadline("private_mib", cost.peakPrivateMebibytes)
	r.session.report.AddHeadline("churn_cpu_percent", 100*cost.cpuSeconds/cost.duration.Seconds())
	if err := r.others.FinishJoins(ctx.Err); err != nil {
		return err
	}
	return r.waitUntilSteady(ctx)
}

// measureMassEvent lasts until the node has every change, and is synchronized.
func (r *membersRun) measureMassEvent(ctx context.Context) error {
	count := int(r.MassFraction * float64(r.MemberCount))
	if count == 0 {
		return nil
	}
	r.session.printProgress("%d members are evicted and return within %v", count, r.MassDuration)
	cost, err := r.measurePhase(ctx, "mass_", r.MassDuration, func() error {
		if err := r.others.EvictAndReturn(count, newPacer(ctx, r.MassDuration/time.Duration(count*population.RecordsPerReplacement))); err != nil {
			return err
		}
		return r.waitUntilSteady(ctx)
	})
	r.session.report.Add("mass_private_mib", cost.peakPrivateMebibytes)
	r.session.report.AddHeadline("mass_cpu_seconds", cost.cpuSeconds)
	if err != nil {
		return err
	}
	return r.reportDisk("disk_after_mass_mb")
}

// waitUntilSteady asks for the status, which costs the node processor time, only once the node has every record.
func (r *membersRun) waitUntilSteady(ctx context.Context) error {
	if err := r.waitUntil(ctx, "every record and tombstone", r.others.IsNodeCurrent); err != nil {
		return err
	}
	var reason string
	err := r.waitUntil(ctx, "the node's synchronization", func() bool {
		status, err := r.gateway.GetStatus(ctx)
		reason = status.NotSynchronizedReason
		return err == nil && status.Synchronized && status.ActiveMemberCount == r.MemberCount || sleep(ctx, 10*memberPollInterval) != nil
	})
	if err != nil {
		return fmt.Errorf("%w; the node reports: %s", err, reason)
	}
	return ctx.Err()
}

func (r *membersRun) reportDisk(name string) error {
	diskBytes, err := measureUnsharedBytes(r.directory)
	r.session.report.Add(name, float64(diskBytes)/1e6)
	return err
}

// measureSnapshot retires the departures, and measures what that costs the node and what it leaves on its disk.
func (r *membersRun) measureSnapshot(ctx context.Context) error {
	if r.IsFounder {
		return nil
	}
	before, _, err := r.readUsage()
	if err := errors.Join(err, r.others.PublishSnapshot()); err != nil {
		return err
	}
	if err := r.waitUntil(ctx, "the next snapshot", r.others.IsNodeCurrent); err != nil {
		return err
	}
	after, _, err := r.readUsage()
	r.session.report.Add("snapshot_cpu_seconds", after.CPUSeconds-before.CPUSeconds)
	r.stopNode(syscall.SIGTERM)
	return errors.Join(err, r.reportDisk("disk_after_snapshot_mb"))
}

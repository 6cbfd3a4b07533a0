package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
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
	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/lab/bench/population"
	"github.com/fenwick-commons/fenwick/internal/lab/emulation"
	"github.com/fenwick-commons/fenwick/internal/platform/textfile"
	"github.com/fenwick-commons/fenwick/internal/server/datadir"
)

const (
	// memberCapacity is too small for a share, so the node stays joining and copies no record.
	memberCapacity     datadir.Size = 16 << 30
	memberPollInterval              = 20 * time.Millisecond
)

// Members measures what the member table of a large, old network costs one node.
type Members struct {
	// DepartureCount members have departed and are not yet retired. DayCount is the age of the network.
	MemberCount, DepartureCount, DayCount int
	// ChurnFraction of the members joins or leaves per hour, during Duration.
	// ReturnFraction of the joins are returns.
	ChurnFraction, ReturnFraction float64
	Duration                      time.Duration
	// UsesNATTraversal gives every member a public address, so that the node's NAT code caches them all.
	UsesNATTraversal bool
}

// IsEmulated reports whether the benchmark needs emulation.Isolate.
func (m Members) IsEmulated() bool { return m.UsesNATTraversal }

// Validate implements Benchmark.
func (m Members) Validate() error {
	return errors.Join(checkAtLeast("members", m.MemberCount, 100), checkAtLeast("departures", m.DepartureCount, 0),
		checkAtLeast("days", m.DayCount, 2), checkAtLeast("returns", m.ReturnFraction, 0), checkAtLeast("churn", m.ChurnFraction, 0.001), checkAtLeast("duration", m.Duration, time.Millisecond))
}

func (m Members) run(ctx context.Context, s *session) error {
	host := netip.MustParseAddr("127.0.0.1")
	if m.UsesNATTraversal {
		host = netip.MustParseAddr("3fff::1") // It is reserved for documentation, and public to libp2p.
		if err := emulation.AddLoopbackAddress(host); err != nil {
			return err
		}
	}
	s.printProgress("signing the records of %d members and %d departures", m.MemberCount, m.DepartureCount)
	others, err := population.Start(population.Config{
		Seed: s.options.Seed, RingCount: cmp.Or(s.options.RingCount, placement.DefaultRingCount),
		ActiveCount: m.MemberCount, DepartedCount: m.DepartureCount, SnapshotCount: m.DayCount, ReturnFraction: m.ReturnFraction, Host: host,
	})
	if err != nil {
		return err
	}
	defer others.Close()
	r := &membersRun{Members: m, session: s, others: others, directory: filepath.Join(s.directory, "node")}
	if err := r.createNode(); err != nil {
		return err
	}
	defer r.gateway.Close()
	defer r.stopNode(syscall.SIGKILL)
	for _, measure := range []func(context.Context) error{r.measureFirstStart, r.measureRestart, r.measureChurn, r.measureSnapshot} {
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

func findFreeAddress() (string, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return "", err
	}
	return listener.Addr().String(), listener.Close()
}

func (r *membersRun) createNode() error {
	gatewayAddress, err := findFreeAddress()
	if err == nil && len(r.session.options.ProfileNodes) > 0 {
		r.profilerAddress, err = findFreeAddress()
	}
	if err != nil {
		return err
	}
	config := datadir.Config{
		Capacity: memberCapacity, Gateway: datadir.GatewayConfig{Listen: gatewayAddress}, Debug: datadir.DebugConfig{PprofListen: r.profilerAddress},
		Peers: datadir.PeersConfig{Listen: []string{r.others.FormatAddress(0)}, Bootstrap: []string{r.others.GetBootstrapAddress()}, NATTraversal: r.UsesNATTraversal},
	}
	if err := datadir.Create(r.directory, r.others.NodeKey, config, r.session.options.Tuning); err != nil {
		return err
	}
	r.gateway, err = client.New("http://"+config.Gateway.Listen, client.WithRetries(0))
	return errors.Join(err,
		textfile.WriteJSON(filepath.Join(r.directory, datadir.NetworkFile), r.others.Network, 0o644),
		textfile.WriteJSON(filepath.Join(r.directory, datadir.CertificateFile), identity.Admission{Certificate: r.others.NodeCertificate}, 0o644))
}

// startNode returns the seconds until the node has every active member in its view, and a lease.
func (r *membersRun) startNode(ctx context.Context) (float64, error) {
	log, err := os.OpenFile(r.directory+".log", os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return 0, err
	}
	defer log.Close()
	process, startedAt := exec.Command(r.session.options.Executable, "node", "--data-dir", r.directory), time.Now()
	process.Stderr = log
	if err := process.Start(); err != nil {
		return 0, err
	}
	r.process = process
	err = r.waitUntil(ctx, "the member table and a lease", func() bool {
		status, err := r.gateway.GetStatus(ctx)
		return err == nil && status.ActiveMemberCount == r.MemberCount && !status.LacksLease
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
		if err := cmp.Or(sleep(ctx, memberPollInterval), checkProcess(r.process.Process.Pid)); err != nil {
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
	report.AddHeadline("first_table_seconds", seconds)
	if err := r.waitUntil(ctx, "every tombstone", r.others.IsNodeCurrent); err != nil {
		return err
	}
	usage, memory, err := r.readUsage()
	requestCount, replyBytes := r.others.GetTraffic()
	report.Add("download_seconds", time.Since(startedAt).Seconds())
	report.Add("download_cpu_seconds", usage.CPUSeconds)
	report.Add("download_request_count", float64(requestCount))
	report.Add("download_written_mb", usage.DiskWrittenBytes/1e6)
	report.Add("download_peak_resident_mib", memory.peakResident)
	report.AddHeadline("download_mb", float64(replyBytes)/1e6)
	return err
}

func (r *membersRun) measureRestart(ctx context.Context) error {
	r.stopNode(syscall.SIGTERM)
	diskBytes, diskErr := measureAllocatedBytes(filepath.Join(r.directory, "membership"))
	if err := errors.Join(diskErr, emulation.EvictPageCache(r.directory)); err != nil {
		return err
	}
	r.session.report.AddHeadline("disk_mb", float64(diskBytes)/1e6)
	seconds, err := r.startNode(ctx)
	if err != nil {
		return err
	}
	usage, _, err := r.readUsage()
	r.session.report.Add("start_read_mb", usage.DiskReadBytes/1e6)
	r.session.report.AddHeadline("start_seconds", seconds)
	return err
}

// saveProfiles saves a profile of the node's CPU for Duration, and then one of its heap.
func (r *membersRun) saveProfiles(ctx context.Context) error {
	directory := r.session.options.ProfileDirectory
	for _, kind := range []string{fmt.Sprintf("profile?seconds=%.0f", max(r.Duration.Seconds(), 1)), "heap"} {
		profile, err := fetchProfile(ctx, "http://"+r.profilerAddress+"/debug/pprof/"+kind)
		if err != nil {
			return err
		}
		name, _, _ := strings.Cut(kind, "?")
		if err := errors.Join(os.MkdirAll(directory, 0o755), os.WriteFile(filepath.Join(directory, name+".pprof"), profile, 0o644)); err != nil {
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

func (r *membersRun) measureChurn(ctx context.Context) error {
	var profiler errgroup.Group
	if r.profilerAddress != "" {
		profiler.Go(func() error { return r.saveProfiles(ctx) })
	}
	r.session.printProgress("replacing members for %v", r.Duration)
	replacementsPerHour := r.ChurnFraction * float64(r.MemberCount) / 2
	interval := time.Duration(float64(time.Hour) / replacementsPerHour / population.RecordsPerReplacement)
	before, _, err := r.readUsage()
	startedAt := time.Now()
	for dueAt := startedAt; err == nil && time.Since(startedAt) < r.Duration; {
		err = r.others.ReplaceMember(func() error {
			dueAt = dueAt.Add(interval)
			return sleep(ctx, time.Until(dueAt))
		})
	}
	after, memory, usageErr := r.readUsage()
	if err := errors.Join(err, usageErr, profiler.Wait()); err != nil {
		return err
	}
	r.session.report.AddHeadline("churn_cpu_percent", 100*(after.CPUSeconds-before.CPUSeconds)/time.Since(startedAt).Seconds())
	r.session.report.AddHeadline("resident_mib", memory.resident)
	return r.waitUntil(ctx, "every change", r.others.IsNodeCurrent)
}

// measureSnapshot retires the departures, and measures what that costs the node and what it leaves on its disk.
func (r *membersRun) measureSnapshot(ctx context.Context) error {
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
	diskBytes, diskErr := measureAllocatedBytes(filepath.Join(r.directory, "membership"))
	r.session.report.Add("disk_after_snapshot_mb", float64(diskBytes)/1e6)
	return errors.Join(err, diskErr)
}

package main

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/fenwick-commons/fenwick/internal/lab/bench"
	"github.com/fenwick-commons/fenwick/internal/lab/emulation"
	"github.com/fenwick-commons/fenwick/internal/server/datadir"
)

func init() { commandConstructors = append(commandConstructors, newBenchCommand) }

func newBenchCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "bench NAME",
		Short: "Run a benchmark on real node processes",
		Long: "Run a benchmark on real node processes, and check that the run is valid. The default sizes are meant for 32 cores.\n" +
			"Figures go to stdout as \"name value\" lines, the headline figures last. The exit status is 1 if the run is void.",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	command.AddCommand(
		newBenchmarkCommand("reclaim", "Time a join wave until its last surplus byte is freed, under load and with paused peers", addBenchReclaimFlags),
		newBenchmarkCommand("prune", "Measure deletions per second and per CPU-second, without hand-off or load", addBenchPruneFlags),
		newBenchmarkCommand("starvation", "Run reclaim with unprovable records that come first in key order", addBenchStarvationFlags),
		newBenchmarkCommand("upload", "Measure peak upload rates, and faults at 70% of the peak", addBenchUploadFlags),
		newBenchmarkCommand("read", "Measure peak read rates, faults at 70% of the peak, a hot record and large transfers", addBenchReadFlags),
		newBenchmarkCommand("deposit", "Time import, export, restore, check and a nightly import on many small files", addBenchDepositFlags),
		newBenchmarkCommand("paused-deposit", "Check that the archive commands finish, and how much later, while groups stall", addBenchPausedDepositFlags),
		newBenchmarkCommand("deep", "Crash, reconcile and prune a node with millions of records", addBenchDeepFlags),
		newBenchmarkCommand("churn", "Run 1,000 nodes idle, and then under departures, joins and pauses", addBenchChurnFlags),
		newBenchmarkCommand("members", "Measure one active node among 40,000 members", addBenchMembersFlags),
		newBenchmarkCommand("events", "Measure the CPU time, calls and handshakes of one join, eviction and return", addBenchEventsFlags),
		newBenchmarkCommand("costs", "Measure the CPU time, calls and handshakes of one upload, read and 404", addBenchCostsFlags),
		newBenchmarkCommand("peak", "Sustain 15,000 uploads per second under churn, locally or through --gateway", addBenchPeakFlags),
		newBenchmarkCommand("return", "Time a node's return until its last surplus byte is freed, on hard disks and home links", addBenchReturnFlags),
		newBenchmarkCommand("home", "Time joins until their last surplus byte is freed, on hard disks and home links", addBenchHomeFlags),
		newBenchmarkCommand("requests", "Measure reads and uploads of full-size records on hard disks and home links", addBenchRequestsFlags),
		newBenchmarkCommand("preload", "Upload one part of the records of return, home or requests to a deployment", addBenchPreloadFlags),
		newBenchmarkCommand("load", "Apply verified open-loop load to any deployment", addBenchLoadFlags),
	)
	return command
}

// benchmarkBuilder returns the benchmark that the parsed flags describe.
type benchmarkBuilder func() bench.Benchmark

func newBenchmarkCommand(name, summary string, addFlags func(flags *pflag.FlagSet) benchmarkBuilder) *cobra.Command {
	command := &cobra.Command{Use: name, Short: summary, Args: cobra.NoArgs}
	flags, options := command.Flags(), bench.Options{ProbeBytes: 1 << 30}
	flags.SortFlags = false
	buildBenchmark := addFlags(flags)
	isJSON := flags.Bool("json", false, "print the report as one line of JSON")
	flags.StringVar(&options.Directory, "dir", os.TempDir(), "`directory` on a disk filesystem in which to create the run's temporary directory")
	flags.BoolVar(&options.KeepDirectory, "keep", false, "keep the nodes' directories and logs")
	flags.Uint64Var(&options.Seed, "seed", 0, "seed of the records and faults (default: fresh)")
	flags.DurationVar(&options.Timeout, "timeout", 20*time.Minute, "longest wait for the nodes to reach any one state")
	if flags.Lookup("gateway") != nil {
		flags.StringVar(&options.Token, "token", "", "the gateways' token, if they have one (default $FENWICK_TOKEN)")
	}
	if flags.Lookup("gateway") == nil || flags.Lookup("nodes") != nil {
		flags.StringVar(&options.Executable, "binary", "", "`path` of the fenwick executable that runs the nodes (default: this one)")
		flags.StringVar(&options.Tuning, "tuning", "", "`TOML` for the nodes' [tuning] table, with dotted keys")
		if flags.Lookup("rings") == nil {
			addRingsFlag(command, &options.RingCount)
		}
		flags.Var(&options.ProbeBytes, "probe-size", "bytes written by each measurement of disk bandwidth")
		flags.StringSliceVar(&options.ProfileNodes, "profile", nil, "`names` of nodes, such as node-3, whose CPU to profile during the measured phase")
		flags.StringVar(&options.ProfileDirectory, "profile-dir", "profiles", "`directory` for the profiles")
	}
	command.RunE = func(command *cobra.Command, _ []string) error {
		executable, err := os.Executable()
		if err != nil {
			return err
		}
		options.IsOtherBuild = options.Executable != ""
		options.Executable, options.Progress, options.Input = cmp.Or(options.Executable, executable), command.ErrOrStderr(), command.InOrStdin()
		options.Token = strings.TrimSpace(cmp.Or(options.Token, os.Getenv("FENWICK_TOKEN")))
		benchmark := buildBenchmark()
		if setup, ok := benchmark.(interface{ IsEmulated() bool }); ok && setup.IsEmulated() {
			if err := emulation.Isolate(); err != nil {
				return err
			}
		}
		report, err := bench.Run(command.Context(), name, benchmark, options)
		if err != nil {
			return err
		}
		if *isJSON {
			err = report.WriteJSON(command.OutOrStdout(), listParameters(flags))
		} else {
			err = report.WriteText(command.OutOrStdout())
		}
		if len(report.Violations) > 0 {
			reason, _, _ := strings.Cut(report.Violations[0].Error(), "\n")
			err = errors.Join(err, fmt.Errorf("the run is void: %s", reason))
		}
		return err
	}
	return command
}

// listParameters returns the value of every flag except the secret one.
func listParameters(flags *pflag.FlagSet) map[string]string {
	parameters := map[string]string{}
	flags.VisitAll(func(flag *pflag.Flag) { parameters[flag.Name] = flag.Value.String() })
	delete(parameters, "token")
	delete(parameters, "help")
	return parameters
}

func addRateFlags(flags *pflag.FlagSet, rates *bench.Rates, defaults bench.Rates) {
	flags.Float64Var(&rates.Reads, "read-rate", defaults.Reads, "open-loop reads per second")
	flags.Float64Var(&rates.Uploads, "upload-rate", defaults.Uploads, "open-loop uploads per second")
}

var standardRates = bench.Rates{Reads: 2000, Uploads: 500}

func addWaveFlags(flags *pflag.FlagSet, sizes *bench.WaveSizes) {
	flags.IntVar(&sizes.NodeCount, "nodes", 32, "nodes before the wave")
	flags.IntVar(&sizes.NewcomerCount, "newcomers", 16, "nodes that join at once")
	flags.IntVar(&sizes.RecordCount, "records", 300_000, "records of mixed sizes to upload first")
	addRateFlags(flags, &sizes.Rates, standardRates)
	flags.DurationVar(&sizes.Hour, "hour", time.Hour, "the network's time scale")
	flags.DurationVar(&sizes.BaselineDuration, "baseline", 10*time.Second, "how long to measure the load without the wave")
	flags.BoolVar(&sizes.IsPruningHeld, "hold-pruning", false, "start audits only after the hand-off, so that all surplus competes at once")
	flags.StringVar(&sizes.TimelinePath, "timeline", "", "write the wave's progress and the load of the disk and CPU to this CSV `file`, 4 rows a second")
}

func addBenchReclaimFlags(flags *pflag.FlagSet) benchmarkBuilder {
	var reclaim bench.Reclaim
	addWaveFlags(flags, &reclaim.WaveSizes)
	flags.IntVar(&reclaim.PausedCount, "paused", 2, "old nodes that are paused throughout; the clock leaves out groups with two of them")
	return func() bench.Benchmark { return reclaim }
}

func addBenchStarvationFlags(flags *pflag.FlagSet) benchmarkBuilder {
	var starvation bench.Starvation
	addWaveFlags(flags, &starvation.WaveSizes)
	flags.IntVar(&starvation.UnprovableCount, "unprovable", 20_000, "additional records in a cell with two paused members")
	return func() bench.Benchmark { return starvation }
}

func addBenchPruneFlags(flags *pflag.FlagSet) benchmarkBuilder {
	prune := bench.Prune{RecordSize: 4 << 10}
	flags.IntVar(&prune.NodeCount, "nodes", 12, "nodes before the joins")
	flags.IntVar(&prune.NewcomerCount, "newcomers", 4, "nodes that join")
	flags.IntVar(&prune.RecordCount, "records", 0, "records to upload (default 500000, or as many as have the same bytes as 500000 of 4 KiB)")
	flags.Var(&prune.RecordSize, "size", "size of each record")
	flags.BoolVar(&prune.IsCacheCold, "cold", false, "evict the nodes' files from the page cache before pruning")
	return func() bench.Benchmark {
		prune.RecordCount = cmp.Or(prune.RecordCount, int(500_000*4096/max(prune.RecordSize, 4096)))
		return prune
	}
}

// sizeList is a flag value of comma-separated sizes.
type sizeList []datadir.Size

func (l *sizeList) Set(text string) error {
	*l = make(sizeList, strings.Count(text, ",")+1)
	for index, part := range strings.Split(text, ",") {
		if err := (*l)[index].Set(part); err != nil {
			return err
		}
	}
	return nil
}

func (l *sizeList) String() string { return fmt.Sprint([]datadir.Size(*l)) }
func (*sizeList) Type() string     { return "sizes" }

func addThroughputFlags(flags *pflag.FlagSet, sizes *bench.ThroughputSizes) {
	sizes.RecordSizes, sizes.MaxBytes = []datadir.Size{1 << 10, 4 << 10, 256 << 10, 4 << 20}, 1<<30
	flags.IntVar(&sizes.NodeCount, "nodes", 12, "nodes")
	flags.Var((*sizeList)(&sizes.RecordSizes), "size", "record sizes, separated by commas")
	flags.StringSliceVar(&sizes.Interfaces, "interface", bench.Interfaces, "interfaces to measure")
	flags.IntVar(&sizes.ClientCount, "clients", 512, "closed-loop clients; fewer if their records would exceed 128 MiB")
	flags.DurationVar(&sizes.Duration, "duration", 10*time.Second, "length of each case and scenario")
	flags.Var(&sizes.MaxBytes, "max-bytes", "most record bytes that one case uploads; the disk holds 7 times as much")
	flags.IntVar(&sizes.RecordCount, "records", 100_000, "records to read, or files to give to fenwick put")
	flags.BoolVar(&sizes.SkipScenarios, "no-scenarios", false, "skip the open-loop scenarios that follow 4 KiB through HTTP")
}

func addBenchUploadFlags(flags *pflag.FlagSet) benchmarkBuilder {
	var upload bench.Upload
	addThroughputFlags(flags, &upload.ThroughputSizes)
	flags.Float64Var(&upload.ReadRate, "read-rate", standardRates.Reads, "reads per second during the fault scenarios")
	flags.BoolVar(&upload.HasOverload, "overload", false, "follow each case through HTTP with twice its rate, in place of the fault scenarios")
	return func() bench.Benchmark { return upload }
}

func addBenchReadFlags(flags *pflag.FlagSet) benchmarkBuilder {
	var read bench.Read
	addThroughputFlags(flags, &read.ThroughputSizes)
	flags.Float64Var(&read.Rates.Reads, "read-rate", standardRates.Reads, "small reads per second behind the large transfers")
	flags.Float64Var(&read.Rates.Uploads, "upload-rate", standardRates.Uploads, "uploads per second during the fault and hot-record scenarios")
	return func() bench.Benchmark { return read }
}

func addBenchDeepFlags(flags *pflag.FlagSet) benchmarkBuilder {
	deep := bench.Deep{RecordSize: 1 << 10}
	flags.IntVar(&deep.RecordCount, "records", 5_000_000, "records on the measured node")
	flags.IntVar(&deep.SurplusCount, "surplus", 0, "records that become surplus (default: a fifth of --records)")
	flags.Var(&deep.RecordSize, "size", "size of each record")
	flags.IntVar(&deep.ScaleFactor, "scale-factor", 10, "also run at this fraction of the size, and report the growth; 1 skips that run")
	return func() bench.Benchmark {
		deep.SurplusCount = cmp.Or(deep.SurplusCount, deep.RecordCount/5)
		return deep
	}
}

func addBenchMembersFlags(flags *pflag.FlagSet) benchmarkBuilder {
	var members bench.Members
	flags.IntVar(&members.MemberCount, "members", 40_000, "active members")
	flags.IntVar(&members.DepartureCount, "departures", 9000, "evicted members that are not retired; the default is those that will return, and 2 days of the others")
	flags.Float64Var(&members.ReturnFraction, "returns", 0.9, "fraction of the joins that are returns of evicted members")
	flags.IntVar(&members.DayCount, "days", 365, "the network's age in daily snapshots")
	flags.Float64Var(&members.ChurnFraction, "churn", 0.05, "fraction of the members that joins or leaves in each hour")
	flags.DurationVar(&members.Duration, "duration", 5*time.Minute, "real time under churn")
	flags.Float64Var(&members.MassFraction, "mass", 0.1, "fraction of the members that is then evicted and returns; 0 skips that")
	flags.DurationVar(&members.MassDuration, "mass-duration", 2*time.Minute, "real time from the first of those evictions to the last activation")
	flags.BoolVar(&members.IsFounder, "founder", false, "make the node and all members founders of a new network, without --departures and --days")
	flags.DurationVar(&members.Hour, "hour", time.Hour, "the network's time scale, for its timers alone")
	flags.IntVar(&members.ProcessorCount, "processors", 1, "the node's GOMAXPROCS")
	flags.BoolVar(&members.UsesNATTraversal, "nat-traversal", false, "turn NAT traversal on, in a network namespace of its own; needs root, and implies --founder")
	return func() bench.Benchmark { return members }
}

func addFaultFlags(flags *pflag.FlagSet, churn *bench.Churn, defaults bench.Churn) {
	flags.IntVar(&churn.NodeCount, "nodes", 1000, "nodes")
	flags.IntVar(&churn.RecordCount, "records", 1_000_000, "records of mixed sizes to upload first")
	addRateFlags(flags, &churn.Rates, defaults.Rates)
	flags.DurationVar(&churn.Hour, "hour", cmp.Or(defaults.Hour, 2*time.Minute), "the network's time scale")
	flags.DurationVar(&churn.Duration, "duration", defaults.Duration, "real time under load and faults")
	flags.Float64Var(&churn.ChurnFraction, "churn", 0.05, "fraction of the nodes that departs in each scaled hour")
	flags.Float64Var(&churn.PausedFraction, "paused", 0.05, "fraction of the nodes that is paused at any time")
	flags.Float64Var(&churn.ReturningFraction, "returning", 0.5, "fraction of the departed nodes that return with their disks")
	flags.Float64Var(&churn.FullFraction, "full", 0, "fraction of the nodes that have no free space until the faults end")
	flags.Var(&churn.RepairDelayBytes, "repair-delay-bytes", "data of a node for which the repair of a seventh copy waits one scaled hour (default: that of \"devnet up\")")
	flags.DurationVar(&churn.IdleDuration, "idle", defaults.IdleDuration, "length of each idle measurement; 0 skips them")
	flags.StringVar(&churn.CheckCommand, "check", "", "`command` of a history checker, split at spaces, such as 'fenwick-check follow --dir evidence'")
}

func addBenchEventsFlags(flags *pflag.FlagSet) benchmarkBuilder {
	var events bench.Events
	flags.IntVar(&events.NodeCount, "nodes", 400, "nodes")
	flags.IntVar(&events.RecordCount, "records", 25_000, "records of mixed sizes to upload first")
	flags.IntVar(&events.RoundCount, "rounds", 4, "events of each kind")
	flags.DurationVar(&events.Hour, "hour", 2*time.Minute, "the network's time scale")
	flags.DurationVar(&events.IdleDuration, "idle", time.Minute, "length of the idle measurement")
	flags.DurationVar(&events.SettleDuration, "settle", 20*time.Second, "time for which the measurement goes on after each event")
	return func() bench.Benchmark { return events }
}

const coldUsage = "start the nodes with one ring and so few connections that 9 of 10 requests find none into their group; needs 200 nodes or more for that share"

func addBenchCostsFlags(flags *pflag.FlagSet) benchmarkBuilder {
	var costs bench.Costs
	flags.IntVar(&costs.NodeCount, "nodes", 300, "nodes")
	flags.Float64Var(&costs.Rate, "rate", 0, "small uploads or reads per second; 404s get half, and large uploads a tenth (default: 15 per node, or 0.25 with --emulated)")
	flags.DurationVar(&costs.Duration, "duration", 20*time.Second, "length of each measurement")
	flags.BoolVar(&costs.IsCold, "cold", false, coldUsage)
	isEmulated := flags.Bool("emulated", false, "run the nodes on emulated home machines; enables the 6 flags below")
	var machines bench.FullSize
	addHardwareFlags(flags, &machines)
	return func() bench.Benchmark {
		ratePerNode := 15.0
		if *isEmulated {
			costs.Machines, ratePerNode = &machines, 0.25
		}
		costs.Rate = cmp.Or(costs.Rate, ratePerNode*float64(costs.NodeCount))
		return costs
	}
}

func addDeploymentFlags(flags *pflag.FlagSet, deployment *bench.Deployment) {
	flags.StringSliceVar(&deployment.Gateways, "gateway", nil, "`URLs` of the entry nodes, which must run throughout")
	flags.StringVar(&deployment.NetworkPath, "network", "", "network `file`; enables the final checks of placement and prune logs")
}

func addBenchPeakFlags(flags *pflag.FlagSet) benchmarkBuilder {
	var churn bench.Churn
	var deployment bench.Deployment
	addFaultFlags(flags, &churn, bench.Churn{Rates: bench.Rates{Reads: standardRates.Reads, Uploads: 15_000}, Hour: 10 * time.Minute, Duration: 2 * time.Minute})
	flags.BoolVar(&churn.IsCold, "cold", false, coldUsage)
	addDeploymentFlags(flags, &deployment)
	startSeconds := flags.Int64("start-at", 0, "with --gateway, the Unix `time` in seconds at which the load starts (default: after the preload)")
	uploadLogPath := flags.String("upload-log", "", "with --gateway, a CSV `file` for the Unix time, the latency in seconds and the error of each upload")
	return func() bench.Benchmark {
		if len(deployment.Gateways) == 0 {
			return churn
		}
		return bench.Load{
			Deployment: deployment, RecordCount: churn.RecordCount, Rates: churn.Rates, Duration: churn.Duration,
			StartTime: time.Unix(*startSeconds, 0), MaxReadMilliseconds: bench.MaxChurnReadMilliseconds, UploadLogPath: *uploadLogPath,
		}
	}
}

func addBenchLoadFlags(flags *pflag.FlagSet) benchmarkBuilder {
	var load bench.Load
	addDeploymentFlags(flags, &load.Deployment)
	flags.IntVar(&load.RecordCount, "records", 10_000, "records of mixed sizes to upload first, which the reads choose from")
	addRateFlags(flags, &load.Rates, standardRates)
	flags.DurationVar(&load.Duration, "duration", time.Minute, "time under load")
	return func() bench.Benchmark { return load }
}

package main

import (
	"context"
	"errors"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/fenwick-commons/fenwick/internal/lab/scale"
	"github.com/fenwick-commons/fenwick/internal/lab/scale/report"
	"github.com/fenwick-commons/fenwick/internal/lab/scale/results"
	"github.com/fenwick-commons/fenwick/internal/server/datadir"
)

func init() { commandConstructors = append(commandConstructors, newScaleCommand) }

func newScaleCommand() *cobra.Command {
	command := newGroupCommand("scale", "Load, fault and measure a devnet on many machines")
	command.Long = "Load, fault and measure a devnet on many machines. Run each command but \"report\" on every machine, with the same flags apart from --host.\n" +
		"The machines need clocks that agree within a second. Rates and counts are totals over all of them."
	command.AddCommand(
		newHostCommand("start", "Start this host's stopped nodes, and measure them until they are synchronized", addScaleStartFlags),
		newHostCommand("preload", "Upload this host's part of the records", addScalePreloadFlags),
		newHostCommand("run", "Apply this host's part of the load and the faults, and measure its nodes", addScaleRunFlags),
		newHostCommand("verify", "Read back every record that this host has had acknowledged", addScaleVerifyFlags),
		newHostCommand("audit", "Verify the prune logs of this host's nodes, and sample their copies", addScaleAuditFlags),
		newScaleReportCommand(),
	)
	return command
}

type hostAction func(ctx context.Context, host *scale.Host) error

func newHostCommand(name, summary string, addFlags func(*cobra.Command) hostAction) *cobra.Command {
	command := &cobra.Command{Use: name, Short: summary, Args: cobra.NoArgs}
	var options scale.Options
	command.Flags().SortFlags = false
	command.Flags().StringVar(&options.Directory, "dir", "devnet", "this host's copy of the `directory` of \"devnet create\"")
	command.Flags().StringVar(&options.Host, "host", "", hostUsage+"; only the first command needs it")
	command.Flags().StringVar(&options.OutputDirectory, "output", "results", "`directory` for this host's results")
	action := addFlags(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		options.Progress = command.ErrOrStderr()
		host, err := scale.Open(options)
		if err != nil {
			return err
		}
		return errors.Join(action(command.Context(), host), host.Close())
	}
	return command
}

func addMeasurementFlags(command *cobra.Command, startAt *int64, meters *scale.Meters) {
	flags := command.Flags()
	flags.Int64Var(startAt, "start-at", 0, "Unix `time` in seconds at which all machines begin; allow 20 s to launch the command everywhere")
	flags.StringVar(&meters.DiskPath, "disk", "", "`path` of the block device to measure (default: that of --dir)")
	flags.StringVar(&meters.LinkName, "link", "", "network `interface` to measure (default: the one with the host's address)")
	flags.Float64Var(&meters.PollRate, "poll-rate", 0, "most requests for a node's status per second on this machine (default: 4 per core)")
	cobra.CheckErr(command.MarkFlagRequired("start-at"))
}

func addScaleStartFlags(command *cobra.Command) hostAction {
	var startAt int64
	var meters scale.Meters
	addMeasurementFlags(command, &startAt, &meters)
	timeout := command.Flags().Duration("timeout", 5*time.Minute, "longest time until the nodes are synchronized")
	spread := command.Flags().Duration("spread", 0, "time over which to space the starts (default: by the size of the network)")
	return func(ctx context.Context, host *scale.Host) error {
		return host.Start(ctx, startAt, *spread, *timeout, meters)
	}
}

func addScalePreloadFlags(command *cobra.Command) hostAction {
	preload := results.Preload{Sizes: results.SizesFull}
	command.Flags().IntVar(&preload.RecordCount, "records", 220_000, "records of all machines")
	command.Flags().Var(&preload.Sizes, "sizes", `"full" (mean 195 kB) or "mixed" (4.5 kB), also for the later uploads`)
	clientCount := command.Flags().Int("clients", 8, "concurrent uploads of this machine")
	return func(ctx context.Context, host *scale.Host) error { return host.Preload(ctx, preload, *clientCount) }
}

func addEventFlag(flags *pflag.FlagSet, plan *results.Plan, kind results.EventKind, usage string) {
	flags.Func(string(kind), usage+" (repeatable)", func(text string) error {
		event, err := results.ParseEvent(kind, text)
		plan.Events = append(plan.Events, event)
		return err
	})
}

func addScaleRunFlags(command *cobra.Command) hostAction {
	var plan results.Plan
	var meters scale.Meters
	addMeasurementFlags(command, &plan.StartAt, &meters)
	command.Long = command.Short + ".\nSIGTERM ends the run early, with complete results. After a crash or a power loss, the same command continues it."
	flags := command.Flags()
	flags.DurationVar(&plan.Duration, "duration", 10*time.Minute, "length of the run")
	flags.Float64Var(&plan.ReadRate, "read-rate", 500, "reads of preloaded records per second: 80% Zipf, 20% cold")
	flags.Float64Var(&plan.UploadRate, "upload-rate", 20, "uploads per second")
	flags.Float64Var(&plan.MissingRate, "missing-rate", 20, "reads of unwritten keys per second")
	flags.IntVar(&plan.EntryCount, "entries", 1, "nodes of each machine that get its requests, and no pauses or churn")
	flags.Float64Var(&plan.PausedFraction, "paused", 0.05, "fraction of the nodes that is paused at any time")
	flags.DurationVar(&plan.MaxPause, "max-pause", 0, "longest pause; the shortest is an eighth (default: 80s, or 4/5 of a shorter departure timeout)")
	flags.Float64Var(&plan.ChurnFraction, "churn", 0, "fraction of the nodes that is killed in each scaled hour")
	flags.Float64Var(&plan.ReturningFraction, "returning", 0.9, "fraction of those that returns after 1.2 to 2 departure timeouts; spares replace the others")
	addEventFlag(flags, &plan, results.EventLoss, "kill nodes and restart them, with `settings` such as at=30s,for=200s,domain=3 or at=30s,for=200s,fraction=0.1")
	addEventFlag(flags, &plan, results.EventJoin, "start spares, with `settings` such as at=30s,count=100")
	addEventFlag(flags, &plan, results.EventBurst, "add uploads, with `settings` such as at=1m,for=5m,rate=15000")
	flags.Uint64Var(&plan.Seed, "seed", 1, "seed of the faults")
	return func(ctx context.Context, host *scale.Host) error { return host.Run(ctx, plan, meters) }
}

func addScaleVerifyFlags(command *cobra.Command) hostAction {
	clientCount := command.Flags().Int("clients", 32, "concurrent reads of this machine")
	return func(ctx context.Context, host *scale.Host) error { return host.Verify(ctx, *clientCount) }
}

func addScaleAuditFlags(command *cobra.Command) hostAction {
	timeout := command.Flags().Duration("timeout", 3*time.Minute, "longest wait until the nodes are synchronized and have no surplus")
	return func(ctx context.Context, host *scale.Host) error { return host.Audit(ctx, *timeout) }
}

func newScaleReportCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "report PATH...", Short: "Merge all machines' results into tables of where the time goes, and a verdict", Args: cobra.MinimumNArgs(1),
		Long: "Merge the results at or below each PATH into Markdown tables of where the time goes. The exit status is 1 if the run is void.",
	}
	var limits report.Limits
	var diskRate datadir.Size
	flags := command.Flags()
	directory := flags.String("dir", "devnet", "any copy of the `directory` of \"devnet create\"")
	flags.Var(&diskRate, "disk-rate", "bytes per second of one machine's disk, such as 150MB")
	flags.Float64Var(&limits.DiskOperationsPerSecond, "disk-iops", 0, "operations per second of that disk")
	linkMegabits := flags.Float64("link-mbit", 0, "Mbit/s of one machine's link")
	flags.DurationVar(&limits.MaxReadLatency, "max-read-p99", time.Second, "bound of the reads' p99 in any 10 s")
	command.RunE = func(command *cobra.Command, paths []string) error {
		network, networkErr := report.ReadNetwork(*directory)
		files, filesErr := results.ReadAll(paths)
		if err := errors.Join(networkErr, filesErr); err != nil {
			return err
		}
		limits.DiskBytesPerSecond, limits.LinkBytesPerSecond = float64(diskRate), *linkMegabits*1e6/8
		return report.Write(command.OutOrStdout(), network, files, limits)
	}
	return command
}

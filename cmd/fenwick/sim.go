package main

import (
	"time"

	"github.com/spf13/cobra"

	"github.com/fenwick-commons/fenwick/internal/lab/capacity"
	"github.com/fenwick-commons/fenwick/internal/server/datadir"
)

func init() { commandConstructors = append(commandConstructors, newSimCommand) }

func newSimCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "sim",
		Short: "Model disk fill, bandwidth and time to reclaim in a large network under churn",
		Long: "Model a network by key range, to find what churn given links and disks sustain. The results are simulated, not\n" +
			"measured. The default of 40,000 nodes for 30 days takes about 40 minutes on one core.",
		Example: "  fenwick sim --nodes 2000 --duration 240h --link 50 --returning 0.5\n" +
			"  fenwick sim --nodes 1000 --duration 0 --outages 1 --downtime 12h",
		Args: cobra.NoArgs,
	}
	config, flags := capacity.NewConfig(40_000), command.Flags()
	flags.SortFlags = false
	flags.IntVar(&config.NodeCount, "nodes", config.NodeCount, "number of nodes; the defaults of --records and --uploads scale with it")
	flags.Var((*datadir.Size)(&config.CapacityBytes), "capacity", "quota of each node")
	flags.Int64Var(&config.RecordCount, "records", config.RecordCount, "number of records")
	flags.Var((*datadir.Size)(&config.MeanRecordBytes), "record-size", "mean size of a record")
	flags.Float64Var(&config.UploadsPerSecond, "uploads", config.UploadsPerSecond, "uploads per second, which a returning node has to catch up on")
	flags.Float64Var(&config.LinkMegabits, "link", config.LinkMegabits, "link speed in Mbit/s, in each direction")
	flags.Float64Var(&config.UplinkMegabits, "uplink", 0, "upload speed in Mbit/s (default: --link)")
	flags.StringVar((*string)(&config.Disk), "disk", string(config.Disk), "hdd or ssd")
	flags.Float64Var(&config.ClientShare, "client-share", config.ClientShare, "fraction of each link and disk that reads and writes use")
	flags.DurationVar(&config.ChurnDuration, "duration", config.ChurnDuration, "duration of churn; the run continues until the network has settled")
	flags.Float64Var(&config.ChurnPerHour, "churn", config.ChurnPerHour, "arrivals plus departures per hour, as a fraction of the nodes")
	flags.Float64Var(&config.ReturnShare, "returning", config.ReturnShare, "fraction of departed nodes that return with their disks")
	flags.DurationVar(&config.MedianDowntime, "downtime", config.MedianDowntime, "median downtime of a returning node")
	flags.Float64Var(&config.PausedShare, "paused", 0, "fraction of the nodes that is paused at any time, each for 1 to 8 minutes")
	flags.DurationVar(&config.Hour, "hour", config.Hour, "the network's time scale; all other durations, also in the result, are scaled ones")
	flags.IntVar(&config.JoinCount, "joins", 0, "number of new nodes that join at the start")
	flags.IntVar(&config.OutageCount, "outages", 0, "number of nodes that go offline at the start, for exactly --downtime")
	flags.DurationVar(&config.DepartureTimeout, "departure-timeout", config.DepartureTimeout, "silence after which a node is evicted")
	flags.StringVar((*string)(&config.RepairOrder), "repair-order", string(config.RepairOrder), "fewest-copies or oldest")
	flags.StringVar((*string)(&config.Activation), "activation", string(config.Activation), "gradual or instant")
	flags.IntVar(&config.RingCount, "rings", config.RingCount, "number of rings")
	flags.Var((*datadir.Size)(&config.RepairDelayBytes), "repair-delay-bytes", "a node's data for each hour of repair delay; 0 repairs at once")
	flags.Var((*datadir.Size)(&config.SpareBytes), "spare-bytes", "displaced copies that a node keeps for the next departure")
	flags.Var((*datadir.Size)(&config.BytesPerSeek), "bytes-per-seek", "what a hard disk reads between two seeks")
	flags.Var((*datadir.Size)(&config.StepBytes), "step", "size of the model's key ranges (default: a 256th of a node's data)")
	flags.Uint64Var(&config.Seed, "seed", config.Seed, "random seed")
	isJSON := flags.Bool("json", false, "print the result as JSON, with hourly samples")
	command.RunE = func(command *cobra.Command, _ []string) error {
		scaled := capacity.NewConfig(config.NodeCount)
		if !flags.Changed("records") {
			config.RecordCount = scaled.RecordCount
		}
		if !flags.Changed("uploads") {
			config.UploadsPerSecond = scaled.UploadsPerSecond
		}
		reportedAt := time.Now()
		result, err := capacity.Run(command.Context(), config, func(elapsed time.Duration) {
			if time.Since(reportedAt) > 2*time.Second {
				reportedAt = time.Now()
				command.PrintErrf("simulated %.0f days\n", elapsed.Hours()/24)
			}
		})
		if err != nil {
			return err
		}
		if *isJSON {
			return printJSON(command, result)
		}
		return result.WriteText(command.OutOrStdout())
	}
	return command
}

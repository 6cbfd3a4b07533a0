// Command fenwick-check tests Fenwick's promises from outside the product. See docs/testing.md.
package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/fenwick-commons/fenwick/internal/testing/checker"
)

var errViolated = errors.New("the check failed")

// defaultClockSkew allows for machines whose clocks NTP keeps.
const defaultClockSkew = 250 * time.Millisecond

var logger = log.New(os.Stderr, "", log.Ltime|log.Lmicroseconds|log.LUTC)

func main() {
	root := &cobra.Command{
		Use:   "fenwick-check",
		Short: "Record a history under load and faults, and give a verdict on each of the promises P1 to P7",
		Long: "Record a history under load and faults, and give a verdict on each of the promises P1 to P7.\n\n" +
			"Exit status: 0 if no promise was violated, 1 after a violation or an incident, 2 if the check could not run.",
		SilenceUsage: true, SilenceErrors: true,
	}
	root.PersistentFlags().Bool("json", false, "print the report as JSON")
	root.AddCommand(newRunCommand(), newRecordCommand(), newFollowCommand(), newVerifyCommand())
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM, syscall.SIGHUP)
	err := root.ExecuteContext(ctx)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "fenwick-check:", err)
		if errors.Is(err, errViolated) {
			os.Exit(1)
		}
		os.Exit(2)
	}
}

func printReport(command *cobra.Command, report *checker.Report) (err error) {
	if isJSON, _ := command.Flags().GetBool("json"); isJSON {
		err = json.NewEncoder(os.Stdout).Encode(report)
	} else {
		_, err = fmt.Print(report)
	}
	if err == nil && !report.IsPassed() {
		return errViolated
	}
	return err
}

func addLoadFlags(command *cobra.Command, load *checker.Load) {
	command.Flags().IntVar(&load.PreloadCount, "preload", load.PreloadCount, "records to write first")
	command.Flags().IntVar(&load.WritesPerSecond, "writes", load.WritesPerSecond, "writes per second")
	command.Flags().IntVar(&load.ReadsPerSecond, "reads", load.ReadsPerSecond, "reads per second")
}

func newRunCommand() *cobra.Command {
	scenario := checker.NewScenario()
	var binary, previousBinary, directory string
	var isFullSize bool
	command := &cobra.Command{
		Use:   "run [SCENARIO_FILE]",
		Short: "Check a local cluster under the faults of a scenario file, or under random faults drawn from --seed",
		Args:  cobra.MaximumNArgs(1),
		RunE: func(command *cobra.Command, arguments []string) (err error) {
			if len(arguments) == 1 {
				for _, name := range []string{"nodes", "hour", "duration", "mean-gap", "kinds", "preload", "writes", "reads"} {
					if command.Flags().Changed(name) {
						return fmt.Errorf("--%s cannot be combined with a scenario file; set it in %s", name, arguments[0])
					}
				}
				seed, ringCount := scenario.Seed, scenario.RingCount
				if scenario, err = checker.ReadScenario(arguments[0]); err != nil {
					return err
				}
				scenario.RingCount = cmp.Or(ringCount, scenario.RingCount)
				if command.Flags().Changed("seed") {
					scenario.Seed = seed
				}
			}
			if scenario.PreviousBinary = previousBinary; isFullSize {
				if err := scenario.ScaleToFullSize(); err != nil {
					return err
				}
			}
			isTemporary := directory == ""
			if isTemporary {
				directory, err = os.MkdirTemp("", "fenwick-check-")
			} else {
				err = os.MkdirAll(directory, 0o755)
			}
			if err == nil && binary == "" {
				binary, err = checker.BuildProduct(command.Context(), directory)
			}
			var report *checker.Report
			if err == nil {
				report, err = checker.Run(command.Context(), scenario, binary, directory, logger)
			}
			if err == nil {
				err = printReport(command, report)
			}
			if err != nil {
				return fmt.Errorf("%w; the evidence is in %s", err, directory)
			}
			if isTemporary {
				return os.RemoveAll(directory)
			}
			return nil
		},
	}
	flags := command.Flags()
	flags.StringVar(&binary, "fenwick", "", "the fenwick binary (default: built from the source tree around the working directory)")
	flags.StringVar(&previousBinary, "previous", "", "the fenwick binary of an earlier release, for a scenario with an upgrade")
	flags.BoolVar(&isFullSize, "full-size", false, "write a ninth as many records, with a mean of 195 kB instead of 4 kB")
	flags.StringVar(&directory, "dir", "", "directory for the cluster and the evidence (default: a temporary one, kept only after a failure)")
	flags.Uint64Var(&scenario.Seed, "seed", scenario.Seed, "seed of the records, the requests and the faults")
	flags.IntVar(&scenario.NodeCount, "nodes", 20, "number of founders")
	flags.IntVar(&scenario.RingCount, "rings", 0, "number of rings (default: that of the scenario file, or else of fenwick)")
	flags.DurationVar(&scenario.Hour.Duration, "hour", scenario.Hour.Duration, "the network's hour setting")
	flags.DurationVar(&scenario.Random.Duration.Duration, "duration", time.Minute, "how long to draw faults")
	flags.DurationVar(&scenario.Random.MeanGap.Duration, "mean-gap", scenario.Random.MeanGap.Duration, "mean time between two draws")
	flags.StringSliceVar(&scenario.Random.Kinds, "kinds", nil, "fault kinds to draw (default: all that this machine permits)")
	addLoadFlags(command, &scenario.Load)
	return command
}

func newRecordCommand() *cobra.Command {
	var (
		deployment  checker.Deployment
		load        = checker.NewScenario().Load
		seed        uint64
		duration    time.Duration
		readBack    bool
		historyPath string
	)
	command := &cobra.Command{
		Use:   "record --gateways URL,... --history FILE",
		Short: "Send load to any deployment, record the history, and check what the replies alone can show",
		Long: "Send load to any deployment, record the history, and check what the replies alone can show.\n\n" +
			"Inject faults by any means meanwhile. SIGINT or SIGTERM ends the load early. The records stay in the network for good.",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if deployment.Token == "" {
				deployment.Token = os.Getenv("FENWICK_TOKEN")
			}
			if err := checker.Record(command.Context(), deployment, seed, load, duration, readBack, historyPath, logger); err != nil {
				return err
			}
			report, err := checker.Verify(historyPath, "", "", 0)
			if err != nil {
				return err
			}
			return printReport(command, report)
		},
	}
	flags := command.Flags()
	flags.StringSliceVar(&deployment.Gateways, "gateways", nil, "gateway URLs, ideally of every node; each must answer at the start")
	flags.StringVar(&deployment.Token, "token", "", "gateway token (default: $FENWICK_TOKEN)")
	flags.DurationVar(&deployment.Hour, "hour", time.Hour, "the network's hour setting")
	flags.StringVar(&historyPath, "history", "", "history file to create")
	flags.Uint64Var(&seed, "seed", 1, "seed of the records and the requests")
	flags.DurationVar(&duration, "duration", time.Minute, "how long to send load")
	flags.BoolVar(&readBack, "read-back", true, "read every saved record at the end")
	addLoadFlags(command, &load)
	cobra.CheckErr(errors.Join(command.MarkFlagRequired("gateways"), command.MarkFlagRequired("history")))
	return command
}

func newFollowCommand() *cobra.Command {
	var (
		load        = checker.Load{WritesPerSecond: 50, ReadsPerSecond: 200}
		seed        uint64
		directory   string
		shouldJudge bool
	)
	command := &cobra.Command{
		Use:   "follow --dir DIR",
		Short: "Check a local cluster whose faults another program injects and reports on standard input",
		Long: "Check a local cluster whose faults another program injects and reports on standard input.\n\n" +
			"Example: fenwick bench churn --check 'fenwick-check follow --dir evidence'",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if err := os.MkdirAll(directory, 0o755); err != nil {
				return err
			}
			if err := checker.Follow(command.Context(), os.Stdin, os.Stdout, seed, load, directory, logger); err != nil || !shouldJudge {
				return err
			}
			report, err := checker.VerifyFollowed(directory)
			if err != nil {
				return err
			}
			return printReport(command, report)
		},
	}
	flags := command.Flags()
	flags.StringVar(&directory, "dir", "", "directory for the evidence")
	flags.Uint64Var(&seed, "seed", 1, "seed of the records and the requests")
	flags.IntVar(&load.WritesPerSecond, "writes", load.WritesPerSecond, "writes per second")
	flags.IntVar(&load.ReadsPerSecond, "reads", load.ReadsPerSecond, "reads per second")
	flags.BoolVar(&shouldJudge, "judge", true, "judge the evidence; with false, that is left to the verify command")
	cobra.CheckErr(command.MarkFlagRequired("dir"))
	return command
}

func newVerifyCommand() *cobra.Command {
	var historyPath, networkPath, disksDirectory string
	var clockSkew time.Duration
	command := &cobra.Command{
		Use:   "verify --history FILE --network FILE --disks DIR",
		Short: "Check a recorded history against collected store listings and prune logs",
		Long: "Check a recorded history against collected store listings and prune logs.\n\n" +
			"After the recording has ended, stop each node and collect, under its position in 64 hex digits:\n" +
			"  DIR/POSITION/keys.txt     the output of `fenwick store list`\n" +
			"  DIR/POSITION/prune-log/   a copy of its prune-log directory",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			report, err := checker.Verify(historyPath, networkPath, disksDirectory, clockSkew)
			if err != nil {
				return err
			}
			return printReport(command, report)
		},
	}
	flags := command.Flags()
	flags.StringVar(&historyPath, "history", "", "history file that record or run wrote")
	flags.StringVar(&networkPath, "network", "", "the network file")
	flags.StringVar(&disksDirectory, "disks", "", "directory of collected listings and logs")
	flags.DurationVar(&clockSkew, "clock-skew", defaultClockSkew, "the most that a node's clock may differ from the recorder's")
	cobra.CheckErr(errors.Join(command.MarkFlagRequired("history"), command.MarkFlagRequired("network"), command.MarkFlagRequired("disks")))
	return command
}

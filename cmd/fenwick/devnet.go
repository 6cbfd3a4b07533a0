package main

import (
	"context"
	"fmt"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/lab/devnet"
	"github.com/fenwick-commons/fenwick/internal/server/datadir"
)

func init() { commandConstructors = append(commandConstructors, newDevnetCommand) }

// devnetFlags holds the flags that every devnet subcommand takes.
type devnetFlags struct {
	directory string
	timeout   time.Duration
}

type clusterAction func(ctx context.Context, command *cobra.Command, cluster *devnet.Cluster, names []string) error

func newDevnetCommand() *cobra.Command {
	flags := &devnetFlags{}
	command := newGroupCommand("devnet", "Start and control a test network of node processes")
	command.PersistentFlags().StringVar(&flags.directory, "dir", "devnet", "directory of the cluster")
	command.PersistentFlags().DurationVar(&flags.timeout, "timeout", 5*time.Minute, "longest time to wait for nodes")
	newSignalCommand := func(verb, summary string, send func(*devnet.Cluster, ...string) error) *cobra.Command {
		return flags.newCommand(verb+" NAME...", summary, func(_ context.Context, _ *cobra.Command, cluster *devnet.Cluster, names []string) error {
			return send(cluster, names...)
		})
	}
	newPlainCommand := func(verb, summary string, run func(*devnet.Cluster) error) *cobra.Command {
		return flags.newCommand(verb, summary, func(_ context.Context, _ *cobra.Command, cluster *devnet.Cluster, _ []string) error {
			return run(cluster)
		})
	}
	command.AddCommand(
		flags.newUpCommand(), flags.newCreateCommand(), flags.newPrepareCommand(), flags.newStartCommand(), flags.newAddCommand(), flags.newStatusCommand(),
		flags.newRestartCommand(), flags.newLeaveCommand(), flags.newPartitionCommand(), flags.newInviteCommand(),
		newSignalCommand("kill", "Send SIGKILL to nodes", (*devnet.Cluster).Kill),
		newSignalCommand("pause", "Send SIGSTOP to nodes", (*devnet.Cluster).Pause),
		newSignalCommand("resume", "Send SIGCONT to nodes", (*devnet.Cluster).Resume),
		newPlainCommand("heal", "Remove every partition", (*devnet.Cluster).Heal),
		newPlainCommand("down", "Stop every node and keep the directories", (*devnet.Cluster).Down),
	)
	return command
}

// newCommand returns a subcommand that acts on an existing cluster. It takes node names if usage says so.
func (f *devnetFlags) newCommand(usage, summary string, action clusterAction) *cobra.Command {
	command := &cobra.Command{Use: usage, Short: summary, Args: cobra.NoArgs, RunE: func(command *cobra.Command, names []string) error {
		cluster, err := devnet.Open(f.directory)
		if err != nil {
			return err
		}
		ctx, cancel := context.WithTimeout(command.Context(), f.timeout)
		defer cancel()
		return action(ctx, command, cluster, names)
	}}
	if strings.HasSuffix(usage, "NAME...") {
		command.Args = cobra.MinimumNArgs(1)
	}
	return command
}

func addNodeOptionFlags(command *cobra.Command, options *devnet.NodeOptions) {
	command.Flags().Var((*datadir.Size)(&options.CapacityBytes), "capacity", "disk quota of each node")
	command.Flags().StringVar(&options.Binary, "binary", "", "fenwick executable of the nodes (default: this one)")
	command.Flags().IntVar(&options.MaxConnections, "max-connections", 0, "`count` for the nodes' peers.max_connections (default: a node's own)")
	command.Flags().StringArrayVar(&options.Environment, "env", nil, "NAME=VALUE to add to the nodes' environment (repeatable)")
	command.Flags().Func("tuning", "`line` of TOML for the nodes' [tuning] table (repeatable)", func(line string) error {
		options.Tuning += line + "\n"
		return nil
	})
}

func addClusterOptionFlags(command *cobra.Command, options *devnet.Options) {
	options.CapacityBytes = devnet.DefaultCapacityBytes
	command.Flags().IntVar(&options.NodeCount, "nodes", 12, "number of founders")
	command.Flags().DurationVar(&options.Hour, "hour", devnet.DefaultHour, "length of the network's hour, which scales its policy timers")
	command.Flags().IntVar(&options.DomainCount, "domains", 0, "`count` of failure domains, which founders and added nodes get in turn")
	addPlacementFlags(command, &options.RingCount, &options.RepairDelayBytes, &options.SpareBytes)
	addNodeOptionFlags(command, &options.NodeOptions)
}

func (f *devnetFlags) newUpCommand() *cobra.Command {
	var options devnet.Options
	command := &cobra.Command{Use: "up", Short: "Start a new cluster on loopback, and wait until every node votes", Args: cobra.NoArgs}
	addClusterOptionFlags(command, &options)
	command.RunE = func(command *cobra.Command, _ []string) error {
		ctx, cancel := context.WithTimeout(command.Context(), f.timeout)
		defer cancel()
		options.Directory = f.directory
		startTime := time.Now()
		cluster, err := devnet.Up(ctx, options)
		if err != nil {
			return err
		}
		nodes, err := cluster.ListNodes()
		if err != nil {
			return err
		}
		printWarnings(command, cluster.ListWarnings())
		command.PrintErrf("%d nodes are voting after %.1f s. The gateway of %s is:\n", len(nodes), time.Since(startTime).Seconds(), nodes[0].Name)
		_, err = fmt.Fprintln(command.OutOrStdout(), nodes[0].Gateway)
		return err
	}
	return command
}

func (f *devnetFlags) newCreateCommand() *cobra.Command {
	var options devnet.Options
	var distribution devnet.Distribution
	command := &cobra.Command{Use: "create --hosts HOST,...", Short: "Write the directory of a cluster that spans several machines", Args: cobra.NoArgs,
		Long: "Write the directory of a cluster that spans several machines, and start nothing.\nCopy the directory to each host, with or without authority/, and run \"fenwick devnet start --host HOST\" there."}
	addClusterOptionFlags(command, &options)
	command.Flags().StringSliceVar(&distribution.Hosts, "hosts", nil, "DNS names or IPv4 addresses, to which nodes are assigned round-robin")
	command.Flags().IntVar(&distribution.SpareCount, "spares", 0, "further nodes to admit, for \"devnet add\" to start")
	command.Flags().IntVar(&distribution.BasePort, "base-port", devnet.DefaultBasePort, "first TCP port of each host; each of its nodes takes the next three")
	command.Flags().BoolVar(&distribution.IsDerived, "derive", false, fmt.Sprintf("let each host write its own nodes' directories, as it does above %d nodes", devnet.MaxListedNodeCount))
	command.RunE = func(*cobra.Command, []string) error {
		options.Directory = f.directory
		cluster, err := devnet.Create(command.Context(), options, distribution)
		if err == nil {
			printWarnings(command, cluster.ListWarnings())
		}
		return err
	}
	return command
}

const hostUsage = `this machine's name in "devnet create --hosts"`

func (f *devnetFlags) newPrepareCommand() *cobra.Command {
	var host string
	command := f.newCommand("prepare --host HOST", "Write the files of this host's nodes, as the first start would", func(_ context.Context, _ *cobra.Command, cluster *devnet.Cluster, _ []string) error {
		return cluster.Prepare(host)
	})
	command.Flags().StringVar(&host, "host", "", hostUsage)
	return command
}

func (f *devnetFlags) newStartCommand() *cobra.Command {
	var options devnet.StartOptions
	var shouldWait bool
	command := f.newCommand("start", "Start every stopped node of this host that has not left", func(ctx context.Context, _ *cobra.Command, cluster *devnet.Cluster, _ []string) error {
		nodes, err := cluster.Start(ctx, options)
		if err != nil || !shouldWait {
			return err
		}
		return cluster.WaitUntilVoting(ctx, nodes)
	})
	command.Flags().StringVar(&options.Host, "host", "", hostUsage)
	command.Flags().Func("spread", "`duration` over which to space the starts (default: by the size of the network)", func(text string) error {
		spread, err := time.ParseDuration(text)
		options.Spread = &spread
		return err
	})
	command.Flags().BoolVar(&shouldWait, "wait", false, "wait until the nodes vote")
	return command
}

func (f *devnetFlags) newAddCommand() *cobra.Command {
	var options devnet.AddOptions
	command := f.newCommand("add", "Admit and start nodes, and print their names", func(ctx context.Context, command *cobra.Command, cluster *devnet.Cluster, _ []string) error {
		if command.Flags().Changed("count") && options.Count == 0 {
			return nil
		}
		nodes, err := cluster.Add(ctx, options)
		printWarnings(command, cluster.ListWarnings())
		for _, node := range nodes {
			fmt.Fprintln(command.OutOrStdout(), node.Name)
		}
		return err
	})
	command.Flags().IntVar(&options.Count, "count", 0, "number of nodes (default: one per --position, or 1)")
	command.Flags().Func("position", "position in `hex`, instead of a balanced one (repeatable)", func(text string) error {
		position, err := placement.ParsePosition(text)
		options.Positions = append(options.Positions, position)
		return err
	})
	addNodeOptionFlags(command, &options.NodeOptions)
	addGrantFlags(command, &options.Grant)
	return command
}

func (f *devnetFlags) newStatusCommand() *cobra.Command {
	var isJSON, includesAll bool
	command := f.newCommand("status", "List the nodes", func(_ context.Context, command *cobra.Command, cluster *devnet.Cluster, _ []string) error {
		listNodes := cluster.ListNodes
		if includesAll {
			listNodes = cluster.ListAllNodes
		}
		nodes, err := listNodes()
		if err != nil {
			return err
		}
		if isJSON {
			return printJSON(command, map[string][]devnet.Node{"nodes": nodes})
		}
		table := tabwriter.NewWriter(command.OutOrStdout(), 0, 0, 2, ' ', 0)
		fmt.Fprintln(table, "NAME\tPROCESS\tPID\tPOSITION\tGATEWAY")
		for _, node := range nodes {
			fmt.Fprintf(table, "%s\t%s\t%d\t%.16s\t%s\n", node.Name, node.Process, node.PID, node.Position, node.Gateway)
		}
		return table.Flush()
	})
	command.Flags().BoolVar(&isJSON, "json", false, "print JSON")
	command.Flags().BoolVar(&includesAll, "all", false, "include spare nodes and those of other hosts")
	return command
}

func (f *devnetFlags) newRestartCommand() *cobra.Command {
	var options devnet.RestartOptions
	command := f.newCommand("restart NAME...", "Start nodes again on their directories", func(ctx context.Context, _ *cobra.Command, cluster *devnet.Cluster, names []string) error {
		return cluster.Restart(ctx, options, names...)
	})
	command.Flags().BoolVar(&options.Empty, "empty", false, "keep only the identity and the configuration")
	command.Flags().BoolVar(&options.Rejoin, "rejoin", false, "let a node that has left join again")
	command.Flags().BoolVar(&options.NewAddress, "new-address", false, "move to another peer port")
	command.Flags().Var((*datadir.Size)(&options.CapacityBytes), "capacity", "new disk quota")
	return command
}

func (f *devnetFlags) newLeaveCommand() *cobra.Command {
	var skipsWait bool
	command := f.newCommand("leave NAME...", "Make nodes leave gracefully, and wait until they have exited", func(ctx context.Context, _ *cobra.Command, cluster *devnet.Cluster, names []string) error {
		if skipsWait {
			return cluster.StartLeave(ctx, names...)
		}
		return cluster.Leave(ctx, names...)
	})
	command.Flags().BoolVar(&skipsWait, "no-wait", false, "return once the leave has started")
	return command
}

func (f *devnetFlags) newPartitionCommand() *cobra.Command {
	var cut devnet.Cut
	command := f.newCommand("partition NAME...", "Silently drop traffic between nodes and the rest, in addition to earlier partitions",
		func(_ context.Context, _ *cobra.Command, cluster *devnet.Cluster, names []string) error {
			cut.From = names
			return cluster.Partition(cut)
		})
	command.Flags().StringSliceVar(&cut.To, "from", nil, "cut the named nodes off from these nodes only")
	command.Flags().BoolVar(&cut.OneWay, "one-way", false, "drop only what the named nodes send")
	return command
}

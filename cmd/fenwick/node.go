package main

import (
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/fenwick-commons/fenwick/internal/server/daemon"
)

func init() { commandConstructors = append(commandConstructors, newNodeCommand) }

func newNodeCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "node --data-dir DIR", Short: "Run one node in the foreground", Args: cobra.NoArgs,
		Long: "Run one node in the foreground. A new node joins by itself. SIGHUP is ignored.\n" +
			"The exit code is 0 after SIGINT, SIGTERM or a finished leave, and 1 after any failure.",
	}
	options := daemon.Options{Version: getVersion()}
	path := addDataDirectoryFlag(command)
	command.Flags().StringVar(&options.NetworkPath, "network", "", "network `file` to copy into the data directory; needed once")
	command.Flags().StringVar(&options.CertificatePath, "certificate", "", "certificate `file` to copy into the data directory; needed once")
	command.Flags().BoolVar(&options.Rejoin, "rejoin", false, "join again after a leave; otherwise a node that has left exits at once")
	command.RunE = func(command *cobra.Command, _ []string) error {
		signal.Ignore(syscall.SIGPIPE, syscall.SIGHUP) // The node outlives the reader of its log, and its rotation.
		options.DataDirectory, options.LogOutput = *path, command.ErrOrStderr()
		return daemon.Run(command.Context(), options)
	}
	return command
}

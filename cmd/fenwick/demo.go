package main

import (
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/fenwick-commons/fenwick/internal/lab/demo"
)

func init() { commandConstructors = append(commandConstructors, newDemoCommand) }

func newDemoCommand() *cobra.Command {
	return &cobra.Command{
		Use: "demo", Short: "Store, hand off and prune records on a temporary local cluster", Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			// The nodes are detached, so no signal may end this process before it has stopped them.
			ctx, stop := signal.NotifyContext(command.Context(), syscall.SIGINT, syscall.SIGTERM, syscall.SIGHUP)
			defer stop()
			signal.Ignore(syscall.SIGPIPE)
			return demo.Run(ctx, command.OutOrStdout(), command.ErrOrStderr())
		},
	}
}

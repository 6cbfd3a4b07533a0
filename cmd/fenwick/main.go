// Command fenwick runs and operates nodes of a Fenwick archive.
package main

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/signal"
	"runtime/debug"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/fenwick-commons/fenwick/internal/platform/printable"
)

// commandConstructors lists the top-level commands. Each command's file appends to it in init.
var commandConstructors []func() *cobra.Command

// version is set by scripts/release.
var version string

func getVersion() string {
	if build, ok := debug.ReadBuildInfo(); ok {
		return cmp.Or(version, build.Main.Version)
	}
	return version
}

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:               "fenwick",
		Short:             "A peer-to-peer archive that deletes a copy only after its peers prove that they hold it",
		Version:           getVersion(),
		SilenceErrors:     true,
		SilenceUsage:      true,
		PersistentPreRunE: checkEmptyFlags,
	}
	for _, newCommand := range commandConstructors {
		root.AddCommand(newCommand())
	}
	return root
}

// newGroupCommand returns a command that only holds subcommands. Unlike cobra's default, it fails on an unknown one.
func newGroupCommand(name, summary string) *cobra.Command {
	return &cobra.Command{Use: name, Short: summary, Args: cobra.NoArgs, RunE: func(command *cobra.Command, _ []string) error { return command.Help() }}
}

// printJSON writes value to the command's standard output.
func printJSON[T any](command *cobra.Command, value T) error {
	encoder := json.NewEncoder(command.OutOrStdout())
	encoder.SetIndent("", "  ")
	return encoder.Encode(value)
}

func main() {
	// The first signal cancels the command's context so that it can clean up. The second one ends the process.
	signals := []os.Signal{os.Interrupt, syscall.SIGTERM}
	if !signal.Ignored(syscall.SIGHUP) { // A handler would undo nohup.
		signals = append(signals, syscall.SIGHUP)
	}
	ctx, stop := signal.NotifyContext(context.Background(), signals...)
	context.AfterFunc(ctx, stop)
	if err := newRootCommand().ExecuteContext(ctx); err != nil {
		fmt.Fprintln(os.Stderr, "fenwick:", printable.EscapeControls(err.Error()))
		os.Exit(1)
	}
}

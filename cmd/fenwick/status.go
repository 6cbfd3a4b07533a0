package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	"github.com/fenwick-commons/fenwick/client"
	"github.com/fenwick-commons/fenwick/internal/cli/operator"
)

func init() { commandConstructors = append(commandConstructors, newStatusCommand, newLeaveCommand) }

func newStatusCommand() *cobra.Command {
	command := &cobra.Command{Use: "status", Short: "Show a node's health, progress and disk use, and why anything is not pruned", Args: cobra.NoArgs}
	return bindStatusCommand(command, (*client.Client).GetStatus, operator.WriteStatus)
}

// bindStatusCommand makes command print the result of fetch, with write or as JSON.
func bindStatusCommand[Status client.Status | client.NetworkStatus](command *cobra.Command,
	fetch func(*client.Client, context.Context) (Status, error), write func(io.Writer, Status) error,
) *cobra.Command {
	gateway := addNodeFlags(command).useLocalDefault(command)
	isJSON := command.Flags().Bool("json", false, "print JSON")
	command.RunE = func(command *cobra.Command, _ []string) error {
		connection, err := gateway.newNodeClient(command.Context())
		if err != nil {
			return err
		}
		status, err := fetch(connection, command.Context())
		if err != nil {
			return explainRefusal(connection, err)
		}
		if *isJSON {
			return printJSON(command, status)
		}
		return write(command.OutOrStdout(), status)
	}
	return command
}

func newNetworkStatusCommand() *cobra.Command {
	command := &cobra.Command{Use: "status", Short: "Show the health of the whole archive, through any one gateway", Args: cobra.NoArgs}
	return bindStatusCommand(command, (*client.Client).GetNetworkStatus, operator.WriteNetworkStatus)
}

func newLeaveCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "leave", Short: "Make a node hand off its records and exit, and show its progress", Args: cobra.NoArgs,
		Long: "Make a node hand off its records and exit, and show its progress.\n" +
			"The node deletes each record only with proofs. Interrupting this command does not stop the leave; run it again to follow it.",
	}
	gateway := addNodeFlags(command)
	adminToken := command.Flags().String("admin-token", "", "the node's administration token (default $FENWICK_ADMIN_TOKEN, or else the one in its data directory)")
	skipsWait := command.Flags().Bool("no-wait", false, "return once the leave has started")
	command.RunE = func(command *cobra.Command, _ []string) error {
		connection, err := gateway.newAdminClient(command.Context(), cmp.Or(*adminToken, os.Getenv("FENWICK_ADMIN_TOKEN")))
		if err != nil {
			return err
		}
		if err := connection.Leave(command.Context()); err != nil || *skipsWait {
			return err
		}
		if err := operator.FollowLeave(command.Context(), connection, command.ErrOrStderr()); err != nil {
			return err
		}
		_, err = fmt.Fprintln(command.OutOrStdout(), "The node has left the network. It stays out unless it is started with --rejoin.")
		return err
	}
	return command
}

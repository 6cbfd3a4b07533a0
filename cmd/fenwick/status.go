package main

import (
	"cmp"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"github.com/fenwick-commons/fenwick/internal/operator"
)

func init() { commandConstructors = append(commandConstructors, newStatusCommand, newLeaveCommand) }

func newStatusCommand() *cobra.Command {
	command := &cobra.Command{Use: "status", Short: "Show a node's state, disk use and surplus, and why anything is not pruned", Args: cobra.NoArgs}
	gateway := addNodeFlags(command).useLocalDefault(command)
	isJSON := command.Flags().Bool("json", false, "print JSON")
	command.RunE = func(command *cobra.Command, _ []string) error {
		connection, err := gateway.newClient()
		if err != nil {
			return err
		}
		status, err := connection.GetStatus(command.Context())
		if err != nil {
			return err
		}
		if *isJSON {
			return printJSON(command, status)
		}
		return operator.WriteStatus(command.OutOrStdout(), status)
	}
	return command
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
		_, err = fmt.Fprintln(command.OutOrStdout(), "The node has left the network. Keep its prune-log directory for auditors.")
		return err
	}
	return command
}

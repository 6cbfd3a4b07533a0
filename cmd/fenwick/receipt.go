package main

import (
	"github.com/spf13/cobra"

	"github.com/fenwick-commons/fenwick/client"
	"github.com/fenwick-commons/fenwick/internal/cli/archive"
	"github.com/fenwick-commons/fenwick/internal/server/datadir"
)

func init() { commandConstructors = append(commandConstructors, newReceiptCommand) }

// bindDepositCommand is bindArchiveCommand with the flag --receipt, for a command that prints a manifest or a CID.
func bindDepositCommand(command *cobra.Command, run func(*client.Client, archive.Console, []string) error) *cobra.Command {
	receiptPath := command.Flags().String("receipt", "", "write the holders' dated signatures to the new `FILE`, for \"fenwick receipt verify\"")
	return bindArchiveCommand(command, func(gateway *client.Client, console archive.Console, arguments []string) error {
		deposit := func(console archive.Console) error { return run(gateway, console, arguments) }
		if *receiptPath == "" {
			return deposit(console)
		}
		return archive.DepositWithReceipt(command.Context(), gateway, console, *receiptPath, deposit)
	})
}

func newReceiptCommand() *cobra.Command {
	command := newGroupCommand("receipt", "Get and verify the holders' dated signatures for a deposit")
	command.AddCommand(newReceiptCreateCommand(), newReceiptVerifyCommand())
	return command
}

func newReceiptCreateCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "create --gateway URL MANIFEST|CID[/PATH] -o RECEIPT",
		Short: "Get a receipt, dated now, for an earlier deposit",
		Args:  cobra.ExactArgs(1),
	}
	receiptPath := command.Flags().StringP("output", "o", "", "the new `RECEIPT` file")
	cobra.CheckErr(command.MarkFlagRequired("output"))
	return bindArchiveCommand(command, func(gateway *client.Client, console archive.Console, arguments []string) error {
		return archive.CreateReceipt(command.Context(), gateway, console, arguments[0], *receiptPath)
	})
}

func newReceiptVerifyCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "verify --network FILE RECEIPT [--file PATH]...",
		Short: "Check a receipt offline, and optionally that it covers local files",
		Long: `Check that 5 members of the network have signed each record of RECEIPT and, for a tree, that no block is missing.
Print the time by which they had. RECEIPT may be "-". Nothing is sent anywhere.

Exit status: 0 if the whole receipt is valid and covers every --file, 1 otherwise.`,
		Example: "  fenwick receipt verify --network network.json filing.receipt --file filing.pdf",
		Args:    cobra.ExactArgs(1),
	}
	var options archive.VerifyReceiptOptions
	networkPath := command.Flags().String("network", "", "the trusted network `FILE`")
	cobra.CheckErr(command.MarkFlagRequired("network"))
	command.Flags().StringArrayVar(&options.LocalPaths, "file", nil, "a file or directory at `PATH` that the receipt must cover")
	includesHidden := command.Flags().BoolP("hidden", "H", true, "for a tree, the value that \"fenwick import\" had")
	command.RunE = func(command *cobra.Command, arguments []string) (err error) {
		if options.Network, err = datadir.ReadNetwork(*networkPath); err != nil {
			return err
		}
		options.SkipHidden = !*includesHidden
		console := archive.Console{Stdout: command.OutOrStdout(), Stderr: command.ErrOrStderr()}
		return archive.VerifyReceipt(command.Context(), console, arguments[0], options)
	}
	return command
}

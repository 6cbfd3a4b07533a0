package main

import (
	"github.com/spf13/cobra"

	"github.com/fenwick-commons/fenwick/client"
	"github.com/fenwick-commons/fenwick/internal/cli/archive"
	"github.com/fenwick-commons/fenwick/internal/server/datadir"
)

func init() { commandConstructors = append(commandConstructors, newReceiptCommand) }

func addReceiptFlags(command *cobra.Command) *archive.ReceiptOptions {
	options := &archive.ReceiptOptions{}
	command.Flags().BoolVar(&options.AllowsUnnotarized, "allow-unnotarized", false, "write the receipt even if no notary countersigns it")
	return options
}

// bindDepositCommand is bindArchiveCommand with the flag --receipt, for a command that prints a manifest or a CID.
func bindDepositCommand(command *cobra.Command, run func(*client.Client, archive.Console, []string) error) *cobra.Command {
	return bindReceiptFlags(command, addReceiptFlags(command), run)
}

// bindTreeCommand is bindDepositCommand with the flag --parent-receipt, for a command that prints a CID.
func bindTreeCommand(command *cobra.Command, run func(*client.Client, archive.Console, []string) error) *cobra.Command {
	options := addReceiptFlags(command)
	addParentReceiptFlag(command, options)
	return bindReceiptFlags(command, options, run)
}

func addParentReceiptFlag(command *cobra.Command, options *archive.ReceiptOptions) {
	command.Flags().StringVar(&options.ParentPath, "parent-receipt", "", "cover only the blocks that are new since the tree of the receipt `FILE`; keep both")
}

func bindReceiptFlags(command *cobra.Command, options *archive.ReceiptOptions, run func(*client.Client, archive.Console, []string) error) *cobra.Command {
	command.Flags().StringVar(&options.Path, "receipt", "", "write the holders' dated signatures to the new `FILE`, for \"fenwick receipt verify\"")
	return bindArchiveCommand(command, func(gateway *client.Client, console archive.Console, arguments []string) error {
		deposit := func(console archive.Console) error { return run(gateway, console, arguments) }
		if err := requireFlag(command, "parent-receipt", "receipt"); err != nil {
			return err
		} else if options.Path == "" {
			return deposit(console)
		}
		return archive.DepositWithReceipt(command.Context(), gateway, console, *options, deposit)
	})
}

func newReceiptCommand() *cobra.Command {
	command := newGroupCommand("receipt", "Get and verify the holders' dated signatures for a deposit")
	command.AddCommand(newReceiptCreateCommand(), newReceiptVerifyCommand())
	return command
}

func newReceiptCreateCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "create --gateway URL MANIFEST|KEY|CID[/PATH] -o RECEIPT",
		Short: "Get a receipt, dated now, for an earlier deposit",
		Args:  cobra.ExactArgs(1),
	}
	options := addReceiptFlags(command)
	addParentReceiptFlag(command, options)
	command.Flags().StringVarP(&options.Path, "output", "o", "", "the new `RECEIPT` file")
	cobra.CheckErr(command.MarkFlagRequired("output"))
	return bindArchiveCommand(command, func(gateway *client.Client, console archive.Console, arguments []string) error {
		return archive.CreateReceipt(command.Context(), gateway, console, arguments[0], *options)
	})
}

func newReceiptVerifyCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "verify --network FILE RECEIPT [--file PATH]...",
		Short: "Check a receipt offline, and optionally that it covers local files",
		Long: `Check that 5 members of the network have signed each record of RECEIPT, that a notary states that they were its close group
and, for a tree, that no block is missing. Print the time by which they had signed. RECEIPT may be "-". Nothing is sent anywhere.

Exit status: 0 if the whole receipt is valid, is notarized and covers every --file, 1 otherwise.`,
		Example: "  fenwick receipt verify --network network.json filing.receipt --file filing.pdf",
		Args:    cobra.ExactArgs(1),
	}
	var options archive.VerifyReceiptOptions
	networkPath := command.Flags().String("network", "", "the trusted network `FILE`")
	cobra.CheckErr(command.MarkFlagRequired("network"))
	command.Flags().StringArrayVar(&options.ParentPaths, "parent-receipt", nil, "an earlier receipt at `PATH`, or a directory of them, for a receipt that covers only new blocks")
	command.Flags().StringArrayVar(&options.LocalPaths, "file", nil, "a file or directory at `PATH` that the receipt must cover")
	command.Flags().BoolVar(&options.AllowsUnnotarized, "allow-unnotarized", false, "accept signatures without a notary's, which any 5 past or present members could have made")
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

package main

import (
	"github.com/spf13/cobra"

	"github.com/fenwick-commons/fenwick/client"
	"github.com/fenwick-commons/fenwick/internal/cli/archive"
)

func init() { commandConstructors = append(commandConstructors, newRemoveCommand, newDiffCommand) }

func newRemoveCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "rm --gateway URL CID/PATH...",
		Short: "Store a tree without some of its entries and print its CID",
		Long: `Store the tree CID without each PATH, a file or a whole directory, and print its CID once that is saved.
Nothing is deleted: the old CID and the removed files stay readable for good.`,
		Example: "  fenwick rm --gateway URL \"$(cat today.cid)/2027/01/draft.pdf\" > corrected.cid",
		Args:    cobra.MinimumNArgs(1),
	}
	var options archive.UploadOptions
	addUploadFlags(command, &options)
	return bindTreeCommand(command, func(gateway *client.Client, console archive.Console, sources []string) error {
		return archive.Remove(command.Context(), gateway, console, sources, options)
	})
}

func newDiffCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "diff --gateway URL OLD NEW",
		Short: "List the files that differ between two stored trees",
		Long: `Print A (added), M (modified) or D (deleted), a tab and the path of each file or symbolic link whose CID differs.
OLD and NEW are each CID[/PATH].

Exit status: 0 if the list is complete, also if it is not empty; 1 otherwise.`,
		Args: cobra.ExactArgs(2),
	}
	var options archive.DiffOptions
	command.Flags().BoolVar(&options.JSON, "json", false, "print one JSON object per file, with status, path, old_cid and new_cid")
	return bindArchiveCommand(command, func(gateway *client.Client, console archive.Console, arguments []string) error {
		return archive.Diff(command.Context(), gateway, console, arguments[0], arguments[1], options)
	})
}

package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/fenwick-commons/fenwick/client"
	"github.com/fenwick-commons/fenwick/internal/cli/archive"
	"github.com/fenwick-commons/fenwick/internal/platform/secrets"
)

func init() {
	commandConstructors = append(commandConstructors, newPutCommand, newRestoreCommand, newCheckCommand, newImportCommand, newExportCommand, newListCommand)
}

// bindArchiveCommand adds the gateway flags to command and makes run its action.
func bindArchiveCommand(command *cobra.Command, run func(gateway *client.Client, console archive.Console, arguments []string) error) *cobra.Command {
	flags := addGatewayFlags(command)
	flags.waitsForOutages = true
	retryTimeout := command.Flags().Duration("retry-timeout", 0,
		"how long to retry a record while its group or the gateway is unavailable; 0 leaves only --retries (default 1.5 departure timeouts, normally 15m)")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if *retryTimeout < 0 {
			return fmt.Errorf("--retry-timeout is %v, expected at least 0", *retryTimeout)
		} else if command.Flags().Changed("retry-timeout") {
			flags.retryOptions = append(flags.retryOptions, client.WithRetryTimeout(*retryTimeout))
		}
		if parallelism, err := command.Flags().GetInt("parallel"); err == nil {
			flags.retryOptions = append(flags.retryOptions, client.WithRetryParallelism(parallelism))
		}
		gateway, err := flags.newClient()
		if err != nil {
			return err
		}
		defer gateway.Close()
		defer archive.ReportWaits(command.Context(), gateway, command.ErrOrStderr())()
		return run(gateway, archive.Console{Stdout: command.OutOrStdout(), Stderr: command.ErrOrStderr()}, arguments)
	}
	return command
}

// requireFlag fails if the flag name is given without the flag required.
func requireFlag(command *cobra.Command, name, required string) error {
	if command.Flags().Changed(name) && !command.Flags().Changed(required) {
		return fmt.Errorf("--%s needs --%s", name, required)
	}
	return nil
}

func addUploadFlags(command *cobra.Command, options *archive.UploadOptions) {
	command.Flags().IntVar(&options.Parallelism, "parallel", archive.DefaultParallelism, "number of concurrent uploads; a large record counts once per 64 KiB")
	command.Flags().BoolVar(&options.Force, "force", false, "upload every record, without checking whether it is already saved")
}

func addAllowSecretFlag(command *cobra.Command, guard *secrets.Guard) {
	command.Flags().StringArrayVar(&guard.AllowedPaths, "allow-secret", nil, "publish the private keys and tokens in the file or directory at `PATH` for good, instead of failing (repeatable)")
}

func addCIDFlag(command *cobra.Command, source *string) {
	command.Flags().StringVar(source, "cid", "", "the `CID[/PATH]` under which \"fenwick import\" stored the manifest's files")
}

func newPutCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "put --gateway URL PATH...",
		Short: "Store files of up to 4 MiB and print their keys in sha256sum format",
		Long: `Store each file, and each regular file under a directory, as one record. "-" is stdin.
A line is printed once 5 members have the record on disk. A rerun skips what is saved.
Use "fenwick import" for larger files, and to keep names and directories.

Exit status: 0 if every file is saved, 1 otherwise.`,
		Example: "  fenwick put --gateway URL photos > photos.sha256",
		Args:    cobra.MinimumNArgs(1),
	}
	var options archive.PutOptions
	addUploadFlags(command, &options.UploadOptions)
	addAllowSecretFlag(command, &options.Secrets)
	command.Flags().BoolVarP(&options.FollowLinks, "follow-links", "L", false, "store what the symbolic links inside a directory lead to")
	command.Flags().BoolVar(&options.SkipSpecial, "skip-special", false, "leave out symbolic links, devices, sockets and pipes, instead of failing")
	return bindDepositCommand(command, func(gateway *client.Client, console archive.Console, paths []string) error {
		return archive.Put(command.Context(), gateway, console, paths, options)
	})
}

func newRestoreCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "restore --gateway URL MANIFEST [-o DIRECTORY]",
		Short: "Write every record of a manifest to its file, after verifying it",
		Long: `Write each record in MANIFEST to its name under DIRECTORY. MANIFEST is the output of "fenwick put", any other manifest
that "fenwick check" accepts, or "-". A rerun skips the files that are present. Existing files are never replaced.

Exit status: 0 if every file is present with the right content, 1 otherwise.`,
		Example: "  fenwick restore --gateway URL photos.sha256 -o restored",
		Args:    cobra.ExactArgs(1),
	}
	var options archive.RestoreOptions
	addCIDFlag(command, &options.CID)
	command.Flags().StringVarP(&options.OutputDirectory, "output", "o", ".", "`DIRECTORY` under which to write")
	command.Flags().IntVar(&options.Parallelism, "parallel", archive.DefaultRestoreParallelism, "most concurrent reads; a slow link gets fewer")
	return bindArchiveCommand(command, func(gateway *client.Client, console archive.Console, arguments []string) error {
		return archive.Restore(command.Context(), gateway, console, arguments[0], options)
	})
}

func newCheckCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "check --gateway URL MANIFEST|KEY|CID[/PATH]",
		Short: "Count the freshly proved copies of each file in a manifest or an imported tree",
		Long: `Challenge the close group of each record in MANIFEST, and print a verdict (ok, low, missing or unknown)
with the number of members that proved possession. MANIFEST is a sha256sum or BagIt manifest, a bag's directory, or "-".
For a CID, print a line for each file and directory, with the copies of its worst block.

Exit status: 0 if every record has --min-copies, 1 otherwise.`,
		Args: cobra.ExactArgs(1),
	}
	var options archive.CheckOptions
	addCIDFlag(command, &options.CID)
	command.Flags().IntVar(&options.MinCopies, "min-copies", client.WriteQuorum, "fewest proved copies that pass")
	command.Flags().BoolVar(&options.JSON, "json", false, "print one JSON object per record, with its provers")
	return bindArchiveCommand(command, func(gateway *client.Client, console archive.Console, arguments []string) error {
		return archive.Check(command.Context(), gateway, console, arguments[0], options)
	})
}

func newImportCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "import --gateway URL [--parent CID] [--into CID[/PATH]] [--car] PATH",
		Short: "Store a directory or a file of any size and print its CID",
		Long: `Store PATH as UnixFS blocks, with the same CID as "ipfs add -r --hidden --cid-version=1". "-" is stdin.
The CID is printed once every block is saved. A rerun skips the saved blocks.
With --car, PATH is a CAR file, whose blocks are verified and stored as they are. Its roots are printed.
With --into, the CID is that of the stored tree with PATH inserted. A directory is merged with an existing one, and its files replace
those of the same name. A file goes into an existing directory, or one that ends with "/", under its own name.`,
		Example: `  fenwick import --gateway URL --parent "$(cat yesterday.cid)" filings > today.cid
  fenwick import --gateway URL --into "$(cat yesterday.cid)/2027/01/10" tonight > today.cid`,
		Args: cobra.ExactArgs(1),
	}
	var options archive.ImportOptions
	addUploadFlags(command, &options.UploadOptions)
	command.Flags().BoolVar(&options.SkipSpecial, "skip-special", false, "leave out devices, sockets and pipes, instead of failing")
	command.Flags().StringVar(&options.Parent, "parent", "", "send only what differs from the earlier import with this `CID[/PATH]`")
	addAllowSecretFlag(command, &options.Secrets)
	command.Flags().BoolVar(&options.IsCAR, "car", false, "PATH is a CAR file")
	command.MarkFlagsMutuallyExclusive("parent", "force")
	includesHidden := command.Flags().BoolP("hidden", "H", true, `include entries whose name starts with "."; --hidden=false leaves them out`)
	command.Flags().StringVar(&options.ManifestPath, "manifest", "", "write the blocks' keys to `FILE`, for \"fenwick check\"; it replaces only an earlier such list")
	command.Flags().StringVar(&options.Into, "into", "", "insert PATH at this `CID[/PATH]` of a stored tree, and print the new root")
	command.Flags().BoolVar(&options.Replaces, "replace", false, "with --into, drop the existing entry instead of merging with it")
	command.MarkFlagsMutuallyExclusive("into", "car")
	command.MarkFlagsMutuallyExclusive("into", "manifest")
	return bindTreeCommand(command, func(gateway *client.Client, console archive.Console, arguments []string) error {
		if err := requireFlag(command, "replace", "into"); err != nil {
			return err
		}
		options.SkipHidden = !*includesHidden
		return archive.Import(command.Context(), gateway, console, arguments[0], options)
	})
}

func newExportCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "export --gateway URL [--car] CID[/PATH] [-o OUTPUT] [--update OLD]",
		Short: "Write an imported directory or file, verifying every block",
		Long: `Write an imported directory or file, verifying every block. A rerun resumes: it skips the files that have the right content,
and continues a large one. Existing files are never replaced, except with --update: that replaces or removes those
that still have the content of OLD. Files that neither tree has are kept.`,
		Example: "  fenwick export --gateway URL \"$(cat today.cid)\" -o mirror --update \"$(cat yesterday.cid)\"",
		Args:    cobra.ExactArgs(1),
	}
	outputPath := command.Flags().StringP("output", "o", "", "`OUTPUT` path, or \"-\" for stdout (default: the argument's last component)")
	isCAR := command.Flags().Bool("car", false, "write the blocks as one CAR file of version 1")
	var options archive.UpdateOptions
	command.Flags().StringVar(&options.OldSource, "update", "", "OUTPUT has an export of the tree `OLD`, a CID[/PATH]")
	command.Flags().BoolVar(&options.SkipsUnchanged, "changes-only", false, "with --update, do not verify or restore the files that both trees have")
	command.MarkFlagsMutuallyExclusive("update", "car")
	return bindArchiveCommand(command, func(gateway *client.Client, console archive.Console, arguments []string) error {
		if err := requireFlag(command, "changes-only", "update"); err != nil {
			return err
		} else if command.Flags().Changed("update") {
			return archive.UpdateExport(command.Context(), gateway, console, arguments[0], *outputPath, options)
		} else if *isCAR {
			return archive.ExportCAR(command.Context(), gateway, console, arguments[0], *outputPath)
		}
		return archive.Export(command.Context(), gateway, console, arguments[0], *outputPath)
	})
}

func newListCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "ls --gateway URL CID[/PATH]",
		Short: "List an imported directory",
		Long:  "Print the CID, size in bytes and name of each entry of an imported directory, in ascending order of name.",
		Args:  cobra.ExactArgs(1),
	}
	var options archive.ListOptions
	command.Flags().BoolVarP(&options.Recursive, "recursive", "R", false, "also list every directory below")
	command.Flags().BoolVar(&options.JSON, "json", false, "print one JSON object per entry, with name, type, cid, size and target")
	return bindArchiveCommand(command, func(gateway *client.Client, console archive.Console, arguments []string) error {
		return archive.List(command.Context(), gateway, console, arguments[0], options)
	})
}

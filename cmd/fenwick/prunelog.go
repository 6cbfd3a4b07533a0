package main

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/fenwick-commons/fenwick/client"
	"github.com/fenwick-commons/fenwick/internal/cli/logaudit"
	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/platform/outputfile"
	"github.com/fenwick-commons/fenwick/internal/platform/textfile"
	"github.com/fenwick-commons/fenwick/internal/server/datadir"
	"github.com/fenwick-commons/fenwick/internal/storage/prunelog"
)

const pruneLogPathHelp = "Each PATH is a node's prune-log directory, a directory of fetched or archived log files, or one file.\nThe node may be running."

func init() { commandConstructors = append(commandConstructors, newPruneLogCommand) }

func newPruneLogCommand() *cobra.Command {
	command := newGroupCommand("prune-log", "Fetch, read and verify the signed logs of deletions")
	command.AddCommand(newPruneLogShowCommand(), newPruneLogVerifyCommand(), newPruneLogFetchCommand())
	return command
}

func newPruneLogShowCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "show [--key KEY] PATH...",
		Short: "Print one JSON line per deletion: who deleted which key, when, and on whose proofs",
		Long:  "Print one JSON line per deletion. It checks no signature; \"prune-log verify\" does.\n\n" + pruneLogPathHelp,
		Args:  cobra.MinimumNArgs(1),
	}
	keyTexts := command.Flags().StringSlice("key", nil, "print only the deletions of `KEY` (repeatable)")
	command.RunE = func(command *cobra.Command, paths []string) error {
		keys := map[record.Key]bool{}
		for _, text := range *keyTexts {
			key, err := record.ParseKey(strings.TrimSpace(text))
			if err != nil {
				return fmt.Errorf("--key: %w", err)
			}
			keys[key] = true
		}
		lineCount, err := prunelog.WriteDeletions(command.Context(), command.OutOrStdout(), paths, func(deletion *prunelog.Deletion) bool {
			return len(keys) == 0 || keys[deletion.Key]
		})
		if err == nil && lineCount == 0 && len(keys) > 0 {
			command.PrintErrln("These logs have no deletion of the given keys.")
		}
		return err
	}
	return command
}

// addAcceptLossesFlag returns the function that reads the file of --accept-losses. Without the flag, that returns no losses.
func addAcceptLossesFlag(command *cobra.Command, usageSuffix string) func() (prunelog.AcceptedLosses, error) {
	path := command.Flags().String("accept-losses", "", "count the losses in `FILE`, whose lines an earlier run has proposed, instead of failing"+usageSuffix)
	return func() (losses prunelog.AcceptedLosses, _ error) {
		if !command.Flags().Changed("accept-losses") {
			return nil, nil
		}
		lines, err := textfile.ReadLines(*path)
		if err == nil {
			losses, err = prunelog.ParseAcceptedLosses(lines)
		}
		if err != nil {
			return nil, fmt.Errorf("--accept-losses: %w", err)
		}
		return losses, nil
	}
}

func newPruneLogVerifyCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "verify --network FILE [--gateway URL] PATH...",
		Short: "Check the chain, signatures, certificates and quorums of logs",
		Long: "Check the chain, signatures, certificates and quorums of logs. With --gateway, also fetch each deleted record\n" +
			"and recompute its digest. Exits 0 only if every entry is valid.\n\n" +
			"If the paths have the notaries' network logs, as after \"fetch --all\", also check that each deletion's provers were\n" +
			"the close group, and that no present member has withheld a part of its log. A directory of \"fetch --all\" fails\n" +
			"without the log of a notary that was running during that fetch.\n\n" + pruneLogPathHelp,
		Args: cobra.MinimumNArgs(1),
	}
	networkPath := command.Flags().String("network", "", "the trusted network `FILE`")
	isJSON := command.Flags().Bool("json", false, "print the report as JSON")
	isStrict := command.Flags().Bool("strict", false, "also fail if a deletion is lost or unconfirmed, or the network logs do not verify its group")
	readLosses := addAcceptLossesFlag(command, "; --strict ignores it")
	gateway := addGatewayFlags(command)
	command.Flags().Lookup("gateway").Usage = "`URL` of any node's gateway, to fetch the deleted records from"
	cobra.CheckErr(command.MarkFlagRequired("network"))
	command.RunE = func(command *cobra.Command, paths []string) error {
		network, err := datadir.ReadNetwork(*networkPath)
		if err != nil {
			return err
		}
		options := prunelog.VerifyOptions{Network: network, IsStrict: *isStrict}
		if options.AcceptedLosses, err = readLosses(); err != nil {
			return err
		}
		if command.Flags().Changed("gateway") {
			gatewayClient, err := gateway.newClient()
			if err != nil {
				return err
			}
			defer gatewayClient.Close()
			options.FetchRecord = gatewayClient.Get
		}
		report, err := prunelog.Verify(command.Context(), paths, options)
		if err != nil && (len(report.Problems) == 0 && !errors.Is(err, prunelog.ErrUnverifiedGroups) || command.Context().Err() != nil) {
			return err
		}
		if err != nil {
			err = fmt.Errorf("verification failed:\n%w", err)
		}
		if *isJSON {
			return errors.Join(err, printJSON(command, report))
		}
		for _, notice := range report.Notices {
			command.PrintErrln("notice:", notice)
		}
		if err != nil {
			return err
		}
		if !report.IsCompletenessChecked {
			command.PrintErrln(`notice: without network logs, only the given entries were checked, and not whether any are missing; an audit needs "fetch --all"`)
		}
		_, err = fmt.Fprintf(command.OutOrStdout(), "valid: deletions %d, unconfirmed %d, batches %d, files %d, chains %d, digests recomputed %d, groups verified %d\n",
			report.DeletionCount, report.UnconfirmedCount, report.BatchCount, report.FileCount, report.ChainCount, report.RecomputedCount, report.VerifiedGroupCount)
		return err
	}
	return command
}

func newPruneLogFetchCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "fetch [--all] --gateway URL DIRECTORY",
		Short: "Copy the log of one node, or of all, into a directory",
		Long: "Copy a node's log into DIRECTORY, which may hold earlier copies and the logs of other nodes. A rerun downloads\n" +
			"only the files that have changed, and fails if the node no longer has an entry that was fetched before.",
		Args: cobra.ExactArgs(1),
	}
	gateway := addGatewayFlags(command)
	fetchesAll := command.Flags().Bool("all", false, "copy the log of every member, and of those that have left, and the network logs, through this gateway")
	readLosses := addAcceptLossesFlag(command, "")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		losses, err := readLosses()
		if err != nil {
			return err
		}
		gatewayClient, err := gateway.newClient()
		if err != nil {
			return err
		}
		defer gatewayClient.Close()
		status, err := gatewayClient.GetStatus(command.Context())
		if err != nil {
			return err
		}
		mirror, err := logaudit.OpenMirror(arguments[0])
		if err != nil {
			return err
		}
		mirror.AcceptedLosses = losses
		if *fetchesAll {
			err = fetchAllLogs(command, mirror, gatewayClient)
		} else {
			err = mirror.Fetch(command.Context(), status.Position, gatewayClient)
			err = errors.Join(err, mirror.CheckNodeLog(command.Context(), gatewayClient, status.Position))
		}
		err = errors.Join(err, outputfile.SyncPath(arguments[0]))
		result := mirror.GetResult()
		if result.AcceptedLossCount > 0 {
			command.PrintErrf("notice: the logs lack %d deletions that their nodes have counted, which --accept-losses covers\n", result.AcceptedLossCount)
		}
		_, printErr := fmt.Fprintf(command.OutOrStdout(), "files downloaded %d (%s), unchanged %d\n",
			result.DownloadedCount, humanize.IBytes(uint64(result.DownloadedBytes)), result.UnchangedCount)
		return errors.Join(err, printErr)
	}
	return command
}

// waitForGatewayLease returns an error if the gateway's node reports the lack of a lease for 5 s. Its member table may then be outdated, as just after a start.
func waitForGatewayLease(ctx context.Context, gateway *client.Client) error {
	const timeout, pollInterval = 5 * time.Second, 100 * time.Millisecond
	for deadline := time.Now().Add(timeout); ; time.Sleep(pollInterval) {
		status, err := gateway.GetStatus(ctx)
		if err != nil || !status.LacksLease && !strings.HasPrefix(status.NotVotingReason, api.ReasonNoLease) { // An earlier version reports only the reason.
			return err
		}
		if time.Now().After(deadline) {
			return fmt.Errorf("the gateway may not know every member, because %s", status.NotVotingReason)
		}
	}
}

func fetchAllLogs(command *cobra.Command, mirror *logaudit.Mirror, gateway *client.Client) error {
	failureCount := 0
	reportFailure := func(err error) {
		command.PrintErrln(err)
		failureCount++
	}
	if err := waitForGatewayLease(command.Context(), gateway); err != nil {
		reportFailure(err)
	}
	census, err := mirror.FetchAll(command.Context(), gateway, reportFailure)
	if err != nil {
		return err
	}
	command.PrintErrf("asked for the logs of %d members and %d leavers; %d departed members have no kept log, because they were evicted or handed over none, or their copies have expired or are lost\n",
		census.MemberCount, census.LeaverCount, census.AbsentCount)
	if census.NotaryCount == 0 {
		reportFailure(errors.New(`no running notary has given its network log, so the audit cannot show that no log is withheld; ` +
			`start a notary, or have the authority appoint one with "fenwick network delegate --role notary"`))
	}
	for _, position := range census.Outdated {
		command.PrintErrf("notice: node %s was evicted or revoked, or was silent in a recovery and may have left before it, "+
			"so the copy of its log may be incomplete; any later deletions are only on its disk\n", position)
	}
	for _, position := range census.Unconfirmed {
		command.PrintErrf("notice: node %s was not asked, because the gateway does not list it and too few members confirm its eviction\n", position)
	}
	if failureCount > 0 {
		return fmt.Errorf("the copy is incomplete: %d failures are listed above", failureCount)
	}
	return nil
}

package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/fenwick-commons/fenwick/client"
	"github.com/fenwick-commons/fenwick/internal/cli/authority"
	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/platform/textfile"
)

// maxSilentFileSize holds every position of a snapshot in hexadecimal, with comments.
const maxSilentFileSize = 4 * identity.MaxSnapshotSize

// silentLossFlags make accept-loss apply to the members that were silent in a recovery.
type silentLossFlags struct {
	file             string
	includesUnlisted bool
}

func addSilentLossFlags(command *cobra.Command) *silentLossFlags {
	flags := &silentLossFlags{}
	command.Flags().StringVar(&flags.file, "silent", "", "`path` of the output of \"network recover\", without the members that will return")
	command.Flags().BoolVar(&flags.includesUnlisted, "unlisted", false, "declare that the ledger of the last recovery lacked no member, or that those are lost")
	return flags
}

func (f *silentLossFlags) isSet() bool { return f.file != "" || f.includesUnlisted }

func (f *silentLossFlags) listTargets() (targets []placement.Position, err error) {
	var lines []string
	if f.file != "" {
		if lines, err = textfile.ReadLargeLines(f.file, maxSilentFileSize); err != nil {
			return nil, err
		}
	}
	targets = make([]placement.Position, len(lines), len(lines)+1)
	for index, line := range lines {
		if targets[index], err = placement.ParsePosition(line); err != nil {
			return nil, fmt.Errorf("--silent %s: %w", f.file, err)
		}
	}
	if f.includesUnlisted {
		targets = append(targets, identity.UnlistedPosition)
	}
	return targets, nil
}

func (f *silentLossFlags) acceptLoss(command *cobra.Command, directory string, gateway *gatewayFlags) error {
	targets, err := f.listTargets()
	if err != nil {
		return err
	}
	if err := gateway.syncMembers(command.Context()); err != nil { // A member that has started must not be declared lost.
		return err
	}
	var plan authority.SilentLossPlan
	err = signAndPublish(command, directory, gateway, func(issuer *authority.Authority, connection *client.Client) (statement identity.Statement, err error) {
		issuer.SetProbe(func(positions []placement.Position) ([]api.ProcessReport, error) {
			return connection.ProbeMembers(command.Context(), positions)
		})
		plan, statement, err = issuer.AcceptSilentLoss(targets)
		return statement, err
	})
	if err != nil {
		return err
	}
	if len(plan.Skipped) > 0 {
		command.PrintErrf("%d members have started or are revoked, and were left out. A possible_loss alarm names any that need \"fenwick revoke --accept-loss\".\n", len(plan.Skipped))
	}
	count, suffix := len(plan.Loss.Indexes), ""
	if f.includesUnlisted {
		count, suffix = count-1, ", and of any that the ledger lacked"
	}
	_, err = fmt.Fprintf(command.OutOrStdout(), "Accepted the loss of %d silent members%s.\n", count, suffix)
	return err
}

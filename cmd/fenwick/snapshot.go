package main

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/fenwick-commons/fenwick/client"
	"github.com/fenwick-commons/fenwick/internal/cli/authority"
	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/record"
)

// signAndPublish publishes the statement that sign returns for the authority in directory, through the gateway.
func signAndPublish(
	command *cobra.Command, directory string, gateway *gatewayFlags,
	sign func(*authority.Authority, *client.Client) (identity.Statement, error),
) error {
	if !gateway.isSet() {
		return errors.New("pass --gateway to name a member of the network")
	}
	issuer, err := openSyncedAuthority(command, directory, gateway)
	if err != nil {
		return err
	}
	defer issuer.Close()
	connection, err := gateway.newClient()
	if err != nil {
		return err
	}
	defer connection.Close()
	statement, err := sign(issuer, connection)
	if err != nil {
		return err
	}
	return connection.PublishStatements(command.Context(), []identity.Statement{statement})
}

func newSnapshotCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "snapshot --gateway URL", Short: "Sign a membership snapshot, so that nodes forget old departures", Args: cobra.NoArgs,
		Long: "Sign a membership snapshot. Nodes then forget the members that had already departed at the previous one.\n" +
			"The gateway first checks that 3 members of every group have a checkpoint of those departures.\n" +
			"A registrar does this by itself. A retired member can still return, and joins again.",
	}
	directory, gateway := addAuthorityDirectoryFlag(command, new(string)), addGatewayFlags(command)
	isForced := command.Flags().Bool("force", false,
		"sign although some ranges lack checkpoints; a restart of their groups can then need \"network accept-loss\"")
	command.RunE = func(command *cobra.Command, _ []string) error {
		var draft client.SnapshotDraft
		err := signAndPublish(command, *directory, gateway, func(issuer *authority.Authority, connection *client.Client) (identity.Statement, error) {
			var err error
			if draft, err = prepareSnapshot(command, connection, *isForced); err != nil {
				return identity.Statement{}, err
			}
			statements, err := connection.ListStatements(command.Context())
			if err != nil {
				return identity.Statement{}, err
			}
			return issuer.SignSnapshot(draft, statements)
		})
		if err != nil {
			return err
		}
		_, err = fmt.Fprintf(command.OutOrStdout(), "Signed snapshot %d, which lists %d members and retires %d departures.\n",
			uint32(draft.Floor)/identity.EraLength, draft.MemberCount, draft.RetiredCount)
		return err
	}
	return command
}

// prepareSnapshot returns a finished draft. Unless isForced, checkpoints cover every range.
func prepareSnapshot(command *cobra.Command, connection *client.Client, isForced bool) (client.SnapshotDraft, error) {
	draft, err := connection.PrepareSnapshot(command.Context())
	for err == nil && !draft.IsFinished {
		command.PrintErrln("The gateway is asking the members for their checkpoints.")
		draft, err = connection.PrepareSnapshot(command.Context())
	}
	if err != nil || draft.UncoveredRangeCount == 0 || isForced {
		return draft, err
	}
	for _, keys := range draft.Uncovered {
		command.PrintErrf("%s-%s\n", keys.First, keys.Last)
	}
	return draft, fmt.Errorf("in %d ranges, such as those above, fewer than 3 members have answered with a checkpoint; "+
		"repeat the command later, resolve what \"fenwick network status\" reports, or pass --force", draft.UncoveredRangeCount)
}

func newAcceptLossCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "accept-loss --gateway URL [FIRST-LAST...]", Short: "Declare the copies of retired members, or of those that missed a recovery, lost",
		Long: "Declare the copies of retired members in ranges of keys lost. A group that has lost its checkpoints cannot rule out\n" +
			"such copies, so it answers 503 for missing keys, and its alarm names the range. It then answers 404.\n" +
			"After \"network recover\", pass --silent or --unlisted in place of ranges. Those members are not revoked, and can join again.",
	}
	directory, gateway := addAuthorityDirectoryFlag(command, new(string)), addGatewayFlags(command)
	silent := addSilentLossFlags(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if silent.isSet() == (len(arguments) > 0) {
			return errors.New("expected either ranges of keys, or --silent or --unlisted")
		} else if silent.isSet() {
			return silent.acceptLoss(command, *directory, gateway)
		}
		var keys record.RangeSet
		for _, argument := range arguments {
			parsed, err := parseKeyRange(argument)
			if err != nil {
				return err
			}
			keys = keys.Add(parsed)
		}
		err := signAndPublish(command, *directory, gateway, func(issuer *authority.Authority, connection *client.Client) (identity.Statement, error) {
			statements, err := connection.ListStatements(command.Context())
			if err != nil {
				return identity.Statement{}, err
			}
			return issuer.AcceptLoss(keys, statements, time.Now())
		})
		if err != nil {
			return err
		}
		_, err = fmt.Fprintf(command.OutOrStdout(), "Accepted the loss in %d ranges.\n", len(keys))
		return err
	}
	return command
}

func parseKeyRange(text string) (keys record.Range, _ error) {
	first, last, _ := strings.Cut(text, "-")
	err := errors.Join(keys.First.UnmarshalText([]byte(first)), keys.Last.UnmarshalText([]byte(last)))
	if err != nil || !keys.IsValid() {
		return keys, fmt.Errorf("range is %.140q, expected FIRST-LAST: two keys of 64 hexadecimal digits, in ascending order", text)
	}
	return keys, nil
}

package main

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/fenwick-commons/fenwick/client"
	"github.com/fenwick-commons/fenwick/internal/cli/authority"
	"github.com/fenwick-commons/fenwick/internal/cli/logaudit"
	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/quorum"
)

const (
	recoveryPollInterval = 250 * time.Millisecond
	// recoveryStartTimeout is added to a departure timeout, which covers the wait of --assume-stopped.
	recoveryStartTimeout = time.Minute
)

func newNetworkRecoverCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "recover",
		Short: "Restart a network that has lost its member tables, and print the positions of the members that do not answer",
		Long: "Restart a network that has lost its member tables, and print the positions of the members that do not answer.\n" +
			"The members that the gateway reaches become the founders of a new generation. Any other admitted member may have the\n" +
			"last copy of a record, so missing keys get 503 until each has started, or \"fenwick network accept-loss\" has declared it lost.\n" +
			"That includes the members which a ledger from a backup may lack.",
		Args: cobra.NoArgs,
	}
	gateway := addGatewayFlags(command)
	directory := addAuthorityDirectoryFlag(command, new(string))
	registrarDirectories := addRegistrarDirectoryFlag(command)
	var options authority.RecoveryOptions
	command.Flags().BoolVar(&options.AssumesStopped, "assume-stopped", false, "declare that no member which does not answer is running; needed if they are 5 or more")
	command.Flags().BoolVar(&options.AssumesCurrentLedger, "assume-current-ledger", false, "declare that the ledger has every admitted member; if that is false, their records get 404")
	command.Flags().BoolVar(&options.IsForced, "force", false, "proceed although members hold leases, or the ledger lacks members that the gateway or a notary knows")
	command.RunE = func(command *cobra.Command, _ []string) error {
		connection, err := gateway.newClient()
		if err != nil {
			return err
		}
		defer connection.Close()
		issuer, err := authority.Open(*directory)
		if err != nil {
			return err
		}
		defer issuer.Close()
		if err := importRegistrarLedgers(issuer, *registrarDirectories); err != nil {
			return err
		}
		if err := exchangeStatements(command.Context(), connection, issuer); err != nil {
			return err
		}
		members, reports, err := probeNetwork(command.Context(), connection)
		if err != nil {
			return err
		}
		importNetworkLogs(command, connection, issuer, members, reports)
		plan, snapshot, err := issuer.Recover(members, reports, options)
		for _, position := range plan.Silent {
			fmt.Fprintln(command.OutOrStdout(), position)
		}
		if len(plan.Unasked) > 0 {
			command.PrintErrf("%d revoked members were not asked, and may be running and handing their records over. Missing keys near them get 503 until they have. "+
				"Declare only those lost whose disks are gone: %v\n", len(plan.Unasked), plan.Unasked)
		}
		if err != nil {
			return err
		}
		if err := connection.ApplySnapshot(command.Context(), snapshot); err != nil {
			return fmt.Errorf("deliver generation %d; repeat the command: %w", plan.Generation, err)
		}
		command.PrintErrf("Generation %d has %d founders. Waiting for their leases.\n", plan.Generation, len(plan.Body.Founders))
		timeout := issuer.GetNetwork().DepartureTimeout() + recoveryStartTimeout
		if err := waitForGeneration(command.Context(), connection, &plan, snapshot, timeout); err != nil {
			return err
		}
		if err := connection.PublishStatements(command.Context(), issuer.GetNetwork().Statements); err != nil {
			return fmt.Errorf("the network has started, but may lack its delegations and feature level; repeat the command with --force: %w", err)
		}
		command.PrintErrln("The network has started, and its members vote once they have caught up.")
		if len(plan.Silent) > 0 {
			command.PrintErrf("Missing keys get 503 until the %d listed members have started, or \"fenwick network accept-loss --silent FILE\" has declared them lost.\n", len(plan.Silent))
		}
		if plan.Body.MayOmitMembers {
			command.PrintErrf("The ledger has %d members, and one from a backup could lack others. Missing keys get 503 until you rule that out, "+
				"or accept their loss, with \"fenwick network accept-loss --unlisted\".\n", len(plan.Body.Founders)+len(plan.Body.Others))
		}
		return nil
	}
	return command
}

// exchangeStatements gives issuer and the gateway each other's statements. A backup may lack some, and so may replaced disks.
func exchangeStatements(ctx context.Context, connection *client.Client, issuer *authority.Authority) error {
	_ = connection.PublishStatements(ctx, issuer.GetNetwork().Statements) // A lost table may name no member that can confirm them.
	statements, err := connection.ListStatements(ctx)
	if err != nil {
		return err
	}
	return issuer.SaveStatements(statements...)
}

// probeNetwork returns the gateway's member table, and the reports of the members that answer it.
func probeNetwork(ctx context.Context, connection *client.Client) ([]api.Member, []api.ProcessReport, error) {
	_ = connection.SyncMembers(ctx) // It fails if the panel of a lost table has departed. A member that the table lacks counts as silent.
	members, err := connection.ListMembers(ctx)
	if err != nil {
		return nil, nil, err
	}
	positions := make([]placement.Position, len(members))
	for index := range members {
		positions[index] = members[index].Position
	}
	reports, err := connection.ProbeMembers(ctx, positions)
	return members, reports, err
}

// importNetworkLogs gives issuer the members that the running notaries have logged. An unreadable log prevents no recovery.
func importNetworkLogs(
	command *cobra.Command, connection *client.Client, issuer *authority.Authority, members []api.Member, reports []api.ProcessReport,
) {
	notaries := identity.ListNotaries(issuer.GetNetwork(), issuer.GetStatements())
	for _, member := range members {
		isReported := func(report api.ProcessReport) bool { return report.Position == member.Position }
		if !slices.Contains(notaries, member.PublicKey) || !slices.ContainsFunc(reports, isReported) {
			continue
		}
		positions, err := logaudit.FetchLoggedMembers(command.Context(), connection, member, issuer.GetNetwork())
		if err != nil {
			command.PrintErrf("The ledger is not compared with the network log of notary %s: %v\n", member.Position, err)
		}
		issuer.AddLoggedMembers(positions)
	}
}

// waitForGeneration returns once a write quorum among the first founders of plan holds leases with snapshot.
func waitForGeneration(ctx context.Context, connection *client.Client, plan *authority.RecoveryPlan, snapshot []byte, timeout time.Duration) error {
	var sample []placement.Position
	for _, founder := range plan.Body.Founders[:min(len(plan.Body.Founders), quorum.PanelSize)] {
		sample = append(sample, founder.Record.Position())
	}
	for deadline := time.Now().Add(timeout); time.Now().Before(deadline); time.Sleep(recoveryPollInterval) {
		reports, err := connection.ProbeMembers(ctx, sample)
		leased := slices.DeleteFunc(reports, func(report api.ProcessReport) bool {
			return !report.HasLease || !slices.Equal(report.SnapshotHeader, snapshot[:identity.SnapshotHeaderSize])
		})
		if err != nil || len(leased) >= quorum.Write {
			return err
		}
	}
	return fmt.Errorf("generation %d has not started within %v; \"fenwick status\" gives each node's reason, and the command can be repeated", plan.Generation, timeout)
}

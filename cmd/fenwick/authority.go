package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/fenwick-commons/fenwick/client"
	"github.com/fenwick-commons/fenwick/internal/cli/authority"
	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/platform/textfile"
	"github.com/fenwick-commons/fenwick/internal/server/datadir"
	"github.com/fenwick-commons/fenwick/internal/server/founderfile"
)

func init() {
	commandConstructors = append(commandConstructors, newNetworkCommand, newAdmitCommand, newRevokeCommand)
}

// authorityFlags are the flags of every command that uses the authority's key.
type authorityFlags struct{ directory, argumentFile string }

// addAuthorityDirectoryFlag adds --authority-dir to command, and returns directory.
func addAuthorityDirectoryFlag(command *cobra.Command, directory *string) *string {
	command.Flags().StringVar(directory, "authority-dir", "authority", "directory of the authority's key, ledger and network file")
	return directory
}

func addAuthorityFlags(command *cobra.Command) *authorityFlags {
	flags := &authorityFlags{}
	addAuthorityDirectoryFlag(command, &flags.directory)
	command.Flags().StringVar(&flags.argumentFile, "file", "", "`path` of a file with further arguments, one per line")
	return flags
}

var errNoArgument = errors.New("given as an argument or in --file")

// collectArguments returns arguments followed by the lines of --file. name describes one of them in the error.
func (f *authorityFlags) collectArguments(name string, arguments []string) ([]string, error) {
	if f.argumentFile != "" {
		lines, err := textfile.ReadLines(f.argumentFile)
		if err != nil {
			return nil, err
		}
		arguments = append(arguments, lines...)
	}
	if len(arguments) == 0 {
		return nil, fmt.Errorf("no %s %w", name, errNoArgument)
	}
	return arguments, nil
}

// addRingsFlag adds --rings to command.
func addRingsFlag(command *cobra.Command, ringCount *int) {
	command.Flags().IntVar(ringCount, "rings", placement.DefaultRingCount, fmt.Sprintf("`count` of rings, a power of two up to %d", placement.MaxRingCount))
	command.PreRunE = func(*cobra.Command, []string) error { return placement.CheckRingCount(*ringCount) }
}

// addPlacementFlags adds --rings, --repair-delay-bytes and --spare-bytes to a command that creates a network.
func addPlacementFlags(command *cobra.Command, ringCount *int, repairDelayBytes, spareBytes *int64) {
	addRingsFlag(command, ringCount)
	*repairDelayBytes = identity.DefaultRepairDelayBytes
	command.Flags().Var((*datadir.Size)(repairDelayBytes), "repair-delay-bytes", "data of a standard node for which the repair of a seventh copy waits one hour")
	command.Flags().Var((*datadir.Size)(spareBytes), "spare-bytes", "displaced copies that a standard node keeps for the next departure, to save repair traffic (default: none)")
}

// importMembers brings issuer up to date with members, and reports what its directory lacked.
func importMembers(command *cobra.Command, issuer *authority.Authority, members []api.Member) error {
	restoredCount, err := issuer.ImportMembers(members)
	if err == nil && restoredCount > 0 {
		command.PrintErrf("The authority directory was out of date. Certificates and revocations restored from the network: %d.\n", restoredCount)
	}
	return err
}

func newNetworkCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "init PUBLIC_KEY@ADDRESS[,ADDRESS][=DOMAIN]...",
		Short: "Create a network with at least 7 founders, and print the path of its network file",
		Long: "Create a network with at least 7 founders, and print the path of its network file.\n" +
			"A founder is the public key from \"fenwick init\" and the multiaddresses at which its node will listen,\n" +
			"such as KEY@/dns4/node.example.org/tcp/7420. \"fenwick admit KEY\" then prints its certificate.\n" +
			"Give founders that can fail together the same failure domain, as in KEY@ADDRESS=town-hall.",
	}
	flags := addAuthorityFlags(command)
	var settings authority.Settings
	addPlacementFlags(command, &settings.RingCount, &settings.RepairDelayBytes, &settings.SpareBytes)
	command.Flags().Var((*datadir.Size)(&settings.StandardCapacityBytes), "capacity", "standard capacity: that of the founders, and of any node that is on every ring (default: 2TB, and not enforced)")
	command.Flags().DurationVar(&settings.Hour, "hour", time.Hour, "length of the network's hour, which scales its policy timers; shorten it only for tests")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		arguments, err := flags.collectArguments("founder", arguments)
		if err != nil {
			return err
		}
		founders := make([]transport.Peer, len(arguments))
		for index, argument := range arguments {
			key, addresses, ok := strings.Cut(argument, "@")
			if !ok {
				return fmt.Errorf("founder %q: expected PUBLIC_KEY@ADDRESS", argument)
			}
			if err := founders[index].PublicKey.UnmarshalText([]byte(key)); err != nil {
				return fmt.Errorf("founder %q: %w", argument, err)
			}
			addresses, domain, _ := strings.Cut(addresses, "=")
			founders[index].Addresses, settings.FounderDomains = strings.Split(addresses, ","), append(settings.FounderDomains, domain)
		}
		network, err := authority.Create(flags.directory, settings, founders)
		if err != nil {
			return err
		}
		records, err := founderfile.ListFounders(flags.directory, network)
		if err != nil {
			return err
		}
		printWarnings(command, authority.ListFounderWarnings(records))
		if network.FoundersBase != nil {
			command.PrintErrf("Publish %s beside the network file. A node that lacks it fetches it from a running member, so the first to start needs a copy.\n",
				filepath.Join(flags.directory, founderfile.Name))
		}
		_, err = fmt.Fprintln(command.OutOrStdout(), filepath.Join(flags.directory, datadir.NetworkFile))
		return err
	}
	group := newGroupCommand("network", "Create or recover a network, or show its health")
	group.AddCommand(command, newNetworkStatusCommand(), newUpgradeCommand(), newSnapshotCommand(), newAcceptLossCommand(), newDelegateCommand(), newNetworkRecoverCommand())
	return group
}

func newAdmitCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "admit PUBLIC_KEY...",
		Short: "Sign certificates at balanced positions, and print one JSON line for each",
		Long: "Sign certificates at balanced positions, and print one JSON line for each.\n" +
			"A key that is already admitted gets its existing certificate. With a gateway, the ledger is completed from the network,\n" +
			"members that have left do not count for balance, and each certificate lists current members to contact.",
	}
	flags, gateway := addAuthorityFlags(command), addGatewayFlags(command)
	var capacity datadir.Size
	command.Flags().Var(&capacity, "capacity", "capacity of the nodes; one below the network's standard capacity is put on fewer rings")
	grant := addGrantFlags(command, &identity.Grant{UploadAllowanceBytes: identity.DefaultUploadAllowanceBytes})
	var position *placement.Position
	command.Flags().Func("position", "position in `hex`, instead of a balanced one", func(text string) error {
		position = &placement.Position{}
		return position.UnmarshalText([]byte(text))
	})
	command.RunE = func(command *cobra.Command, arguments []string) error {
		arguments, err := flags.collectArguments("public key", arguments)
		if err != nil {
			return err
		}
		if position != nil && len(arguments) > 1 {
			return fmt.Errorf("--position applies to one public key, got %d", len(arguments))
		}
		applicants := make([]authority.Applicant, len(arguments))
		for index, argument := range arguments {
			applicants[index] = authority.Applicant{Position: position, CapacityBytes: int64(capacity), Grant: *grant}
			applicants[index].RequiresAllowance = command.Flags().Changed(allowanceFlagName)
			if err := applicants[index].PublicKey.UnmarshalText([]byte(argument)); err != nil {
				return err
			}
		}
		members, err := gateway.fetchMembers(command.Context())
		if err != nil {
			return err
		}
		if len(members) > 0 && !slices.ContainsFunc(members, func(member api.Member) bool { return len(member.Addresses) > 0 }) {
			command.PrintErrln("Warning: the gateway shows addresses only to its operator, so the certificate's contacts may be out of date. " +
				"Set FENWICK_TOKEN to its gateway.token or admin.token.")
		}
		issuer, err := authority.Open(flags.directory)
		if err != nil {
			return err
		}
		defer issuer.Close()
		if err := importMembers(command, issuer, members); err != nil {
			return err
		}
		if err := gateway.importStatements(command.Context(), issuer); err != nil {
			return err
		}
		admissions, err := issuer.Admit(command.Context(), applicants)
		printWarnings(command, issuer.ListWarnings())
		areAllFounders := true
		for _, admission := range admissions {
			areAllFounders = areAllFounders && issuer.IsFounder(admission.Certificate)
			if capacityErr := issuer.GetNetwork().CheckCapacity(admission.Certificate, int64(capacity)); capacity > 0 && capacityErr != nil {
				command.PrintErrf("The node with public key %s will enter no group: %v.\n", admission.PublicKey, capacityErr)
			}
			err = errors.Join(err, json.NewEncoder(command.OutOrStdout()).Encode(admission))
		}
		if err == nil && members == nil && !areAllFounders {
			command.PrintErrln("Without --gateway, the certificates list no current members. Pass it if the founders may have left.")
		}
		return err
	}
	return command
}

func newRevokeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "revoke POSITION_OR_PUBLIC_KEY...",
		Short: "Revoke certificates permanently, and print their positions",
		Long: "Revoke certificates permanently, and print their positions.\n" +
			"The revocations are added to the network file and, with a gateway, spread through the running network, with any earlier ones that the gateway lacks.\n" +
			"A revoked member's disk counts as a copy until it has handed its records over. Where 3 or more of a group have not, missing keys get 503\n" +
			"and uploads can fail, until you pass --accept-loss. Repeating the command is harmless, and can add --accept-loss or --stolen but not remove them.",
	}
	flags, gateway := addAuthorityFlags(command), addGatewayFlags(command)
	isLost := command.Flags().Bool("accept-loss", false, "declare the members' disks lost: records that only they have become \"not found\"")
	isStolen := command.Flags().Bool("stolen", false, "declare the keys stolen: no member accepts records or, with a gateway, further certificates from them, and they never count as handed over")
	admittedBy, registrarDirectories := addAdmittedByFlags(command), addRegistrarDirectoryFlag(command)
	isForced := command.Flags().Bool("force", false, "count members that do not answer, revoke running members before their replacements are active, revoke those that have left without --accept-loss, and write the network file even if the gateway fails, as for a stolen key; uploads can then fail")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		arguments, err := flags.collectArguments("position or public key", arguments)
		if err != nil && (admittedBy.registrar == "" || !errors.Is(err, errNoArgument)) {
			return err
		}
		if err := admittedBy.readExceptions(); err != nil {
			return err
		}
		if admittedBy.registrar != "" && !gateway.isSet() && !*isForced {
			return errors.New("--admitted-by requires --gateway, because it also voids the registrar's members that the ledger lacks; pass --force to void them unchecked")
		}
		issuer, err := authority.Open(flags.directory)
		if err != nil {
			return err
		}
		defer issuer.Close()
		if err := importRegistrarLedgers(issuer, *registrarDirectories); err != nil {
			return err
		}
		syncErr := gateway.syncMembers(command.Context())
		members, importErr := gateway.fetchMembers(command.Context())
		if importErr == nil {
			importErr = errors.Join(importMembers(command, issuer, members), syncErr)
		}
		if importErr == nil { // A directory from a backup may lack a registrar's delegation.
			importErr = gateway.importStatements(command.Context(), issuer)
		}
		if errors.Is(importErr, client.ErrUnauthorized) && !*isForced {
			return fmt.Errorf("this command added and sent no revocation, because the gateway did not accept its token: %w", importErr)
		}
		// Any node that starts with the network file delivers its revocations, so they are checked before they are written.
		if importErr != nil && !*isForced {
			outcome := "nothing was revoked"
			if positions := issuer.ListRevokedTargets(arguments); len(positions) > 0 {
				outcome = fmt.Sprintf("the network file already has %d revocations of these targets %v, and any node that starts with it delivers them; this command added and sent none", len(positions), positions)
			}
			return fmt.Errorf("%s, because the gateway has supplied no current member table; repeat the command, or pass --force to write the revocations to the network file unchecked: %w", outcome, importErr)
		}
		issuer.SetForced(*isForced)
		issuer.SetSurvey(func() (api.NetworkStatus, error) { return gateway.fetchSurvey(command.Context()) })
		issuer.SetSnapshotCheck(func() (bool, error) { return gateway.hasSnapshot(command.Context()) })
		issuer.SetProbe(func(positions []placement.Position) ([]api.ProcessReport, error) {
			return gateway.probeMembers(command.Context(), positions)
		})
		statement, admitted, err := admittedBy.planRevocation(issuer)
		if err == nil && !*isLost {
			admitted, err = issuer.OmitFormerMembers(admitted)
		}
		if err != nil {
			return err
		}
		revocations, err := issuer.Revoke(append(arguments, admitted...), identity.SelectRevocationKind(*isLost, *isStolen))
		if err != nil {
			if count := len(issuer.ListUndelivered()); count > 0 {
				command.PrintErrf("The network file already has %d revocations that the gateway lacks. Any node that starts with it delivers them.\n", count)
			}
			return errors.Join(err, importErr)
		}
		if statement != nil {
			if err := issuer.SaveStatements(*statement); err != nil {
				return err
			}
		}
		for _, revocation := range revocations {
			fmt.Fprintln(command.OutOrStdout(), revocation.Position())
		}
		if slices.ContainsFunc(revocations, func(revocation identity.Member) bool { return revocation.IsPendingRevocation() }) {
			command.PrintErrln("The members' disks count as copies until they have handed their records over. If they are lost or stolen, repeat the command with --accept-loss.")
		}
		if !gateway.isSet() {
			command.PrintErrln("The revocations are only in the network file. Repeat the command with --gateway to tell the running network.")
			return nil
		}
		if importErr != nil {
			return fmt.Errorf("the revocations are in the network file, but were not delivered, because they were not checked against a current member table; repeat the command: %w", importErr)
		}
		statements, voidingErr := issuer.RevokeStolenRegistrars(revocations, time.Now())
		if voidingErr != nil { // The revocations must not wait for this.
			statements, voidingErr = nil, fmt.Errorf("the revocations are delivered, but a stolen registrar can still admit members; pass --admitted-by: %w", voidingErr)
		}
		statements = slices.DeleteFunc(statements, func(other identity.Statement) bool { return statement != nil && other.Subject == statement.Subject })
		for _, other := range statements {
			command.PrintErrf("The certificates of registrar %s that the ledger lacks are void, including those of retired members. "+
				"To revoke its other members, or to keep those of a --registrar-dir, pass --admitted-by and --except.\n", other.Subject)
		}
		if statement != nil {
			statements = append(statements, *statement)
		}
		for _, next := range statements {
			if err := gateway.publishStatement(command, next); err != nil {
				return err
			}
		}
		isTarget := map[placement.Position]bool{}
		for _, revocation := range revocations {
			isTarget[revocation.Position()] = true
		}
		revocations = append(revocations, slices.DeleteFunc(issuer.ListUndelivered(), func(earlier identity.Member) bool { return isTarget[earlier.Position()] })...)
		connection, err := gateway.newClient()
		if err == nil {
			err = connection.ApplyRevocations(command.Context(), revocations)
		}
		if err != nil {
			return fmt.Errorf("the revocations are in the network file, but were not delivered; repeat the command: %w", err)
		}
		return voidingErr
	}
	return command
}

// isSet reports whether the user named a gateway, for the commands that also work without one.
func (f *gatewayFlags) isSet() bool { return f.url != "" || os.Getenv("FENWICK_GATEWAY") != "" }

// syncMembers updates the gateway's member table, which may lack departures after a pause or a restart. It does nothing if the user named no gateway.
func (f *gatewayFlags) syncMembers(ctx context.Context) error {
	if !f.isSet() {
		return nil
	}
	connection, err := f.newClient()
	if err != nil {
		return err
	}
	defer connection.Close()
	return connection.SyncMembers(ctx)
}

// importStatements saves the gateway's statements in the network file of issuer. It does nothing if the user named no gateway.
func (f *gatewayFlags) importStatements(ctx context.Context, issuer *authority.Authority) error {
	if !f.isSet() {
		return nil
	}
	connection, err := f.newClient()
	if err != nil {
		return err
	}
	defer connection.Close()
	statements, err := connection.ListStatements(ctx)
	if err != nil {
		return err
	}
	return issuer.SaveStatements(statements...)
}

// fetchMembers returns the gateway's member table, or nil if the user named no gateway.
func (f *gatewayFlags) fetchMembers(ctx context.Context) ([]api.Member, error) {
	if !f.isSet() {
		return nil, nil
	}
	connection, err := f.newClient()
	if err != nil {
		return nil, err
	}
	defer connection.Close()
	return connection.ListMembers(ctx)
}

func (f *gatewayFlags) probeMembers(ctx context.Context, positions []placement.Position) ([]api.ProcessReport, error) {
	connection, err := f.newClient()
	if err != nil {
		return nil, err
	}
	defer connection.Close()
	return connection.ProbeMembers(ctx, positions)
}

func (f *gatewayFlags) fetchSurvey(ctx context.Context) (api.NetworkStatus, error) {
	connection, err := f.newClient()
	if err != nil {
		return api.NetworkStatus{}, err
	}
	defer connection.Close()
	return connection.GetNetworkStatus(ctx)
}

// hasSnapshot reports whether the gateway has a membership snapshot, and so may have forgotten departed members.
func (f *gatewayFlags) hasSnapshot(ctx context.Context) (bool, error) {
	connection, err := f.newClient()
	if err != nil {
		return false, err
	}
	defer connection.Close()
	statements, err := connection.ListStatements(ctx)
	return slices.ContainsFunc(statements, func(statement identity.Statement) bool { return statement.Kind == identity.KindSnapshot }), err
}

package main

import (
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/fenwick-commons/fenwick/internal/cli/authority"
	"github.com/fenwick-commons/fenwick/internal/cli/operator"
	"github.com/fenwick-commons/fenwick/internal/core/identity"
)

// openSyncedAuthority opens directory and, if the user named a gateway, adds the members and statements that it lacks.
func openSyncedAuthority(command *cobra.Command, directory string, gateway *gatewayFlags) (*authority.Authority, error) {
	issuer, err := authority.Open(directory)
	if err != nil || !gateway.isSet() {
		return issuer, err
	}
	if err := syncAuthority(command, issuer, gateway); err != nil {
		return nil, errors.Join(err, issuer.Close())
	}
	return issuer, nil
}

func syncAuthority(command *cobra.Command, issuer *authority.Authority, gateway *gatewayFlags) error {
	members, err := gateway.fetchMembers(command.Context())
	if err != nil {
		return err
	}
	if err := importMembers(command, issuer, members); err != nil {
		return err
	}
	return gateway.importStatements(command.Context(), issuer)
}

// publishStatement delivers a statement that is in the network file.
func (f *gatewayFlags) publishStatement(command *cobra.Command, statement identity.Statement) error {
	if !f.isSet() {
		command.PrintErrln("The change is only in the network file. Repeat the command with --gateway to tell the running network.")
		return nil
	}
	connection, err := f.newClient()
	if err != nil {
		return err
	}
	defer connection.Close()
	if err := connection.PublishStatements(command.Context(), []identity.Statement{statement}); err != nil {
		return fmt.Errorf("the change is in the network file, but its delivery is not confirmed; repeat the command: %w", err)
	}
	return nil
}

func newUpgradeCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "upgrade --gateway URL", Short: "Show the members' versions, and raise the network's feature level", Args: cobra.NoArgs,
		Long: "Show the members' versions, and raise the network's feature level to the highest that this binary supports.\n" +
			"The level never falls, and a node that is too old for it stops voting. The command therefore refuses\n" +
			"if over 1% of the members are too old, or if fewer than 5 in 7 report that they are ready.",
	}
	directory, gateway := addAuthorityDirectoryFlag(command, new(string)), addGatewayFlags(command)
	level := identity.MaxFeatureLevel
	command.Flags().Uint64Var((*uint64)(&level), "level", uint64(level), "the feature `level` to raise the network to")
	isDryRun := command.Flags().Bool("dry-run", false, "check the members' versions, and change no level")
	isForced := command.Flags().Bool("force", false, "raise the level whatever the members' versions; uploads and reads can then fail")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if level < identity.BaseFeatureLevel || level > identity.MaxFeatureLevel {
			return fmt.Errorf("--level is %d, and this binary supports %d to %d", level, identity.BaseFeatureLevel, identity.MaxFeatureLevel)
		}
		survey, err := gateway.fetchSurvey(command.Context())
		if err != nil {
			return err
		}
		if err := operator.WriteVersions(command.OutOrStdout(), survey); err != nil {
			return err
		}
		if level <= survey.FeatureLevel {
			_, err := fmt.Fprintf(command.OutOrStdout(), "The network already has feature level %d.\n", survey.FeatureLevel)
			return err
		}
		if err := authority.CheckUpgrade(survey, level); err != nil && !*isForced {
			return fmt.Errorf("%w; upgrade or start them and repeat the command, or pass --force", err)
		}
		if *isDryRun {
			_, err := fmt.Fprintf(command.OutOrStdout(), "Without --dry-run, this raises the feature level to %d.\n", level)
			return err
		}
		return raiseFeatureLevel(command, *directory, gateway, level)
	}
	return command
}

func raiseFeatureLevel(command *cobra.Command, directory string, gateway *gatewayFlags, level identity.FeatureLevel) error {
	if !gateway.isSet() {
		return errors.New("pass --gateway to name the network whose level to raise")
	}
	issuer, err := openSyncedAuthority(command, directory, gateway)
	if err != nil {
		return err
	}
	defer issuer.Close()
	statement, err := issuer.RaiseFeatureLevel(level)
	if err != nil {
		return err
	}
	if err := gateway.publishStatement(command, statement); err != nil {
		return err
	}
	_, err = fmt.Fprintf(command.OutOrStdout(), "Raised the feature level to %d.\n", level)
	return err
}

func newDelegateCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "delegate --role notary|registrar PUBLIC_KEY", Short: "Give a member a role, or revoke it", Args: cobra.ExactArgs(1),
		Long: "Give a member a role, and print the delegation, or revoke the role permanently.\n" +
			"A notary keeps a signed log of the network's history. A registrar admits volunteers, and so could take groups over.\n" +
			"Repeating the command renews a registrar's delegation. The certificates that it has signed outlive it.",
	}
	directory, gateway := addAuthorityDirectoryFlag(command, new(string)), addGatewayFlags(command)
	var request authority.DelegationRequest
	flags := command.Flags()
	flags.Func("role", "the `role`: notary or registrar", func(text string) error { return request.Role.UnmarshalText([]byte(text)) })
	flags.DurationVar(&request.Lifetime, "expires-in", authority.DefaultDelegationLifetime, "for how long a registrar may admit")
	flags.Uint64Var(&request.MaxAdmissionCount, "max-admissions", authority.DefaultMaxAdmissionCount, "`count` of the nodes that a registrar may admit")
	isRevocation := flags.Bool("revoke", false, "revoke the role")
	cobra.CheckErr(command.MarkFlagRequired("role"))
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if err := request.PublicKey.UnmarshalText([]byte(arguments[0])); err != nil {
			return err
		}
		if (flags.Changed("expires-in") || flags.Changed("max-admissions")) && (*isRevocation || request.Role != identity.RoleRegistrar) {
			return errors.New("--expires-in and --max-admissions apply only to a new delegation with --role registrar")
		}
		if *isRevocation && request.Role == identity.RoleRegistrar && !gateway.isSet() {
			return errors.New("--revoke with --role registrar requires --gateway: a directory from a backup may lack a voiding of the registrar's certificates, " +
				"which a later revocation would undo")
		}
		issuer, err := openSyncedAuthority(command, *directory, gateway)
		if err != nil {
			return err
		}
		defer issuer.Close()
		if *isRevocation {
			statement, err := issuer.RevokeDelegation(request.Role, request.PublicKey, time.Now())
			if err != nil {
				return err
			}
			return gateway.publishStatement(command, statement)
		}
		delegation, err := issuer.Delegate(request, time.Now())
		if err != nil {
			return err
		}
		return errors.Join(printJSON(command, delegation), gateway.publishStatement(command, delegation.ToStatement()))
	}
	return command
}

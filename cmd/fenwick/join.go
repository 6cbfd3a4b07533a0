package main

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/fenwick-commons/fenwick/internal/cli/volunteer"
	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/invitation"
	"github.com/fenwick-commons/fenwick/internal/lab/devnet"
	"github.com/fenwick-commons/fenwick/internal/server/datadir"
	"github.com/fenwick-commons/fenwick/internal/server/node"
)

func init() { commandConstructors = append(commandConstructors, newInviteCommand, newJoinCommand) }

func addExpiryFlag(command *cobra.Command, lifetime *time.Duration) {
	command.Flags().DurationVar(lifetime, "expires-in", api.DefaultInvitationLifetime, "for how long the code is valid")
}

func printInvitation(command *cobra.Command, created api.Invitation) error {
	printWarnings(command, created.Warnings)
	command.PrintErrf("Until %s, this code admits one node with \"fenwick join\":\n", created.ExpiresAt.Format(time.RFC3339))
	_, err := fmt.Fprintln(command.OutOrStdout(), created.Code)
	return err
}

func newInviteCommand() *cobra.Command {
	command := &cobra.Command{Use: "invite", Short: "Print a one-time code with which a volunteer joins, on a registrar", Args: cobra.NoArgs}
	gateway := addNodeFlags(command).useLocalDefault(command)
	var lifetime time.Duration
	addExpiryFlag(command, &lifetime)
	grant := addGrantFlags(command, &identity.Grant{UploadAllowanceBytes: identity.DefaultUploadAllowanceBytes})
	command.RunE = func(command *cobra.Command, _ []string) error {
		connection, err := gateway.newAdminClient(command.Context(), os.Getenv("FENWICK_ADMIN_TOKEN"))
		if err != nil {
			return err
		}
		created, err := connection.CreateInvitation(command.Context(), lifetime, *grant)
		if err != nil {
			return err
		}
		return printInvitation(command, created)
	}
	return command
}

func (f *devnetFlags) newInviteCommand() *cobra.Command {
	var lifetime time.Duration
	var grant identity.Grant
	command := f.newCommand("invite", "Print a one-time code for \"fenwick join\", from the registrar node-0",
		func(ctx context.Context, command *cobra.Command, cluster *devnet.Cluster, _ []string) error {
			created, err := cluster.CreateInvitation(ctx, lifetime, grant)
			if err != nil {
				return err
			}
			return printInvitation(command, created)
		})
	addExpiryFlag(command, &lifetime)
	addGrantFlags(command, &grant)
	return command
}

func newJoinCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "join CODE --data-dir DIR --capacity SIZE", Short: "Create a node, have it admitted, and print its position", Args: cobra.ExactArgs(1),
		Long: "Create a node, have the registrar that issued CODE admit it, and print its position. \"fenwick node\" then runs it.\n" +
			"After a failure or an interruption, repeat the command with the same directory.",
	}
	flags := addInitFlags(command)
	timeout := command.Flags().Duration("timeout", 30*time.Second, "for how long to try to reach the registrar")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		code, err := invitation.Parse(arguments[0])
		if err != nil {
			return err
		}
		directory, err := flags.openOrCreate(command.Flags())
		if err != nil {
			return err
		}
		defer directory.Close()
		outcome := "The node is admitted."
		if _, err = os.Stat(directory.GetPath(datadir.CertificateFile)); errors.Is(err, fs.ErrNotExist) {
			err = admitDirectory(command.Context(), directory, code, int64(flags.config.Capacity), *timeout)
		} else {
			outcome = "The node was already admitted, so this command has not used the code."
		}
		if err != nil {
			return err
		}
		credentials, err := directory.LoadCredentials("", "")
		if err != nil {
			return err
		}
		if credentials.Network.Authority != code.Authority {
			return fmt.Errorf("%s belongs to network %s, but the code is for %s", *flags.path, credentials.Network.Authority, code.Authority)
		}
		command.PrintErrf("%s Run it with: fenwick node --data-dir %q\n", outcome, *flags.path)
		_, err = fmt.Fprintln(command.OutOrStdout(), credentials.Certificate.Position)
		return err
	}
	return command
}

// admitDirectory redeems code for the durable key of directory, so a repetition gets the same certificate.
func admitDirectory(ctx context.Context, directory *datadir.Directory, code invitation.Code, capacityBytes int64, timeout time.Duration) error {
	key, err := datadir.ReadKey(directory.GetPath(datadir.KeyFile))
	if err != nil {
		return err
	}
	credentials, err := volunteer.Redeem(ctx, code, key, capacityBytes, timeout)
	if err != nil {
		return err
	}
	return directory.InstallCredentials(credentials)
}

// openOrCreate locks the data directory. If it exists, its configuration replaces f.config, and must agree with given.
func (f *initFlags) openOrCreate(given *pflag.FlagSet) (*datadir.Directory, error) {
	directory, err := datadir.Open(*f.path)
	if errors.Is(err, datadir.ErrNotInitialized) {
		if _, err := f.createDirectory(); err != nil {
			return nil, err
		}
		return datadir.Open(*f.path)
	} else if err != nil {
		return nil, err
	}
	requested, path := map[string]string{}, directory.GetPath(datadir.ConfigFile)
	given.Visit(func(flag *pflag.Flag) { requested[flag.Name] = flag.Value.String() })
	f.config, _, err = datadir.ReadConfig[node.Tuning](path) // The flags point into f.config.
	given.Visit(func(flag *pflag.Flag) {
		if err == nil && requested[flag.Name] != flag.Value.String() {
			err = fmt.Errorf("--%s is %s, but %s already has %s; change one of them", flag.Name, requested[flag.Name], path, flag.Value)
		}
	})
	if err != nil {
		return nil, errors.Join(err, directory.Close())
	}
	return directory, nil
}

package main

import (
	"bufio"
	"crypto/rand"
	"errors"
	"fmt"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/platform/secrets"
	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
	"github.com/fenwick-commons/fenwick/internal/server/datadir"
	"github.com/fenwick-commons/fenwick/internal/storage/store"
)

func init() { commandConstructors = append(commandConstructors, newInitCommand, newStoreCommand) }

// addDataDirectoryFlag adds the required flag --data-dir to command.
func addDataDirectoryFlag(command *cobra.Command) *string {
	path := command.Flags().String("data-dir", "", "the node's data `directory`")
	cobra.CheckErr(command.MarkFlagRequired("data-dir"))
	return path
}

// initFlags are the flags of the commands that create a data directory.
type initFlags struct {
	path   *string
	config datadir.Config
}

func addInitFlags(command *cobra.Command) *initFlags {
	result := &initFlags{path: addDataDirectoryFlag(command), config: datadir.NewConfig()}
	config := &result.config
	flags := command.Flags()
	flags.Var(&config.Capacity, "capacity", "limit on the directory's size, such as 2TB or \"2 TiB\"")
	flags.Var(&config.Peers.UploadLimit, "upload-limit", "limit on the bytes per second sent to other nodes; 0 is unlimited")
	flags.StringSliceVar(&config.Peers.Listen, "listen", config.Peers.Listen, "multiaddresses on which to accept other nodes")
	flags.StringSliceVar(&config.Peers.Advertise, "advertise", nil, "multiaddresses that other nodes dial (default: detected)")
	flags.StringSliceVar(&config.Peers.Bootstrap, "bootstrap", nil, "members to contact besides the founders, as ADDRESS/p2p/PEER_ID")
	flags.BoolVar(&config.Peers.NATTraversal, "nat-traversal", config.Peers.NATTraversal, "use port mapping, relays and hole punching")
	flags.StringVar(&config.Gateway.Listen, "gateway-listen", config.Gateway.Listen, "host and port of the HTTP gateway; off loopback, a token is generated")
	cobra.CheckErr(command.MarkFlagRequired("capacity"))
	return result
}

// createDirectory returns the new node's public key.
func (f *initFlags) createDirectory() (identity.PublicKey, error) {
	if !datadir.IsLoopback(f.config.Gateway.Listen) {
		f.config.Gateway.Token = secrets.TokenPrefix + rand.Text()
	}
	if err := datadir.CheckFilesystem(*f.path); err != nil {
		return identity.PublicKey{}, err
	}
	key := identity.GenerateKey()
	return key.Public(), datadir.Create(*f.path, key, f.config, "")
}

func newInitCommand() *cobra.Command {
	command := &cobra.Command{Use: "init --data-dir DIR --capacity SIZE", Short: "Create a node's key and configuration, and print its public key", Args: cobra.NoArgs}
	flags := addInitFlags(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		publicKey, err := flags.createDirectory()
		if err != nil {
			return err
		}
		command.PrintErrf("Wrote %s. Send this public key to the network's authority:\n", filepath.Join(*flags.path, datadir.ConfigFile))
		_, err = fmt.Fprintln(command.OutOrStdout(), publicKey)
		return err
	}
	return command
}

func newStoreCommand() *cobra.Command {
	command := &cobra.Command{Use: "list --data-dir DIR", Short: "Print the key of each intact record of a stopped node", Args: cobra.NoArgs}
	path := addDataDirectoryFlag(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		directory, err := datadir.Open(*path)
		if err != nil {
			return err
		}
		defer directory.Close()
		filesystem, err := vfs.NewReadOnlyOS(*path)
		if err != nil {
			return err
		}
		output := bufio.NewWriter(command.OutOrStdout())
		err = store.ListIntactKeys(filesystem, func(key record.Key) error {
			_, err := fmt.Fprintln(output, key)
			return errors.Join(err, command.Context().Err())
		})
		return errors.Join(err, output.Flush())
	}
	group := newGroupCommand("store", "Inspect a node's records on disk")
	group.AddCommand(command)
	return group
}

package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"strings"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/fenwick-commons/fenwick/client"
	"github.com/fenwick-commons/fenwick/internal/cli/archive"
	"github.com/fenwick-commons/fenwick/internal/cli/operator"
	"github.com/fenwick-commons/fenwick/internal/server/datadir"
)

// gatewayFlags are the flags of every command that calls a gateway.
type gatewayFlags struct {
	url, token string
	retryCount int
	// waitsForOutages lets the calls about records go on after retryCount, as retryOptions configure.
	waitsForOutages bool
	retryOptions    []client.Option
	// dataDirectory, unless empty, selects the gateway of the node in it. defaultURL applies if nothing selects one.
	dataDirectory, defaultURL string
}

// addGatewayFlags adds --gateway, --token and --retries to command.
func addGatewayFlags(command *cobra.Command) *gatewayFlags {
	flags := &gatewayFlags{}
	command.Flags().StringVar(&flags.url, "gateway", "", "`URL` of a node's gateway (default $FENWICK_GATEWAY)")
	command.Flags().StringVar(&flags.token, "token", "", "the gateway's token (default $FENWICK_TOKEN, or else that of your node on this machine)")
	command.Flags().IntVar(&flags.retryCount, "retries", 5, "retries of a request after a temporary failure")
	return flags
}

// addNodeFlags is addGatewayFlags for a command about the user's own node. It also adds --data-dir.
func addNodeFlags(command *cobra.Command) *gatewayFlags {
	flags := addGatewayFlags(command)
	command.Flags().StringVar(&flags.dataDirectory, "data-dir", "", "use the gateway of the node in this `directory`")
	command.MarkFlagsMutuallyExclusive("gateway", "data-dir")
	return flags
}

// useLocalDefault makes the default address of a node's gateway the default of command.
func (f *gatewayFlags) useLocalDefault(command *cobra.Command) *gatewayFlags {
	f.defaultURL = "http://" + datadir.NewConfig().Gateway.Listen
	command.Flags().Lookup("gateway").Usage = "`URL` of a node's gateway (default $FENWICK_GATEWAY, or else " + f.defaultURL + ")"
	return f
}

func (f *gatewayFlags) newClient() (*client.Client, error) {
	url := cmp.Or(f.url, os.Getenv("FENWICK_GATEWAY"), f.defaultURL)
	if f.dataDirectory != "" {
		configured, err := operator.ReadGatewayURL(f.dataDirectory)
		if err != nil {
			return nil, err
		}
		url = configured.String()
	}
	if url == "" {
		return nil, errors.New("no gateway given: pass --gateway URL or set FENWICK_GATEWAY")
	}
	authorization := operator.WithLocalToken(url, f.dataDirectory)
	if token := strings.TrimSpace(cmp.Or(f.token, os.Getenv("FENWICK_TOKEN"))); token != "" {
		authorization = client.WithToken(token)
	}
	return client.New(url, append(f.listRetryOptions(), authorization, client.WithMaxConnections(archive.GetMaxConnectionCount()))...)
}

// listRetryOptions lets a refused request wait for as long as the command's others succeed, which ends with the command's work.
func (f *gatewayFlags) listRetryOptions() []client.Option {
	options := []client.Option{client.WithRetries(f.retryCount), client.WithBackpressureTimeout(math.MaxInt64)}
	if !f.waitsForOutages {
		return append(options, client.WithRetryTimeout(0))
	}
	return append(options, f.retryOptions...)
}

// newNodeClient is newClient, and checks that the gateway which --data-dir selects is that node's.
func (f *gatewayFlags) newNodeClient(ctx context.Context) (*client.Client, error) {
	connection, err := f.newClient()
	if err == nil && f.dataDirectory != "" {
		err = explainRefusal(connection, operator.CheckGatewayOwner(ctx, connection, f.dataDirectory))
	}
	return connection, err
}

// explainRefusal returns err, or advice if nothing listens at the address of connection.
func explainRefusal(connection *client.Client, err error) error {
	if errors.Is(err, syscall.ECONNREFUSED) {
		return fmt.Errorf("no node is running at %s; start it, or select another with --gateway or --data-dir: %w", connection.URL(), syscall.ECONNREFUSED)
	}
	return err
}

// newAdminClient returns a client with adminToken or, if that is empty, with the token in the node's data directory.
func (f *gatewayFlags) newAdminClient(ctx context.Context, adminToken string) (*client.Client, error) {
	f.token = adminToken
	connection, err := f.newNodeClient(ctx)
	if err != nil || adminToken != "" {
		return connection, err
	}
	if f.dataDirectory == "" {
		f.dataDirectory, err = operator.FindDataDirectory(ctx, connection)
	}
	if err == nil {
		connection, err = operator.NewAdminClient(f.dataDirectory, client.WithRetries(f.retryCount))
	}
	if err != nil {
		return nil, fmt.Errorf("find the node's administration token: %w; run this on the node's machine as its user, or set FENWICK_ADMIN_TOKEN to the content of its %s", err, datadir.AdminTokenFile)
	}
	return connection, nil
}

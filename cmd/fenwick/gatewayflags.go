package main

import (
	"cmp"
	"errors"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"github.com/fenwick-commons/fenwick/client"
)

// gatewayFlags are the flags of every command that calls a gateway.
type gatewayFlags struct {
	url, token string
	retryCount int
}

// addGatewayFlags adds --gateway, --token and --retries to command.
func addGatewayFlags(command *cobra.Command) *gatewayFlags {
	flags := &gatewayFlags{}
	command.Flags().StringVar(&flags.url, "gateway", "", "`URL` of a node's gateway (default $FENWICK_GATEWAY)")
	command.Flags().StringVar(&flags.token, "token", "", "the gateway's token, if it has one (default $FENWICK_TOKEN)")
	command.Flags().IntVar(&flags.retryCount, "retries", 5, "retries of a request after a temporary failure")
	return flags
}

func (f *gatewayFlags) newClient() (*client.Client, error) {
	url := cmp.Or(f.url, os.Getenv("FENWICK_GATEWAY"))
	if url == "" {
		return nil, errors.New("no gateway given: pass --gateway URL or set FENWICK_GATEWAY")
	}
	token := strings.TrimSpace(cmp.Or(f.token, os.Getenv("FENWICK_TOKEN")))
	return client.New(url, client.WithToken(token), client.WithRetries(f.retryCount))
}

package operator

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"path/filepath"

	"github.com/fenwick-commons/fenwick/client"
	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/platform/textfile"
	"github.com/fenwick-commons/fenwick/internal/server/datadir"
	"github.com/fenwick-commons/fenwick/internal/server/node"
)

// ReadGatewayURL returns the URL at which this machine reaches the gateway of the node in dataDirectory.
func ReadGatewayURL(dataDirectory string) (*url.URL, error) {
	config, _, err := datadir.ReadConfig[node.Tuning](filepath.Join(dataDirectory, datadir.ConfigFile))
	if err != nil {
		return nil, err
	}
	host, port, _ := net.SplitHostPort(config.Gateway.Listen)
	if host == "" || net.ParseIP(host).IsUnspecified() {
		host = "127.0.0.1"
	}
	return &url.URL{Scheme: "http", Host: net.JoinHostPort(host, port)}, nil
}

// CheckGatewayOwner returns an error unless gateway is that of the node in dataDirectory. Another node may have taken its port.
func CheckGatewayOwner(ctx context.Context, gateway statusSource, dataDirectory string) error {
	status, err := gateway.GetStatus(ctx)
	if err != nil {
		return err
	}
	var admission identity.Admission
	if err := textfile.ReadJSON(filepath.Join(dataDirectory, datadir.CertificateFile), &admission); err != nil {
		return err
	}
	if status.Position != admission.Position {
		return fmt.Errorf("the node in %s is not running: the address of its gateway belongs to another node, at position %s", dataDirectory, status.Position)
	}
	return nil
}

// NewAdminClient returns a client of the node in dataDirectory, with its administration token.
// The token goes only to the address in that node's own configuration, and only if the listener there proves that it has it.
func NewAdminClient(dataDirectory string, options ...client.Option) (*client.Client, error) {
	gatewayURL, err := ReadGatewayURL(dataDirectory)
	if err != nil {
		return nil, err
	}
	token, err := datadir.ReadAdminToken(dataDirectory)
	if err != nil {
		return nil, err
	}
	addToken := client.WithTransportWrapper(func(base *http.Transport) http.RoundTripper { return newTokenTransport(base, token) })
	return client.New(gatewayURL.String(), append(options, addToken)...)
}

// FindDataDirectory returns the data directory on this machine of the node behind gateway.
func FindDataDirectory(ctx context.Context, gateway *client.Client) (string, error) {
	requested, err := url.Parse(gateway.URL())
	if err != nil || requested.Scheme != "http" || !datadir.IsLoopback(requested.Host) {
		return "", errors.New("the gateway's URL is not a loopback address with a port")
	}
	path, err := gateway.GetDataDirectory(ctx)
	if err != nil {
		return "", err
	}
	// Behind a tunnel, the path is one of another machine, and may belong to another node here.
	configured, err := ReadGatewayURL(path)
	if err == nil && configured.Port() != requested.Port() {
		err = fmt.Errorf("the gateway of %q listens on port %s, not %s", path, configured.Port(), requested.Port())
	}
	return path, err
}

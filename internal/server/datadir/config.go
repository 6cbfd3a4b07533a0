package datadir

import (
	"bytes"
	_ "embed"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"slices"
	"strings"
	"text/template"

	"github.com/pelletier/go-toml/v2"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/platform/textfile"
)

// MinCapacity is the smallest capacity that a configuration may set.
const MinCapacity Size = 1 << 20

const maxRetentionDays = 36_500

// Config is the content of the configuration file, except the [tuning] table.
type Config struct {
	Capacity Size          `toml:"capacity"`
	LogLevel slog.Level    `toml:"log_level"`
	Peers    PeersConfig   `toml:"peers"`
	Gateway  GatewayConfig `toml:"gateway"`
	Debug    DebugConfig   `toml:"debug"`
	// PruneLogRetentionDays is zero for the default.
	PruneLogRetentionDays int `toml:"prune_log_retention_days"`
}

// PeersConfig is the [peers] table. config.toml.tmpl describes the keys of every table.
type PeersConfig struct {
	Listen         []string `toml:"listen"`
	Advertise      []string `toml:"advertise"`
	Bootstrap      []string `toml:"bootstrap"`
	NATTraversal   bool     `toml:"nat_traversal"`
	UploadLimit    Size     `toml:"upload_limit"`
	MaxConnections int      `toml:"max_connections"`
}

// minUploadLimit is the least rate that carries heartbeats and gossip.
const minUploadLimit Size = 16_000

// GatewayConfig is the [gateway] table.
type GatewayConfig struct {
	Listen string `toml:"listen"`
	Token  string `toml:"token"`
	// TrustLocalUsers lets every user's loopback clients write while there is no token. It is off because anyone could then
	// write through a proxy or tunnel. Set it only on a machine that has none, as devnet does. See journal/bugs/k76-proxy-without-token.md.
	TrustLocalUsers bool `toml:"trust_local_users"`
	// Denylist and AccessLog are paths, which may be relative to the data directory.
	Denylist  string `toml:"denylist"`
	AccessLog string `toml:"access_log"`
}

// DebugConfig is the [debug] table.
type DebugConfig struct {
	// PprofListen gives access to CPU and heap profiles. It is off because profiles expose the process's internals
	// without authentication. Set it while investigating CPU or memory use. See journal/decisions/daemon-memory.md.
	PprofListen string `toml:"pprof_listen"`
	// PartitionFile lets a test cut links between nodes. It is off because it only does harm in production,
	// and only devnet sets it. See journal/decisions/devnet.md.
	PartitionFile string `toml:"partition_file"`
	// AllowCachedProofs lets a node give proofs on a filesystem whose reads may come from a cache. It is off because other nodes
	// could then delete the last copies of a record. Only devnet sets it. See journal/bugs/k80-filesystem-capabilities.md.
	AllowCachedProofs bool `toml:"allow_cached_proofs"`
}

// NewConfig returns the default configuration. Capacity has no default.
func NewConfig() Config {
	return Config{
		Peers:   PeersConfig{Listen: []string{"/ip4/0.0.0.0/tcp/7420"}, NATTraversal: true},
		Gateway: GatewayConfig{Listen: "127.0.0.1:7480"},
	}
}

// Validate returns an error that names the first key with an unusable value.
func (c Config) Validate() error {
	switch {
	case c.Capacity < MinCapacity:
		return fmt.Errorf("capacity is %v, expected at least %v", c.Capacity, MinCapacity)
	case c.PruneLogRetentionDays < 0 || c.PruneLogRetentionDays > maxRetentionDays:
		return fmt.Errorf("prune_log_retention_days is %d, expected 1 to %d, or 0 for the default", c.PruneLogRetentionDays, maxRetentionDays)
	case len(c.Peers.Listen) == 0:
		return errors.New("peers.listen is empty, expected at least one multiaddress")
	case len(c.Peers.Advertise) > identity.MaxAddressCount || slices.ContainsFunc(c.Peers.Advertise, func(address string) bool { return len(address) > identity.MaxAddressLength }):
		return fmt.Errorf("peers.advertise exceeds the limit of %d addresses of %d bytes each", identity.MaxAddressCount, identity.MaxAddressLength)
	case c.Peers.UploadLimit < 0 || c.Peers.MaxConnections < 0:
		return fmt.Errorf("peers.upload_limit is %d and peers.max_connections is %d, expected no negative value", c.Peers.UploadLimit, c.Peers.MaxConnections)
	case c.Peers.UploadLimit > 0 && c.Peers.UploadLimit < minUploadLimit:
		return fmt.Errorf("peers.upload_limit is %s per second, expected 0 for no limit or at least %s", c.Peers.UploadLimit, minUploadLimit)
	}
	if err := errors.Join(validateEach("peers.listen", c.Peers.Listen, checkListenAddress), ValidateAddresses("peers.advertise", c.Peers.Advertise)); err != nil {
		return err
	}
	if _, _, err := net.SplitHostPort(c.Gateway.Listen); err != nil {
		return fmt.Errorf("gateway.listen: %w", err)
	}
	switch {
	case c.Gateway.Token == "" && !IsLoopback(c.Gateway.Listen):
		return fmt.Errorf("gateway.listen %q is not a loopback address, so gateway.token must be set", c.Gateway.Listen)
	case c.Debug.PprofListen != "" && !IsLoopback(c.Debug.PprofListen):
		return fmt.Errorf("debug.pprof_listen is %q, expected a loopback host and a port", c.Debug.PprofListen)
	}
	return nil
}

// IsLoopback reports whether hostPort is a loopback host with a port.
func IsLoopback(hostPort string) bool {
	host, _, _ := net.SplitHostPort(hostPort)
	address, err := netip.ParseAddr(host)
	return host == "localhost" || err == nil && address.IsLoopback()
}

//go:embed config.toml.tmpl
var configTemplate string

// Format returns the commented configuration file. tuning is the TOML text that follows the [tuning] header.
func (c Config) Format(tuning string) ([]byte, error) {
	if err := c.Validate(); err != nil {
		return nil, err
	}
	// encoding/json's strings and arrays of strings are also valid TOML.
	encode := func(value any) (string, error) {
		text, err := json.Marshal(value)
		return string(text), err
	}
	parsed := template.Must(template.New(ConfigFile).Funcs(template.FuncMap{
		"quote": encode,
		"list":  func(values []string) (string, error) { return encode(append([]string{}, values...)) },
	}).Parse(configTemplate))
	var content bytes.Buffer
	err := parsed.Execute(&content, struct {
		Config
		LogLevel, Tuning string
	}{c, strings.ToLower(c.LogLevel.String()), tuning})
	return content.Bytes(), err
}

// ReadConfig reads and validates the configuration file at path, and decodes its [tuning] table into a Tuning.
func ReadConfig[Tuning any](path string) (Config, Tuning, error) {
	document := struct {
		Config
		Tuning Tuning `toml:"tuning"`
	}{Config: NewConfig()}
	content, err := textfile.Read(path)
	if err != nil {
		return document.Config, document.Tuning, err
	}
	if err = toml.NewDecoder(bytes.NewReader(content)).DisallowUnknownFields().Decode(&document); err == nil {
		err = document.Validate()
	}
	if err != nil {
		err = fmt.Errorf("%s: %w", path, locateError(err))
	}
	return document.Config, document.Tuning, err
}

// locateError adds the key and line number to an error of the TOML decoder.
func locateError(err error) error {
	if strictError, ok := errors.AsType[*toml.StrictMissingError](err); ok {
		var descriptions []string
		for _, keyError := range strictError.Errors {
			line, _ := keyError.Position()
			descriptions = append(descriptions, fmt.Sprintf("line %d: unknown key %q", line, strings.Join(keyError.Key(), ".")))
		}
		return errors.New(strings.Join(descriptions, "; "))
	}
	if decodeError, ok := errors.AsType[*toml.DecodeError](err); ok {
		line, _ := decodeError.Position()
		return fmt.Errorf("line %d: %w", line, err)
	}
	return err
}

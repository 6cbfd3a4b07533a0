package identity

import (
	"encoding/json"
	"fmt"
	"time"
)

// NetworkFormatVersion is the version of the network file that this build reads and writes.
const NetworkFormatVersion = 1

// Duration is a time.Duration whose text form is that of time.ParseDuration.
type Duration time.Duration

// MarshalText implements encoding.TextMarshaler.
func (d Duration) MarshalText() ([]byte, error) { return []byte(time.Duration(d).String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (d *Duration) UnmarshalText(text []byte) error {
	parsed, err := time.ParseDuration(string(text))
	*d = Duration(parsed)
	return err
}

// Network is the content of the network file, which every node and auditor trusts.
type Network struct {
	Version   int       `json:"version"`
	Authority PublicKey `json:"authority"`
	// Hour scales every policy timer. It is one hour outside tests.
	Hour        Duration `json:"hour"`
	Founders    []Member `json:"founders"`
	Revocations []Member `json:"revocations,omitempty"`
}

// ParseNetwork parses and validates a network file.
func ParseNetwork(content []byte) (*Network, error) {
	var network Network
	if err := json.Unmarshal(content, &network); err != nil {
		return nil, fmt.Errorf("parse network file: %w", err)
	}
	switch {
	case network.Version != NetworkFormatVersion:
		return nil, fmt.Errorf("network file has format version %d, this build supports %d", network.Version, NetworkFormatVersion)
	case network.Authority == PublicKey{}:
		return nil, fmt.Errorf("network file has no %q field", "authority")
	case time.Duration(network.Hour) < time.Second:
		return nil, fmt.Errorf("network file has hour %v, expected at least 1s", time.Duration(network.Hour))
	}
	return &network, nil
}

// Scale converts a policy duration to this network's time scale.
func (n *Network) Scale(duration time.Duration) time.Duration {
	return time.Duration(float64(duration) * float64(n.Hour) / float64(time.Hour))
}

// DepartureTimeout is the silence after which a member's panel evicts it.
func (n *Network) DepartureTimeout() time.Duration {
	return max(n.Scale(10*time.Minute), 4*time.Second)
}

// LeaseDuration is how long a member may vote after it sent the heartbeats that renewed its lease.
func (n *Network) LeaseDuration() time.Duration { return n.DepartureTimeout() / 2 }

// ProofLifetime is the longest time from a challenge to the deletion that relies on it.
func (n *Network) ProofLifetime() time.Duration { return max(n.Scale(time.Minute), 2*time.Second) }

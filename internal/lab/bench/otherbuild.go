package bench

import (
	"context"
	"fmt"
	"os/exec"
	"strings"

	"github.com/fenwick-commons/fenwick/internal/lab/devnet"
)

// localDevnet is a devnet on loopback.
type localDevnet interface {
	processControl
	Down() error
}

// startDevnet is devnet.Up, in the formats of options.Binary.
func (s *session) startDevnet(ctx context.Context, options devnet.Options) (localDevnet, error) {
	if !s.options.IsOtherBuild {
		return devnet.Up(ctx, options)
	}
	// Its own --timeout ends the command, because a killed one would leave its nodes running.
	arguments := []string{
		"devnet", "up", "--dir", options.Directory, "--binary", options.Binary, "--timeout", s.options.Timeout.String(),
		"--nodes", fmt.Sprint(options.NodeCount), "--capacity", fmt.Sprint(options.CapacityBytes, "B"), "--tuning", options.Tuning,
	}
	appendFlag := func(isSet bool, name, value string) { // A release lacks the flags that are newer.
		if isSet {
			arguments = append(arguments, name, value)
		}
	}
	appendFlag(options.Hour != 0, "--hour", options.Hour.String())
	appendFlag(options.RingCount != 0, "--rings", fmt.Sprint(options.RingCount))
	appendFlag(options.RepairDelayBytes != 0, "--repair-delay-bytes", fmt.Sprint(options.RepairDelayBytes, "B"))
	appendFlag(options.MaxConnections != 0, "--max-connections", fmt.Sprint(options.MaxConnections))
	if output, err := exec.Command(options.Binary, arguments...).CombinedOutput(); err != nil {
		return nil, fmt.Errorf("%s devnet up: %w: %s", options.Binary, err, output)
	}
	created, err := devnet.Open(options.Directory)
	return otherBuildDevnet{created, options.Binary, options.Directory}, err
}

// otherBuildDevnet admits nodes through the build that runs them, which may reject this build's certificates.
type otherBuildDevnet struct {
	*devnet.Cluster
	binary, directory string
}

// Add uses only options.Positions. The other build chooses the prefixes, for which its command has no flag.
func (d otherBuildDevnet) Add(ctx context.Context, options devnet.AddOptions) ([]devnet.Node, error) {
	arguments := []string{"devnet", "add", "--dir", d.directory}
	for _, position := range options.Positions {
		arguments = append(arguments, "--position", position.String())
	}
	var diagnostics strings.Builder
	command := exec.CommandContext(ctx, d.binary, arguments...)
	command.Stderr = &diagnostics
	names, err := command.Output()
	if err != nil {
		return nil, fmt.Errorf("%s devnet add: %w: %s", d.binary, err, &diagnostics)
	}
	return d.FindNodes(strings.Fields(string(names))...)
}

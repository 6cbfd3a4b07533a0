package checker

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"os/exec"
	"path/filepath"
	"strings"
	"time"
)

const commandTimeout = 5 * time.Minute

// runCommand returns the standard output of a program. Its error holds the end of the standard error.
func runCommand(ctx context.Context, program string, arguments ...string) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, commandTimeout)
	defer cancel()
	var stderr bytes.Buffer
	command := exec.CommandContext(ctx, program, arguments...)
	command.Stderr = &stderr
	output, err := command.Output()
	if err != nil {
		message := bytes.TrimSpace(stderr.Bytes())
		err = fmt.Errorf("%s %s: %w: %s", filepath.Base(program), strings.Join(arguments, " "), err, message[max(0, len(message)-1500):])
	}
	return output, err
}

// BuildProduct builds the fenwick command of the enclosing Go module into directory, and returns the binary's path.
func BuildProduct(ctx context.Context, directory string) (string, error) {
	binary := filepath.Join(directory, "fenwick")
	_, err := runCommand(ctx, "go", "build", "-o", binary, "github.com/fenwick-commons/fenwick/cmd/fenwick")
	return binary, err
}

// process is one row of `fenwick devnet status --json`.
type process struct {
	Name          string
	PID           int
	Position      Hash
	PublicKey     Hash    `json:"public_key"`
	RingPositions []*Hash `json:"ring_positions"`
	Gateway       string
	DataDirectory string `json:"data_dir"`
	State         string `json:"process"`
}

func (p process) getGateway() gateway {
	return gateway{position: p.Position, url: strings.TrimSuffix(p.Gateway, "/")}
}

// describeNode returns the history's entry for p. joinedAt is zero for a founder.
func (p process) describeNode(joinedAt time.Time) *Node {
	return &Node{Position: p.Position, RingPositions: p.RingPositions, Name: p.Name, JoinedAt: joinedAt}
}

// getFirstRingPosition returns the position on ring 0, or else the node's identity.
func (p process) getFirstRingPosition() Hash {
	if len(p.RingPositions) > 0 && p.RingPositions[0] != nil {
		return *p.RingPositions[0]
	}
	return p.Position
}

func buildLayout(processes []process) layout {
	nodes := make([]Node, len(processes))
	for index, node := range processes {
		nodes[index] = *node.describeNode(time.Time{})
	}
	return newLayout(nodes)
}

// devnet drives a local cluster through the fenwick command.
type devnet struct{ binary, directory string }

func (d devnet) runSubcommand(ctx context.Context, subcommand string, arguments ...string) ([]byte, error) {
	return runCommand(ctx, d.binary, append([]string{"devnet", subcommand, "--dir", d.directory}, arguments...)...)
}

// applyToNodes runs a subcommand that takes node names.
func (d devnet) applyToNodes(ctx context.Context, subcommand string, nodes []process, flags ...string) error {
	for _, node := range nodes {
		flags = append(flags, node.Name)
	}
	_, err := d.runSubcommand(ctx, subcommand, flags...)
	return err
}

func (d devnet) listProcesses(ctx context.Context) ([]process, error) {
	var status struct{ Nodes []process }
	output, err := d.runSubcommand(ctx, "status", "--json")
	if err == nil {
		err = json.Unmarshal(output, &status)
	}
	return status.Nodes, err
}

func (d devnet) listStoredKeys(ctx context.Context, node process) ([]Hash, error) {
	output, err := runCommand(ctx, d.binary, "store", "list", "--data-dir", node.DataDirectory)
	if err != nil {
		return nil, err
	}
	return parseKeyList(output)
}

func listPositions(nodes []process) []Hash {
	positions := make([]Hash, len(nodes))
	for index, node := range nodes {
		positions[index] = node.Position
	}
	return positions
}

func listProcessNames(nodes []process) []string {
	names := make([]string, len(nodes))
	for index, node := range nodes {
		names[index] = node.Name
	}
	return names
}

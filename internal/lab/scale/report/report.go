// Package report merges the results of all machines of a large run into tables of where the time goes, and judges whether it is valid.
package report

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/lab/devnet"
	"github.com/fenwick-commons/fenwick/internal/lab/scale/results"
)

// ErrVoid is the error of a report with violations.
var ErrVoid = errors.New("the run is void")

// maxPrintedViolationCount keeps a collapse on hundreds of machines readable.
const maxPrintedViolationCount = 30

// Limits describe one machine, and the bound of the reads. A zero rate is unknown.
type Limits struct {
	DiskBytesPerSecond, DiskOperationsPerSecond, LinkBytesPerSecond float64
	MaxReadLatency                                                  time.Duration
}

// Network is what the report needs to know of the devnet.
type Network struct {
	Roster devnet.Roster
	// Nodes has every node, by its index.
	Nodes []devnet.Node
}

// ReadNetwork reads any copy of a devnet's directory.
func ReadNetwork(directory string) (network Network, err error) {
	cluster, err := devnet.Open(directory)
	if err != nil {
		return network, err
	}
	if network.Roster, _, err = cluster.GetRoster(); err == nil {
		network.Nodes, err = cluster.ListAllNodes()
	}
	return network, err
}

// reporter accumulates the Markdown text and the violations.
type reporter struct {
	Network
	limits     Limits
	text       strings.Builder
	violations []string
	// ring has all of Nodes. It is nil until a failed read needs it.
	ring        *placement.Ring
	nodeIndexes map[placement.Position]int
}

// Write writes the report of files to output. It returns ErrVoid if that has violations.
func Write(output io.Writer, network Network, files []*results.File, limits Limits) error {
	r, id := &reporter{Network: network, limits: limits}, results.ComputeNetworkID(network.Nodes[0].Token)
	own := slices.DeleteFunc(slices.Clone(files), func(file *results.File) bool {
		return file.Network != id || !slices.Contains(network.Roster.Hosts, file.Host)
	})
	if len(own) == 0 {
		return fmt.Errorf("none of the %d result files is of this devnet", len(files))
	}
	slices.SortFunc(own, func(a, b *results.File) int { return a.CreatedAt.Compare(b.CreatedAt) })
	r.printLine("# %d founders on %d machines, with an hour of %v", r.Roster.FounderCount, len(r.Roster.Hosts), r.Roster.Hour)
	if len(own) < len(files) {
		r.printLine("\n%d files of other devnets are left out.", len(files)-len(own))
	}
	filesByStart := map[int64][]*results.File{}
	for _, file := range own {
		if file.Command == results.CommandStart || file.Command == results.CommandRun {
			filesByStart[file.Plan.StartAt] = append(filesByStart[file.Plan.StartAt], file)
		}
	}
	for _, startAt := range slices.Sorted(maps.Keys(filesByStart)) {
		r.reportRun(mergeRun(filesByStart[startAt]))
	}
	r.reportChecks(own)
	r.printLine("\n## Verdict\n")
	for _, violation := range r.violations[:min(len(r.violations), maxPrintedViolationCount)] {
		r.printLine("- %s", strings.ReplaceAll(violation, "\n", "; "))
	}
	if len(r.violations) == 0 {
		_, err := io.WriteString(output, r.text.String()+"valid\n")
		return err
	}
	r.printLine("\nvoid: %d violations", len(r.violations))
	_, err := io.WriteString(output, r.text.String())
	return errors.Join(err, fmt.Errorf("%w: %s", ErrVoid, r.violations[0]))
}

func (r *reporter) printLine(format string, arguments ...any) {
	fmt.Fprintf(&r.text, format+"\n", arguments...)
}

func (r *reporter) addViolation(format string, arguments ...any) {
	r.violations = append(r.violations, fmt.Sprintf(format, arguments...))
}

func (r *reporter) printHeader(titles ...string) {
	r.printLine("\n| %s |\n|%s", strings.Join(titles, " | "), strings.Repeat(" --- |", len(titles)))
}

func (r *reporter) printRow(cells ...string) { r.printLine("| %s |", strings.Join(cells, " | ")) }

// formatNumbers joins values with semicolons. Each has at least two significant digits, down to a hundredth.
func formatNumbers(values ...float64) string {
	parts := make([]string, len(values))
	for index, value := range values {
		switch {
		case math.IsNaN(value):
			parts[index] = "-"
		case math.IsInf(value, 0):
			parts[index] = "inf"
		case value == math.Trunc(value) || value >= 10:
			parts[index] = fmt.Sprintf("%.0f", value)
		case value >= 1:
			parts[index] = fmt.Sprintf("%.1f", value)
		default:
			parts[index] = fmt.Sprintf("%.2f", value)
		}
	}
	return strings.Join(parts, "; ")
}

// describeHosts names the first few of hosts.
func describeHosts(hosts []string) string {
	return fmt.Sprintf("%d hosts, such as %s", len(hosts), strings.Join(hosts[:min(len(hosts), 3)], ", "))
}

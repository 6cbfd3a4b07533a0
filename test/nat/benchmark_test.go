//go:build linux

package nat

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"
)

// startMesh starts nodeCount fully connected nodes with GOMAXPROCS=2, unless that variable is set.
func startMesh(t *topology, nodeCount int, natTraversal bool) (nodes []*process) {
	t.Setenv("GOMAXPROCS", cmp.Or(os.Getenv("GOMAXPROCS"), "2"))
	for index := 1; index <= nodeCount; index++ {
		nodes = append(nodes, t.startNode(t.addPublicHost(index), nodeConfig{Index: index, NATTraversal: natTraversal}))
		for target := 1; target < index; target++ {
			nodes[index-1].expectSuccess(buildEcho(target, 4096))
		}
	}
	return nodes
}

// BenchmarkMesh reports the total throughput and the CPU time per call of 12 processes that call each other.
func BenchmarkMesh(b *testing.B) {
	nodes := startMesh(newTopology(b), 12, false)
	for _, load := range []command{{Size: 4 << 10, Count: 1}, {Size: 4 << 10, Count: 16}, {Size: 4 << 10, Count: 128}, {Size: 1 << 20, Count: 4}} {
		b.Run(fmt.Sprintf("%dKiB/%d-callers-per-node", load.Size>>10, load.Count), func(b *testing.B) {
			load.Operation = operationLoad
			startNanos := sumProcessFields(b, nodes, "task/*/schedstat", "")
			for _, node := range nodes {
				node.sendCommand(load)
			}
			var latencies []time.Duration
			for _, node := range nodes {
				outcome := node.readResult()
				if outcome.Error != "" {
					b.Fatal(outcome.Error)
				}
				latencies = append(latencies, outcome.Latencies...)
			}
			slices.Sort(latencies)
			b.ReportMetric((sumProcessFields(b, nodes, "task/*/schedstat", "")-startNanos)/1e3/float64(len(latencies)), "cpu-µs/call")
			b.ReportMetric(float64(len(latencies))/loadTime.Seconds(), "calls/s")
			b.ReportMetric(float64(latencies[len(latencies)/2].Microseconds()), "p50-µs")
			b.ReportMetric(float64(latencies[len(latencies)*99/100].Microseconds()), "p99-µs")
		})
	}
}

// BenchmarkIdleNode reports the private memory and the CPU time of a process with 45 idle connections.
func BenchmarkIdleNode(b *testing.B) {
	const nodeCount, idleTime = 46, 30 * time.Second
	for _, natTraversal := range []bool{false, true} {
		b.Run(fmt.Sprintf("NATTraversal=%t", natTraversal), func(b *testing.B) {
			nodes := startMesh(newTopology(b), nodeCount, natTraversal)
			time.Sleep(idleTime)
			startNanos := sumProcessFields(b, nodes, "task/*/schedstat", "")
			time.Sleep(idleTime)
			b.ReportMetric((sumProcessFields(b, nodes, "task/*/schedstat", "")-startNanos)/float64(idleTime)/nodeCount*100, "%core")
			b.ReportMetric(sumProcessFields(b, nodes, "smaps_rollup", "Private_Dirty:")/1024/nodeCount, "MiB")
		})
	}
}

// sumProcessFields adds up the first number after label in the files of each process that match pattern.
func sumProcessFields(b *testing.B, nodes []*process, pattern, label string) (sum float64) {
	for _, node := range nodes {
		paths, _ := filepath.Glob(fmt.Sprintf("/proc/%d/%s", node.Process.Pid, pattern))
		for _, path := range paths {
			content, _ := os.ReadFile(path)
			_, text, _ := strings.Cut(string(content), label)
			var value float64
			if _, err := fmt.Sscan(text, &value); err != nil {
				b.Fatalf("read %q from %s: %v", label, path, err)
			}
			sum += value
		}
	}
	return sum
}

package devnet

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/server/datadir"
)

// copyForHost returns a copy of source without its authority.
func copyForHost(t *testing.T, source *Cluster) *Cluster {
	directory := filepath.Join(t.TempDir(), "copy")
	if err := errors.Join(os.CopyFS(directory, os.DirFS(source.directory)), os.RemoveAll(filepath.Join(directory, authorityDirectory))); err != nil {
		t.Fatal(err)
	}
	share := &Cluster{directory: directory}
	t.Cleanup(func() { _ = share.Discard() })
	return share
}

func TestEachHostDerivesOnlyItsOwnNodes(t *testing.T) {
	hosts := []string{"a.invalid", "b.invalid", "c.invalid"}
	template, err := Create(t.Context(), Options{Directory: t.TempDir(), NodeCount: 14, DomainCount: 7}, Distribution{Hosts: hosts, SpareCount: 4, IsDerived: true})
	if err != nil {
		t.Fatal(err)
	}
	all, err := template.ListAllNodes()
	if written, _ := filepath.Glob(template.getPath("node-*")); err != nil || len(all) != 18 || len(written) > 0 {
		t.Fatalf("got %d nodes, the directories %v and the error %v, expected 18 nodes without directories", len(all), written, err)
	}
	share := copyForHost(t, template)
	if err := share.Prepare("d.invalid"); err == nil || !strings.Contains(err.Error(), `such as "a.invalid"`) {
		t.Errorf("an unknown host gives the error %v", err)
	}
	// An interrupted attempt has left a directory.
	if err := errors.Join(os.MkdirAll(share.getPath("node-1", "partial"), 0o700), share.Prepare(hosts[1]), share.Partition(Cut{From: []string{"node-0"}})); err != nil {
		t.Fatal(err)
	}
	if written, _ := filepath.Glob(share.getPath("node-*")); len(written) != 6 {
		t.Errorf("the host has the directories %v, expected 6", written)
	}
	for rank, index := range []int{1, 4, 7, 10, 13, 16} {
		nodes, findErr := share.FindNodes(FormatNodeName(index))
		directory, openErr := datadir.Open(share.getPath(FormatNodeName(index)))
		if err := errors.Join(findErr, openErr); err != nil {
			t.Fatal(err)
		}
		credentials, err := directory.LoadCredentials("", "")
		if err = errors.Join(err, directory.Close()); err != nil || credentials.Certificate.Position != all[index].Position || credentials.Certificate.GetDomain() != all[index].Domain {
			t.Errorf("node %d has the certificate %+v with the error %v, expected that of %+v", index, credentials.Certificate, err, all[index])
		}
		if expected := formatMultiaddress(hosts[1], DefaultBasePort+portsPerNode*rank); nodes[0].PeerAddress != expected || !reflect.DeepEqual(nodes[0].RingPositions, all[index].RingPositions) {
			t.Errorf("node %d is %+v, expected the address %s and the ring positions of %+v", index, nodes[0], expected, all[index])
		}
	}
}

func TestDerivingRemovesNoDirectoryOfANodeThatHasRun(t *testing.T) {
	cluster, err := Create(t.Context(), Options{Directory: t.TempDir(), NodeCount: 7}, Distribution{Hosts: []string{"a.invalid"}, IsDerived: true})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { datadir.RemoveBootMarkers(cluster.directory) })
	// The template is copied over a host's directory again.
	template, err := cluster.readManifest()
	if err = errors.Join(err, cluster.Prepare("a.invalid"), cluster.writeManifest(template), os.Mkdir(cluster.getPath("logs"), 0o755), os.WriteFile(cluster.getLogPath("node-6"), nil, 0o644)); err != nil {
		t.Fatal(err)
	}
	err = cluster.Prepare("a.invalid")
	if written, _ := filepath.Glob(cluster.getPath("node-*", datadir.KeyFile)); err == nil || len(written) != 7 {
		t.Errorf("got the error %v and the keys %v, expected an error and 7 keys", err, written)
	}
}

func TestPortsSufficeFor40000Nodes(t *testing.T) {
	roster := &Roster{Hosts: make([]string, 100), FounderCount: 40_000, Ports: portRange{DefaultBasePort, firstLocalPort}, Hour: time.Minute}
	for index := range roster.Hosts {
		roster.Hosts[index] = FormatNodeName(index)
	}
	state := &manifest{IsDistributed: true, Defaults: NodeOptions{CapacityBytes: DefaultCapacityBytes}}
	drafts, err := state.draftNodes(roster, roster.Hosts[2])
	if err != nil || len(drafts) != 400 || state.Ports.Next != DefaultBasePort+1200 {
		t.Fatalf("got %d nodes, the next port %d and the error %v", len(drafts), state.Ports.Next, err)
	}
	if notary, other := drafts[0].CapacityBytes, drafts[1].CapacityBytes; notary < 9*DefaultCapacityBytes || other != DefaultCapacityBytes {
		t.Errorf("a notary has %d bytes and another node %d", notary, other)
	}
	if spread := roster.SelectSpread(100_000); spread != 2500*time.Millisecond {
		t.Errorf("the spread is %v, expected a quarter of the departure timeout", spread)
	}
}

func TestStartSkipsNodesThatHaveLeft(t *testing.T) {
	cluster := createSleepingCluster(t)
	err := cluster.Down()
	for _, name := range []string{"node-0", "node-2", "node-4", "node-6"} {
		err = errors.Join(err, os.WriteFile(cluster.getPath(name, datadir.LeftFile), nil, 0o644))
	}
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	if nodes, startErr := cluster.Start(ctx, StartOptions{}); errors.Join(err, startErr) != nil || len(nodes) > 0 {
		t.Errorf("started %d nodes with the errors %v and %v, expected none", len(nodes), err, startErr)
	}
}

// Package daemon runs a node as an operating system process: it connects a data directory, the transport and the gateway.
package daemon

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"runtime"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/peer/p2p"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/platform/diskhealth"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
	"github.com/fenwick-commons/fenwick/internal/server/datadir"
	"github.com/fenwick-commons/fenwick/internal/server/founderfile"
	"github.com/fenwick-commons/fenwick/internal/server/gateway"
	"github.com/fenwick-commons/fenwick/internal/server/node"
)

// departureLinger keeps the gateway up after a leave, so that a polling client can tell it from a crash.
const departureLinger = 2 * time.Second

// Options are the arguments of Run.
type Options struct {
	DataDirectory string
	// NetworkPath and CertificatePath, unless empty, name files to install in DataDirectory.
	NetworkPath, CertificatePath string
	LogOutput                    io.Writer
	Version                      string
	// Rejoin starts a node that has left the network.
	Rejoin bool
}

// Run runs the node until ctx is done, a graceful leave has finished or the gateway fails. The node's tasks cannot be
// cancelled, so the process must exit when Run returns, which also releases the data directory's lock.
func Run(ctx context.Context, options Options) error {
	directory, err := datadir.Open(options.DataDirectory)
	if err != nil {
		return err
	}
	defer runtime.KeepAlive(directory) // The garbage collector would close the file that holds the lock.
	if options.Rejoin {
		if err := directory.ClearLeft(); err != nil {
			return err
		}
	} else if directory.HasLeft() { // An error would make a supervisor start the node again and again.
		_, err := fmt.Fprintln(options.LogOutput, datadir.LeftNotice)
		return err
	}
	if err := checkDescriptorLimit(); err != nil {
		return err
	}
	config, tuning, err := datadir.ReadConfig[node.Tuning](directory.GetPath(datadir.ConfigFile))
	if err != nil {
		return err
	}
	credentials, err := directory.LoadCredentials(options.NetworkPath, options.CertificatePath)
	if err != nil {
		return err
	}
	bootstrap, err := parseBootstrapPeers(config.Peers.Bootstrap)
	if err != nil {
		return err
	}
	for _, contact := range credentials.Contacts {
		bootstrap = append(bootstrap, transport.Peer{PublicKey: contact.PublicKey, Addresses: contact.Addresses})
	}
	logger := slog.New(slog.NewTextHandler(newLogWriter(options.LogOutput), &slog.HandlerOptions{Level: config.LogLevel}))
	if err := redirectCrashOutput(options.DataDirectory, logger); err != nil { // A node with a full or failed disk must still start.
		logger.Warn("cannot keep the output of a crash in the data directory", "error", err)
	}
	startCollectorTuning()
	// Background jobs must leave the Go scheduler processors for reads, or those wait up to 10 ms for a preemption.
	// An explicit GOMAXPROCS=1 is for many nodes per core, where idle threads cost more. See journal/decisions/wide-overload.md.
	if processorCount := tuning.Background.GetSlotCount() + 2; runtime.GOMAXPROCS(0) < processorCount && os.Getenv("GOMAXPROCS") != "1" {
		runtime.GOMAXPROCS(processorCount)
	}
	if err := startProfiler(config.Debug.PprofListen, logger); err != nil {
		return err
	}
	gatewayConfig, err := loadAccessConfig(ctx, options.DataDirectory, config.Gateway, logger)
	if err != nil {
		return err
	}
	listener, err := net.Listen("tcp", config.Gateway.Listen)
	if err != nil {
		return fmt.Errorf("gateway.listen: %w", err)
	}
	filesystem, err := openFilesystem(options.DataDirectory, config.Debug, logger)
	if err != nil {
		return err
	}
	disk := diskhealth.Wrap(sched.System{}, filesystem)
	disk.StartPauseDetection()
	syncStartFiles(options.DataDirectory, config.Gateway, disk, logger)
	link, err := startLink(directory, config, credentials, logger)
	if err != nil {
		return err
	}
	foundersBase, err := founderfile.Load(ctx, founderfile.Config{
		FS: disk, Logger: logger, Network: credentials.Network, Certificate: credentials.Certificate,
		DataDirectory: options.DataDirectory, NetworkPath: options.NetworkPath, Transport: link.transport, Contacts: bootstrap,
	})
	if err != nil && ctx.Err() != nil {
		logger.Info("node is stopping", "cause", context.Cause(ctx))
		return nil
	} else if err != nil {
		return fmt.Errorf("start node in %s: %w", options.DataDirectory, err)
	}
	running, err := node.Start(node.Config{
		Network: credentials.Network, FoundersBase: foundersBase, Key: credentials.Key, Certificate: credentials.Certificate,
		Addresses: link.getStartAddresses(config.Peers), Bootstrap: bootstrap, CapacityBytes: int64(config.Capacity), Logger: logger, Tuning: tuning,
		ShouldRejoin: options.Rejoin, Version: options.Version, PruneLogRetention: time.Duration(config.PruneLogRetentionDays) * 24 * time.Hour,
		FilesystemID: vfs.ReadFilesystemID(options.DataDirectory),
	}, node.Environment{
		Runtime: sched.System{}, FS: disk, MemoryFS: vfs.OpenMemory(), Transport: link.transport,
		CheckReachable: link.transport.CheckReachable, GetReachabilityAlarm: link.transport.GetReachabilityAlarm,
		GetHandshakeCount: link.transport.GetHandshakeCount,
	})
	if err != nil {
		return fmt.Errorf("start node in %s: %w", options.DataDirectory, err)
	}
	link.attachNode(running)
	running.StartMonitor()

	absolutePath, pathErr := filepath.Abs(options.DataDirectory)
	var adminToken string
	tokenErr := running.RetryWithReserve(func() (err error) {
		adminToken, err = directory.LoadAdminToken()
		return err
	})
	if err := errors.Join(pathErr, tokenErr); err != nil { // A node with a full or failed disk must still start.
		logger.Warn("cannot load the administration token, so the node refuses to leave, and writes without another token, until it is restarted", "error", err)
	}
	gatewayConfig.Node, gatewayConfig.Network, gatewayConfig.AdminToken = running, running, adminToken
	gatewayConfig.DataDirectory, gatewayConfig.PruneLogDirectory = absolutePath, directory.GetPath(datadir.PruneLogDirectory)
	gatewayConfig.ListenAddress, gatewayConfig.DepartureTimeout = listener.Addr().String(), credentials.Network.DepartureTimeout()
	server := gateway.New(gatewayConfig)
	go gatewayConfig.Denylist.WatchChecksums(ctx, func(key record.Key) ([]byte, error) { return running.ReadRecord(key, api.AdmitAll) }, logger)
	logger.Info("node started", "position", credentials.Certificate.Position, "gateway", "http://"+listener.Addr().String(),
		"addresses", p2p.FormatPeer(transport.Peer{PublicKey: credentials.Certificate.PublicKey, Addresses: link.transport.GetAddresses()}))

	finished := make(chan error, 2)
	go func() { finished <- server.Serve(listener) }()
	go func() {
		running.WaitDeparted()
		err := running.RetryWithReserve(directory.MarkLeft)
		logger.Info("node has left the network")
		time.Sleep(departureLinger)
		finished <- err
	}()
	select {
	case err = <-finished:
	case <-ctx.Done():
		logger.Info("node is stopping", "cause", context.Cause(ctx))
	}
	return errors.Join(err, server.Close(), runStop(sched.System{}, disk, running.Stop))
}

package logaudit

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/google/renameio/v2"
	"golang.org/x/sync/errgroup"

	"github.com/fenwick-commons/fenwick/client"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/storage/networklog"
)

// keptNetworkLog is one member's copy of the log of a notary that has left.
type keptNetworkLog struct {
	keeper placement.Position
	size   int64
}

// fetchKeptNetworkLogs copies the network logs that members keep, and that their notaries no longer serve.
func (m *Mirror) fetchKeptNetworkLogs(ctx context.Context, gateway *client.Client, members []*listedMember, report func(error)) {
	copies := map[string][]keptNetworkLog{}
	for _, member := range members {
		for _, file := range member.listing.NetworkLogs {
			if _, isValid := networklog.ParseFileName(file.Name); isValid {
				copies[file.Name] = append(copies[file.Name], keptNetworkLog{member.Position, file.Size})
			}
		}
	}
	for _, member := range members {
		for _, file := range member.listOwnNetworkLogs() {
			delete(copies, file.Name)
		}
	}
	var group errgroup.Group
	group.SetLimit(notaryConcurrency)
	for name := range copies {
		group.Go(func() error {
			if err := m.fetchKeptNetworkLog(ctx, gateway, name, copies[name]); err != nil {
				report(fmt.Errorf("kept network log %s: %w", name, err))
			}
			return nil
		})
	}
	_ = group.Wait() // The tasks return no error.
}

// fetchKeptNetworkLog extends the mirror's file name to the longest of copies. Any member can hand a copy over,
// so it ignores the bytes that the notary has not signed.
func (m *Mirror) fetchKeptNetworkLog(ctx context.Context, gateway *client.Client, name string, copies []keptNetworkLog) error {
	path := filepath.Join(m.directory, name)
	local, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	local, _ = networklog.TrimUnsigned(local) // A damaged copy is replaced.
	failures, isDownloaded := make([]error, len(copies)), false
	for index, kept := range copies {
		if kept.size <= int64(len(local)) {
			continue
		}
		download := limitedBuffer{maxSize: networklog.MaxFileSize}
		if failures[index] = gateway.DownloadNetworkLog(ctx, kept.keeper, name, 0, &download); failures[index] != nil {
			continue
		}
		isDownloaded = true
		m.addResult(FetchResult{DownloadedCount: 1, DownloadedBytes: int64(len(download.content))})
		signed, _ := networklog.TrimUnsigned(download.content)
		if id, err := networklog.Identify(signed); err != nil || networklog.FormatFileName(id) != name || bytes.HasPrefix(local, signed) {
			continue
		}
		if !bytes.HasPrefix(signed, local) {
			return saveConflictingNetworkLog(path, signed, len(local))
		}
		if err := renameio.WriteFile(path, signed, 0o644); err != nil {
			return err
		}
		local = signed
	}
	for index, kept := range copies {
		if kept.size <= int64(len(local)) { // Another keeper has supplied those bytes.
			failures[index] = nil
		}
	}
	if err = errors.Join(failures...); err == nil && !isDownloaded {
		m.addResult(FetchResult{UnchangedCount: 1})
	}
	return err
}

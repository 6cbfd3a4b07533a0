package logaudit

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"github.com/google/renameio/v2"
	"golang.org/x/sync/errgroup"

	"github.com/fenwick-commons/fenwick/client"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/storage/networklog"
)

// notaryConcurrency is the number of notaries that FetchAll reads at a time.
const notaryConcurrency = 3

// fetchNetworkLogs copies the network logs of those of members that have any, and returns the number of those members.
// It must precede the fetch of the prune logs, which then have every recorded head.
func (m *Mirror) fetchNetworkLogs(ctx context.Context, gateway *client.Client, members []*listedMember, report func(error)) (notaryCount int) {
	notaries := slices.DeleteFunc(slices.Clone(members), func(member *listedMember) bool { return len(member.listing.NetworkLogs) == 0 })
	// The first listings made the members report their heads, so only a second one has them all. The notaries are
	// listed together, or one could witness a checkpoint that follows the listing of another.
	listings, listErrors := make([]client.PruneLogListing, len(notaries)), make([]error, len(notaries))
	var listers sync.WaitGroup
	for index, notary := range notaries {
		listers.Go(func() {
			listings[index], listErrors[index] = gateway.ListMemberPruneLog(ctx, client.PruneLogAddress{Member: notary.Position})
		})
	}
	listers.Wait()
	var group errgroup.Group
	group.SetLimit(notaryConcurrency)
	for index, notary := range notaries {
		group.Go(func() error {
			err, failureCount := listErrors[index], 0
			for _, file := range slices.Backward(listings[index].NetworkLogs) {
				if fileErr := m.fetchNetworkLog(ctx, gateway, notary.Position, file); fileErr != nil {
					err, failureCount = errors.Join(err, fmt.Errorf("%s: %w", file.Name, fileErr)), failureCount+1
				}
				if failureCount == maxDownloadFailureCount {
					break
				}
			}
			if err != nil {
				report(fmt.Errorf("notary %s: %w", notary.Position, err))
			}
			return nil
		})
	}
	_ = group.Wait() // The tasks return no error.
	return len(notaries)
}

// fetchNetworkLog downloads the bytes of listed that the mirror lacks. If they do not continue its copy, it keeps that,
// saves the other version beside it, and returns ErrRewritten.
func (m *Mirror) fetchNetworkLog(ctx context.Context, gateway *client.Client, notary placement.Position, listed client.PruneLogFile) error {
	// The notary chooses the names, so only well-formed ones become paths.
	if _, isValid := networklog.ParseFileName(listed.Name); !isValid {
		return nil
	}
	path := filepath.Join(m.directory, listed.Name)
	if info, err := os.Stat(path); err == nil && info.Size() == listed.Size {
		m.addResult(FetchResult{UnchangedCount: 1})
		return nil
	}
	local, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	local, _ = networklog.TrimUnsigned(local) // A damaged copy is replaced.
	// extendCopy returns prefix with the rest of the listed bytes, and the signed part of that.
	extendCopy := func(prefix []byte) (content, signed []byte, err error) {
		download := limitedBuffer{content: slices.Clip(prefix), maxSize: networklog.MaxFileSize}
		if err := gateway.DownloadNetworkLog(ctx, notary, listed.Name, int64(len(prefix)), &download); err != nil {
			return nil, nil, err
		}
		m.addResult(FetchResult{DownloadedCount: 1, DownloadedBytes: int64(len(download.content) - len(prefix))})
		content = download.content[:min(int64(len(download.content)), max(0, listed.Size))] // Later bytes may not be durable.
		signed, _ = networklog.TrimUnsigned(content)
		return content, signed, nil
	}
	content, signed, err := extendCopy(local)
	if err == nil && len(signed) <= len(local) && len(local) > 0 {
		content, signed, err = extendCopy(nil)
	}
	if err != nil {
		return err
	}
	if bytes.HasPrefix(signed, local) {
		return renameio.WriteFile(path, content, 0o644)
	}
	conflictPath := fmt.Sprintf("%s%s%.16s%s", path, conflictInfix, record.ComputeKey(content[:min(len(content), len(local))]), networklog.Extension)
	return errors.Join(fmt.Errorf("%w: another version was saved as %s", ErrRewritten, conflictPath), renameio.WriteFile(conflictPath, content, 0o644))
}

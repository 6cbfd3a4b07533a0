package logaudit

import (
	"context"
	"slices"
	"strings"

	"github.com/fenwick-commons/fenwick/client"
	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/storage/networklog"
)

// FetchLoggedMembers returns the members that the latest network log of notary names, or none if it has no log.
func FetchLoggedMembers(
	ctx context.Context, gateway *client.Client, notary placement.Position, network *identity.Network,
) ([]placement.Position, error) {
	listing, err := gateway.ListMemberPruneLog(ctx, client.PruneLogAddress{Member: notary})
	if err != nil || len(listing.NetworkLogs) == 0 {
		return nil, err
	}
	latest := slices.MaxFunc(listing.NetworkLogs, func(a, b client.PruneLogFile) int { return strings.Compare(a.Name, b.Name) })
	download := limitedBuffer{maxSize: networklog.MaxFileSize}
	if err := gateway.DownloadNetworkLog(ctx, notary, latest.Name, 0, &download); err != nil {
		return nil, err
	}
	log, err := networklog.Parse(download.content, network)
	if err != nil {
		return nil, err
	}
	return log.ListPositions(), nil
}

package logaudit

import (
	"context"

	"github.com/fenwick-commons/fenwick/client"
	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/storage/networklog"
)

// FetchLoggedMembers returns the members that the latest network log of notary names, or none if it has no log.
func FetchLoggedMembers(
	ctx context.Context, gateway *client.Client, notary client.Member, network *identity.Network,
) ([]placement.Position, error) {
	listing, err := gateway.ListMemberPruneLog(ctx, client.PruneLogAddress{Member: notary.Position})
	files := (&listedMember{Member: notary, listing: listing}).listOwnNetworkLogs()
	if err != nil || len(files) == 0 {
		return nil, err
	}
	download := limitedBuffer{maxSize: networklog.MaxFileSize}
	if err := gateway.DownloadNetworkLog(ctx, notary.Position, files[len(files)-1].Name, 0, &download); err != nil {
		return nil, err
	}
	log, err := networklog.Parse(download.content, network)
	if err != nil {
		return nil, err
	}
	return log.ListPositions(), nil
}

package health

import (
	"cmp"
	"slices"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
)

const (
	maxTopUploaderCount = 10
	maxFullInSeconds    = 1 << 53
)

// SummarizeUploads describes the uploads of members in the last period, from the reports of a survey.
func SummarizeUploads(
	members []*identity.Member, reports []wire.Report, room Room, isOverAllowance func(placement.Position) bool, period time.Duration,
) api.Uploads {
	uploads, uploadedBytes := api.Uploads{TopUploaders: []api.Uploader{}}, map[placement.Position]int64{}
	for _, report := range reports {
		uploadedBytes[report.Position] = max(report.UploadedBytes, 0)
	}
	for _, member := range members {
		uploader := api.Uploader{
			Position: member.Position(), Domain: member.Certificate.GetDomain(), UploadedBytes: uploadedBytes[member.Position()],
			AllowanceBytes: member.Certificate.GetUploadAllowance(), IsOverAllowance: isOverAllowance(member.Position()),
		}
		if uploads.UploadedBytes += uploader.UploadedBytes; uploader.UploadedBytes > 0 || uploader.IsOverAllowance {
			uploads.TopUploaders = append(uploads.TopUploaders, uploader)
		}
	}
	slices.SortStableFunc(uploads.TopUploaders, func(a, b api.Uploader) int {
		switch {
		case a.IsOverAllowance == b.IsOverAllowance:
			return cmp.Compare(b.UploadedBytes, a.UploadedBytes)
		case a.IsOverAllowance:
			return -1
		}
		return 1
	})
	uploads.TopUploaders = uploads.TopUploaders[:min(len(uploads.TopUploaders), maxTopUploaderCount)]
	if uploads.UploadedBytes > 0 {
		periodCount := room.GrowthBytes / float64(uploads.UploadedBytes)
		uploads.FullInSeconds = new(int64(min(periodCount*period.Seconds(), maxFullInSeconds)))
	}
	return uploads
}

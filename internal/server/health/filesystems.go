package health

import (
	"fmt"

	"github.com/dustin/go-humanize"

	"github.com/fenwick-commons/fenwick/internal/peer/wire"
)

// sharedFilesystem has the reports of the members on one filesystem, each of which counts all of its free space.
type sharedFilesystem struct {
	reports []*wire.Report
	// claimedBytes is the sum of their unused capacities.
	claimedBytes, freeBytes float64
}

// DivideSharedSpace lowers the capacities in reports, so that the members on one filesystem together count its free space once.
// It returns a sentence about the filesystems that lack over a quarter of their members' unused capacity, or "".
func DivideSharedSpace(reports []wire.Report) (notice string) {
	filesystems := map[uint64]sharedFilesystem{}
	getUnusedBytes := func(report *wire.Report) float64 { return float64(max(report.CapacityBytes-report.UsedBytes, 0)) }
	for index := range reports {
		report := &reports[index]
		if extension := report.DecodeExtension(); extension.FilesystemID != 0 {
			shared, freeBytes := filesystems[extension.FilesystemID], float64(max(extension.FilesystemFreeBytes, 0))
			if len(shared.reports) > 0 { // An earlier measurement lacks what the others have written since.
				freeBytes = min(freeBytes, shared.freeBytes)
			}
			filesystems[extension.FilesystemID] = sharedFilesystem{
				reports: append(shared.reports, report), claimedBytes: shared.claimedBytes + getUnusedBytes(report), freeBytes: freeBytes,
			}
		}
	}
	memberCount, deficitBytes := 0, 0.0
	for _, shared := range filesystems {
		if len(shared.reports) == 1 || shared.claimedBytes <= shared.freeBytes {
			continue
		}
		for _, report := range shared.reports {
			report.CapacityBytes = report.UsedBytes + int64(getUnusedBytes(report)*shared.freeBytes/shared.claimedBytes)
		}
		if shared.freeBytes < minFilesystemShare*shared.claimedBytes {
			memberCount, deficitBytes = memberCount+len(shared.reports), deficitBytes+shared.claimedBytes-shared.freeBytes
		}
	}
	if memberCount == 0 {
		return ""
	}
	return fmt.Sprintf(" %d members share filesystems that lack %s of their capacities.", memberCount, humanize.IBytes(uint64(deficitBytes)))
}

package voting

import "github.com/fenwick-commons/fenwick/internal/core/cellreport"

// The inputs of the rules that peers exchange. Package cellreport documents them.
type (
	Report          = cellreport.Report
	Disk            = cellreport.Disk
	Tenure          = cellreport.Tenure
	NamedHolder     = cellreport.NamedHolder
	HolderList      = cellreport.HolderList
	NearbyEvictions = cellreport.NearbyEvictions
)

// The values of Disk, and the limit of a Report.
const (
	DiskSuspect    = cellreport.DiskSuspect
	DiskUnverified = cellreport.DiskUnverified
	DiskIntact     = cellreport.DiskIntact
	DiskComplete   = cellreport.DiskComplete

	MaxFormerHolderCount = cellreport.MaxFormerHolderCount
)

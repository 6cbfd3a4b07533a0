package gateway

const (
	// maxSmallReadBytes is the chunk size of an import.
	maxSmallReadBytes = 256 << 10
	// A small lookup has up to maxLookupBlockBytes of blocks, and maxLookupBytes with their decoded links. That covers a file of one chunk
	// below the largest directory that an import does not shard. It releases the links before it responds, so no slow client holds them.
	maxLookupBlockBytes, maxLookupBytes = 1 << 20, 4 << 20
	// maxMediumReadBytes covers any record, and a file, an index or a CAR file of an import with treeRequestBytes and about 10,000 links.
	maxMediumReadBytes = 8 << 20

	smallReadShareBytes  = budgetBytes / 16
	mediumReadShareBytes = decodedLimitBytes - largeReadLimitBytes
	mediumReadLimitBytes = budgetBytes - smallReadShareBytes - maxLookupBytes
)

// readClass is a set of downloads that may together take shareBytes, whatever the others hold or wait for, while the budget's usedBytes stay within limitBytes.
type readClass struct {
	matches                func(downloadPriority, downloadShare) bool
	shareBytes, limitBytes int
}

// readClasses descend by limitBytes, so that each has a part of the budget that no later class and no larger download can take.
// The medium share fits beside the largest need of a waiting response.
var readClasses = []readClass{
	{isSmallRead, smallReadShareBytes, budgetBytes},
	{isSmallLookup, smallReadShareBytes, budgetBytes - smallReadShareBytes},
	{isMediumRead, mediumReadShareBytes, mediumReadLimitBytes},
}

func isSmallRead(_ downloadPriority, share downloadShare) bool {
	return share.getChargedBytes() <= maxSmallReadBytes
}

func isSmallLookup(priority downloadPriority, share downloadShare) bool {
	return priority == priorityLookup && share.blockBytes <= maxLookupBlockBytes && share.getChargedBytes() <= maxLookupBytes
}

func isMediumRead(_ downloadPriority, share downloadShare) bool {
	return share.getChargedBytes() <= maxMediumReadBytes
}

// includesShare omits the requests within minRequestBytes, which may take the whole budget.
func (c readClass) includesShare(priority downloadPriority, share downloadShare) bool {
	return share.getChargedBytes() > minRequestBytes && c.matches(priority, share)
}

// getClassLimitLocked returns the highest limitBytes of the classes that contain d with share and have room for it, or 0.
func (d *download) getClassLimitLocked(share downloadShare) int {
	for _, class := range readClasses {
		if !class.includesShare(d.priority, share) {
			continue
		}
		classBytes := share.getChargedBytes()
		for other := range d.budget.downloads {
			if other != d && class.includesShare(other.priority, other.downloadShare) {
				classBytes += other.getChargedBytes()
			}
		}
		if classBytes <= class.shareBytes {
			return class.limitBytes
		}
	}
	return 0
}

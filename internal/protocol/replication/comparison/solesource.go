package comparison

import (
	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/record"
)

// A modified node can put records into its own ranges, which no allowance has counted. So a comparison postpones a member that has
// listed such a record, as it does one whose records do not fit. It is still compared if the others may lack a saved record.

// ListingSampler is metering.Listings.
type ListingSampler interface {
	SampleEntries(lister *identity.Member, entries []record.Entry, group []*identity.Member)
	IsSoleSource(lister *identity.Member) bool
}

// isFromSoleSource reports whether result is of a sole source, and may have a record that the node lacks.
func (c *comparison) isFromSoleSource(result sourceAnswer) bool {
	s := c.service
	return result.answer != nil && s.Listings.IsSoleSource(result.member) && result.answer.Parts[0].Count != 0 &&
		result.answer.Parts[0].Fingerprint != s.summarizeCell(c.cell.Range).Fingerprint
}

// addSampledSource is addSource, but postpones the member once a sample of its list has made it a sole source.
func (c *comparison) addSampledSource(result sourceAnswer) bool {
	c.fetcher.isSampling = true
	isAdded := c.addSource(result)
	if c.fetcher.isSampling = false; !isAdded && c.isFromSoleSource(result) {
		c.postponeMember(result)
	}
	return isAdded
}

// admitEntries reports whether the entries of lister may be fetched before the other members have been compared.
func (f *fetcher) admitEntries(lister *identity.Member, entries []record.Entry) bool {
	responders, fallbacks := f.listSources(lister)
	f.service.Listings.SampleEntries(lister, entries, append(responders, fallbacks...))
	return !f.service.Listings.IsSoleSource(lister)
}

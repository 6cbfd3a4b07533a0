package catalog

import (
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/storage/store/segment"
)

// These methods give other packages read access to the fields of a Segment, which describes them.
// The caller holds the mutex. It must not modify a result, or use that of GetDead after it has released the mutex.

func (g *Segment) GetBounds() record.Range          { return g.bounds }
func (g *Segment) GetCataloged() Entry              { return g.cataloged }
func (g *Segment) GetChargedBytes() int64           { return g.chargedBytes }
func (g *Segment) GetDamagedCount() int64           { return g.damagedCount }
func (g *Segment) GetDataEnd() uint32               { return g.dataEnd }
func (g *Segment) GetDead() *segment.DeadSpace      { return &g.dead }
func (g *Segment) GetFooterSpans() []segment.Extent { return g.footerSpans }
func (g *Segment) GetGaps() GapSet                  { return g.gaps }
func (g *Segment) IsRestored() bool                 { return g.isRestored }
func (g *Segment) IsSalvaged() bool                 { return g.isSalvaged }
func (g *Segment) GetLargeBytes() int64             { return g.largeBytes }
func (g *Segment) GetLiveCount() int64              { return g.liveCount }
func (g *Segment) MayBeTruncated() bool             { return g.mayBeTruncated }
func (g *Segment) GetPendingDeadBytes() int64       { return g.pendingDeadBytes }
func (g *Segment) GetPinnedCount() int64            { return g.pinnedCount }
func (g *Segment) GetPunched() segment.ExtentSet    { return g.punched }
func (g *Segment) GetPunchedBytes() int64           { return g.punchedBytes }
func (g *Segment) GetSeal() func()                  { return g.seal }
func (g *Segment) GetSmallBytes() int64             { return g.smallBytes }
func (g *Segment) GetState() State                  { return g.state }
func (g *Segment) GetTruncated() TruncatedTail      { return g.truncated }
func (g *Segment) GetUnreadable() segment.ExtentSet { return g.unreadable }

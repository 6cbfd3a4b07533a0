package metering

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/rules/allowance"
)

// verdictInterval spaces the verdicts that further samples cause, in case earlier ones were lost.
const verdictInterval = time.Second

// subject is what a member of a panel knows about one uploader.
type subject struct {
	tally *allowance.Tally
	// verdicts has the latest of each signer.
	verdicts      []wire.ExcessVerdict
	nextVerdictAt sched.Instant
}

// panel tallies the samples of the members on whose panels the node is. It saves nothing.
type panel struct {
	config   *Config
	excesses *excessTable

	mutex    sync.Mutex // protects subjects
	subjects map[placement.Position]*subject
}

// findPanel returns a nil uploader unless the member at position has an allowance, and this node is on its panel.
func (p *panel) findPanel(position placement.Position) (uploader *identity.Member, members []*identity.Member) {
	if uploader = p.config.FindMember(position); uploader == nil || !isLimited(uploader) {
		return nil, nil
	}
	if members = p.config.GetView().ListPanel(position); findMember(members, p.config.Certificate.Position) == nil {
		return nil, nil
	}
	return uploader, members
}

func findMember(members []*identity.Member, position placement.Position) *identity.Member {
	if index := slices.IndexFunc(members, func(member *identity.Member) bool { return member.Position() == position }); index >= 0 {
		return members[index]
	}
	return nil
}

// getSubject requires mutex.
func (p *panel) getSubject(uploader *identity.Member) *subject {
	if p.subjects[uploader.Position()] == nil {
		now := p.config.Runtime.WallTime()
		maps.DeleteFunc(p.subjects, func(_ placement.Position, other *subject) bool { return other.tally.IsEmpty(now) })
		p.subjects[uploader.Position()] = &subject{tally: p.config.newTally(uploader)}
	}
	return p.subjects[uploader.Position()]
}

func (p *panel) handleSample(report *wire.ReportSample) transport.Message {
	sample := &report.Sample
	if known := p.excesses.listExcesses(&sample.Uploader); len(known) > 0 {
		return wire.Encode(wire.StatusOK, &known)
	}
	uploader, members := p.findPanel(sample.Uploader)
	reporter := p.config.findSigner(sample.Reporter)
	if uploader == nil || reporter == nil || !reporter.Certificate.PublicKey.Verify(p.config.buildSampleMessage(sample), sample.Signature) {
		return wire.StatusRefused.NewReply()
	}
	if !report.IsRelayed {
		p.config.sendToOthers(members, wire.Encode(wire.MethodReportSample, &wire.ReportSample{Sample: *sample, IsRelayed: true}))
	}
	if p.addSample(uploader, sample) {
		own := wire.Excess{Uploader: sample.Uploader, Verdicts: []wire.ExcessVerdict{p.config.signVerdict(sample.Uploader)}}
		p.config.sendToOthers(members, wire.Encode(wire.MethodShareVerdict, &own))
		p.handleVerdict(&own)
	}
	return wire.Encode(wire.StatusOK, &[]wire.Excess{})
}

// addSample reports whether a verdict is due.
func (p *panel) addSample(uploader *identity.Member, sample *wire.UploadSample) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	state, now := p.getSubject(uploader), p.config.Runtime.WallTime()
	state.tally.AddSample(now, toTallySample(sample))
	if p.config.Runtime.Now() < state.nextVerdictAt || !state.tally.IsOverAtPanel(now) {
		return false
	}
	state.nextVerdictAt = p.config.Runtime.Now().Add(verdictInterval)
	return true
}

// handleVerdict announces an excess on a majority of verdicts, so that members with other views still find enough valid ones.
func (p *panel) handleVerdict(shared *wire.Excess) transport.Message {
	uploader, members := p.findPanel(shared.Uploader)
	if uploader == nil || len(shared.Verdicts) != 1 || !p.config.verifyVerdict(members, shared.Uploader, shared.Verdicts[0]) {
		return wire.StatusRefused.NewReply()
	}
	if verdicts := p.addVerdict(uploader, shared.Verdicts[0]); len(verdicts) >= quorum.Majority(len(members)) {
		p.excesses.handleAnnouncement(&wire.Excess{Uploader: shared.Uploader, Verdicts: verdicts})
	}
	return wire.StatusOK.NewReply()
}

// addVerdict returns the verdicts about uploader that have not expired.
func (p *panel) addVerdict(uploader *identity.Member, verdict wire.ExcessVerdict) []wire.ExcessVerdict {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	state, now := p.getSubject(uploader), p.config.Runtime.WallTime().UnixNano()
	state.verdicts = append(slices.DeleteFunc(state.verdicts, func(other wire.ExcessVerdict) bool {
		return other.Signer == verdict.Signer || other.ExpiresAt <= now
	}), verdict)
	return slices.Clone(state.verdicts)
}

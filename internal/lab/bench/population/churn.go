package population

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/record"
)

const (
	// RecordsPerJoin is the number of records that a newcomer or a returner signs.
	RecordsPerJoin = joinStepCount + 2
	// RecordsPerReplacement is the number of member records in one call of ReplaceMember.
	RecordsPerReplacement = RecordsPerJoin + 1
)

// ReplaceMember evicts a member, starts a join or a return, and publishes the next record of each join. It calls pause after each record.
// The records of one join are thus as far apart as two replacements.
func (p *Population) ReplaceMember(pause func() error) error {
	if _, err := p.evictMember(); err != nil {
		return err
	}
	if err := p.startJoin(p.drawJoiner()); err != nil {
		return err
	}
	if err := pause(); err != nil {
		return err
	}
	return p.advanceJoins(pause)
}

// EvictAndReturn evicts count members, and then lets all of them return, one step at a time. It calls pause after each record.
func (p *Population) EvictAndReturn(count int, pause func() error) error {
	evicted := make([]*identity.Member, count)
	for index := range evicted {
		var err error
		if evicted[index], err = p.evictMember(); err != nil {
			return err
		}
		if err := pause(); err != nil {
			return err
		}
	}
	for _, member := range evicted {
		if err := p.startJoin(p.newReturner(member)); err != nil {
			return err
		}
	}
	return p.FinishJoins(pause)
}

// FinishJoins publishes the remaining records of every join. It calls pause after each.
func (p *Population) FinishJoins(pause func() error) (err error) {
	for err == nil && len(p.joins) > 0 {
		err = p.advanceJoins(pause)
	}
	return err
}

// startJoin publishes nothing yet.
func (p *Population) startJoin(joiner *identity.Member) error {
	joiner.State, joiner.Sequence = identity.StateJoining, 0
	p.joins = append(p.joins, joiner)
	return p.startHost(joiner)
}

func (p *Population) advanceJoins(pause func() error) error {
	for index, previous := range p.joins {
		next := *previous
		switch next.Sequence++; {
		case next.Sequence == RecordsPerJoin:
			next.State, next.Reach = identity.StateActive, nil
			p.serials[next.Position()], p.activeRing = next.Certificate.GetSerial(), p.activeRing.WithHolder(next.Position(), "")
		case next.Sequence > 1:
			next.Reach = record.RangeSet{{Last: record.FullRange.Interpolate(int(next.Sequence-1), joinStepCount+1)}}
		}
		p.signMember(&next)
		p.joins[index] = &next
		p.publishMember(&next)
		if err := pause(); err != nil {
			return err
		}
	}
	p.joins = slices.DeleteFunc(p.joins, func(member *identity.Member) bool { return member.State == identity.StateActive })
	return nil
}

// drawJoiner returns the unsigned record of a returner or a newcomer. Returns are evenly spaced, so that a short run has their share.
func (p *Population) drawJoiner() *identity.Member {
	p.dueReturnCount += p.config.ReturnFraction
	if p.dueReturnCount < 1 || len(p.absent) == 0 {
		return p.admitMembers(1)[0]
	}
	returner := p.newReturner(p.absent[0])
	p.absent, p.dueReturnCount = p.absent[1:], p.dueReturnCount-1
	return returner
}

func (p *Population) newReturner(evicted *identity.Member) *identity.Member {
	return &identity.Member{Certificate: evicted.Certificate, Incarnation: max(p.floor, evicted.Incarnation+1)}
}

// evictMember stops a random active member, and publishes and returns its eviction.
func (p *Population) evictMember() (*identity.Member, error) {
	var evicted identity.Member
	for position := range p.activeRing.WalkNearestByIdentity(sha256.Sum256(binary.BigEndian.AppendUint64(nil, p.random.Uint64()))) {
		if position != p.contact.Position() && position != p.NodeCertificate.Position {
			evicted = *p.table.FindMember(position)
			break
		}
	}
	p.signEviction(&evicted)
	p.activeRing = p.activeRing.WithoutHolder(evicted.Position())
	p.publishMember(&evicted)
	return &evicted, p.hosts.stop(evicted.Position())
}

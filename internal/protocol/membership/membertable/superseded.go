package membertable

import (
	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
)

// supersededCount covers 5 minutes of records at 40,000 members.
const supersededCount = 1024

// supersededIndex has the positions of the latest supersededCount to twice as many records that the table has replaced. The zero value is empty.
type supersededIndex struct {
	current, previous map[wire.Version]placement.Position
}

func (x *supersededIndex) addEntry(replaced *Entry) {
	if replaced.Version == 0 {
		return
	}
	if x.current == nil || len(x.current) == supersededCount {
		x.current, x.previous = map[wire.Version]placement.Position{}, x.current
	}
	x.current[replaced.Version] = replaced.Member.Position()
}

// FindSuccessor returns the record that supersedes the one with version, if the table has replaced that recently, and otherwise nil.
func (t *Table) FindSuccessor(version wire.Version) *identity.Member {
	for _, positions := range [...]map[wire.Version]placement.Position{t.superseded.current, t.superseded.previous} {
		if position, found := positions[version]; found {
			return t.FindMember(position)
		}
	}
	return nil
}

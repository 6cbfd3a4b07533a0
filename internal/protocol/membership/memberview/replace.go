package memberview

import (
	"slices"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
)

// ReplaceMember appends latest to members, in place of any record with its position.
func ReplaceMember(members []*identity.Member, latest *identity.Member) []*identity.Member {
	return append(slices.DeleteFunc(members, func(member *identity.Member) bool { return member.Position() == latest.Position() }), latest)
}

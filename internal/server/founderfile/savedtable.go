package founderfile

import (
	"maps"
	"math/rand/v2"
	"slices"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership/statefile"
)

// savedSourceCount members of the saved table are asked. The founders and the contacts of the certificate may have left years ago.
const savedSourceCount = 64

// sampleSavedMembers returns random present members of the saved member table, so that each start asks others. It skips the files
// that it cannot load, which the node reports later. A table of another network is an error, because that still needs its founders' file.
func sampleSavedMembers(config Config) (sample []transport.Peer, _ error) {
	table, _ := statefile.New(config.FS, nil, "table").LoadState()
	if err := table.CheckAuthority(config.Network.Authority); err != nil {
		return nil, err
	}
	entries, _ := statefile.New(config.FS, nil, "log").LoadLog(table.Generation)
	latest := map[placement.Position]*identity.Member{}
	if table.Base != nil {
		if base, err := statefile.MapBase(config.FS, statefile.GetBasePath(*table.Base), *table.Base); err == nil {
			for slot := range base.Len() {
				if member, err := base.DecodeMember(slot); err == nil {
					latest[member.Position()] = member
				}
			}
		}
	}
	for _, state := range append([]statefile.State{table}, entries...) {
		for _, saved := range state.Members {
			latest[saved.Member.Position()] = saved.Member
		}
	}
	present := slices.DeleteFunc(slices.Collect(maps.Values(latest)), func(member *identity.Member) bool { return !member.IsPresent() })
	for _, index := range rand.Perm(len(present))[:min(len(present), savedSourceCount)] {
		sample = append(sample, transport.Peer{PublicKey: present[index].Certificate.PublicKey, Addresses: present[index].Addresses})
	}
	return sample, nil
}

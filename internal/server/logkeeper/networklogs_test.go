package logkeeper

import (
	"bytes"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/storage/networklog"
)

func TestKeeperServesOnlyWholeNetworkLogsOfNotaries(t *testing.T) {
	authority, notary := identity.DeriveKey(identity.Seed{1}), identity.DeriveKey(identity.Seed{2})
	delegation := identity.Delegation{Role: identity.RoleNotary, PublicKey: notary.Public()}.Sign(authority)
	for name, testCase := range map[string]struct {
		delegation  identity.Delegation
		missingSize int
		isServed    bool
	}{
		"whole log":     {delegation, 0, true},
		"partial copy":  {delegation, 1, false},
		"no delegation": {identity.Delegation{}, 0, false},
	} {
		t.Run(name, func(t *testing.T) {
			s, _ := startKeeper(t, 1<<30, time.Hour)
			s.Network, s.CountMissingDeletions = &identity.Network{Authority: authority.Public()}, func() (int64, error) { return 0, nil }
			update := networklog.NewEncoder(authority.Public(), notary, testCase.delegation, 1).SignCheckpoint(0)
			file := api.PruneLogFile{Name: networklog.FormatFileName(update.Checkpoint.Log), Size: int64(len(update.Content))}
			sender, offer := placement.Position{1}, &wire.OfferLog{Pruner: deriveNetworkLogOwner(file.Name), Files: []api.PruneLogFile{file}}
			s.HandleOffer(sender, offer)
			request := &wire.KeepLog{Pruner: offer.Pruner, ID: getOfferID(offer), Name: file.Name}
			if status := wire.Status(s.HandleKeep(sender, request, update.Content[:len(update.Content)-testCase.missingSize]).Kind); status != wire.StatusOK {
				t.Fatalf("the keeper answered %q", status)
			}
			listing, err := wire.Decode[api.PruneLogListing](s.HandleList(&wire.ListLog{}))
			if err != nil || len(listing.Kept) > 0 || containsFile(listing.NetworkLogs, file.Name) != testCase.isServed {
				t.Errorf("the listing is %+v with %v, expected no prune log, and the network log: %t", listing, err, testCase.isServed)
			}
			if content := s.HandleRead(&wire.LogChunk{Name: file.Name}).Body; bytes.Equal(content, update.Content) != testCase.isServed {
				t.Errorf("a read returned %d of %d bytes, expected all: %t", len(content), file.Size, testCase.isServed)
			}
		})
	}
}

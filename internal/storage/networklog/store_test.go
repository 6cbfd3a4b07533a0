package networklog

import (
	"path"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/proof"
	"github.com/fenwick-commons/fenwick/internal/platform/quota"
	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
	"github.com/fenwick-commons/fenwick/internal/testing/memfs"
)

var (
	testKey     = identity.DeriveKey(identity.Seed{1})
	testNetwork = &identity.Network{Founders: []identity.Member{{Certificate: identity.Certificate{PublicKey: testKey.Public()}}}}
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func newTestEncoder(startedAt int64) *Encoder {
	return NewEncoder(testNetwork.Authority, testKey, identity.Delegation{}, startedAt)
}

// writeLogs returns a store with logCount logs that each cover an hour and take one block.
func writeLogs(t *testing.T, logCount int64) Store {
	fs := memfs.New(1)
	store := Store{FS: fs, Account: must(quota.Open(fs, 1<<30)), Notary: testKey.Public()}
	for startedAt := range logCount {
		encoder, offset := newTestEncoder(startedAt), 0
		for _, logTime := range []time.Duration{0, time.Hour} {
			update := encoder.SignCheckpoint(logTime)
			if err := store.Append(update, int64(offset)); err != nil {
				t.Fatal(err)
			}
			offset += len(update.Content)
		}
	}
	return store
}

func TestRemoveExpired(t *testing.T) {
	for _, testCase := range []struct {
		retention     Retention
		minElapsed    time.Duration
		expectedCount int
	}{
		{Retention{MaxAge: 2*time.Hour + 1, MaxBytes: 1 << 20}, 0, 3},
		{Retention{MaxAge: 2 * time.Hour, MaxBytes: 1 << 20}, 0, 2},
		{Retention{MaxAge: 100 * time.Hour, MaxBytes: 4 * vfs.BlockSize}, 0, 4},
		{Retention{}, 0, 1},
		// An audit requires recent logs, however little space the notary has.
		{Retention{MinAge: 4*time.Hour + 1, MaxAge: 100 * time.Hour}, 0, 5},
		{Retention{MinAge: 3 * time.Hour, MaxAge: 100 * time.Hour}, 0, 3},
		{Retention{MinAge: 11 * time.Hour, MaxAge: 100 * time.Hour}, 10 * time.Hour, 2},
	} {
		store := writeLogs(t, 5)
		usedBytes := store.Account.GetUsedBytes()
		_, err := store.RemoveExpired(testCase.retention, func(string) time.Duration { return testCase.minElapsed })
		files, freedBlockCount := must(store.ListFiles()), int(usedBytes-store.Account.GetUsedBytes())/vfs.BlockSize
		if err != nil || len(files) != testCase.expectedCount || freedBlockCount != 5-len(files) {
			t.Fatalf("%+v: RemoveExpired = %v, left %d files and freed %d blocks", testCase, err, len(files), freedBlockCount)
		}
		durable := store.FS.(*memfs.FS).CloneDurable()
		newest := must(Parse(must(vfs.ReadFile(durable, path.Join(Directory, files[len(files)-1].Name))), testNetwork))
		if checkpoint := newest.GetLastCheckpoint(); checkpoint.Log.StartedAt != 4 || checkpoint.Time != time.Hour {
			t.Errorf("the last durable checkpoint is %+v, expected that of log 4 after an hour", checkpoint)
		}
	}
}

func TestAppendRefusesAShortenedFile(t *testing.T) {
	store := writeLogs(t, 1)
	if err := store.Append(newTestEncoder(0).SignCheckpoint(0), must(store.ListFiles())[0].Size+1); err == nil {
		t.Error("Append left a gap in the file, expected an error")
	}
}

// FuzzParseSignedEntry reaches the decoders of bodies, which signatures shield from arbitrary files.
func FuzzParseSignedEntry(f *testing.F) {
	f.Add(byte(kindMember), make([]byte, 33))
	f.Add(byte(kindHeads), []byte{2: 1, 7: 1, headRowSize - 1: 0})
	f.Add(byte(kindTakeover), []byte{2: 1, 10: 1})
	f.Add(byte(kindWitnessed), []byte{2: 1, referenceSize + proof.NotaryCheckpointSize - 1: 0})
	f.Add(byte(kindHeader), []byte(magic))
	f.Fuzz(func(t *testing.T, kind byte, body []byte) {
		encoder, member := newTestEncoder(0), placement.Position{1}
		encoder.AddMember(identity.Certificate{Position: member}, StateJoining)
		encoder.addEntry(kind, body)
		update := encoder.SignCheckpoint(0)
		log, err := Parse(update.Content, testNetwork)
		if err != nil {
			return
		}
		log.CheckGroup(Batch{Group: placement.Group{member}, Proofs: []proof.Proof{{Checkpoints: []proof.NotaryCheckpoint{update.Checkpoint}}}})
		for position := range log.WalkMembers() {
			if heads := log.ListHeads(position); len(heads) > 0 && (position != member || !heads[0].IsValid()) {
				t.Errorf("the log has the heads %v of %s, expected only valid ones of its member", heads, position)
			}
		}
	})
}

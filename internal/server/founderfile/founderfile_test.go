package founderfile

import (
	"bytes"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/memberbase"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/quota"
	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership/membertable"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership/statefile"
)

var (
	testAuthority   = identity.DeriveKey(identity.Seed{1})
	testCertificate = identity.IssueCertificate(testAuthority, identity.PublicKey{0xff}, placement.Position{1})
)

// createNetwork returns a network that lists the founders with the keys 0, 1 and 2, and their base of three pages.
var createNetwork = sync.OnceValues(func() (*identity.Network, []byte) {
	network := &identity.Network{Authority: testAuthority.Public(), Hour: identity.Duration(time.Hour)}
	addresses := slices.Repeat([]string{strings.Repeat("a", identity.MaxAddressLength)}, identity.MaxAddressCount)
	for index, position := range placement.SpreadPositions(150) {
		network.Founders = append(network.Founders, identity.NewFounder(testAuthority, identity.IssueCertificate(testAuthority, identity.PublicKey{byte(index)}, position), addresses))
	}
	content, err := memberbase.SignFounders(network, testAuthority, 3)
	if err != nil {
		panic(err)
	}
	return network, content
})

func newServer(t testing.TB, content []byte) Server {
	base, err := memberbase.Open(content, memberbase.ComputeHash(content), nil)
	requireSuccess(t, err)
	return Server{Authority: testAuthority.Public(), Base: base, IsKeyRevoked: func(key identity.PublicKey) bool { return key == identity.PublicKey{0xee} }}
}

func requireSuccess(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func alterLastByte(content []byte) []byte {
	altered := bytes.Clone(content)
	altered[len(altered)-1]++
	return altered
}

// fakeMembers is a transport to the members for whose keys it has a function.
type fakeMembers struct {
	transport.Transport
	handlers  map[identity.PublicKey]func(*wire.GetFounders) transport.Message
	callCount atomic.Int64
}

func (m *fakeMembers) Call(peer transport.Peer, _ transport.Class, request transport.Message, _ time.Duration, done func(transport.Message, error)) {
	m.callCount.Add(1)
	if handle := m.handlers[peer.PublicKey]; handle != nil {
		done(wire.Handle(request, handle), nil)
	} else {
		done(transport.Message{}, transport.ErrUnreachable)
	}
}

type fixture struct {
	Config
	t         *testing.T
	directory string
	content   []byte
	members   *fakeMembers
}

func newFixture(t *testing.T) *fixture {
	network, content := createNetwork()
	f := &fixture{t: t, directory: t.TempDir(), content: content}
	f.members = &fakeMembers{handlers: map[identity.PublicKey]func(*wire.GetFounders) transport.Message{}}
	filesystem, err := vfs.NewOS(f.directory)
	requireSuccess(t, err)
	f.Config = Config{FS: filesystem, DataDirectory: f.directory, Logger: slog.New(slog.DiscardHandler), Network: network, Certificate: testCertificate, Transport: f.members}
	return f
}

func (f *fixture) addMember(keyByte byte, content []byte) {
	server := newServer(f.t, content)
	f.members.handlers[identity.PublicKey{keyByte}] = func(request *wire.GetFounders) transport.Message {
		return server.HandleGetFounders(testCertificate.PublicKey, request)
	}
}

func (f *fixture) requireInstalled() {
	f.t.Helper()
	base, err := Load(f.t.Context(), f.Config)
	requireSuccess(f.t, err)
	saved, err := os.ReadFile(filepath.Join(f.directory, Name))
	if err != nil || !bytes.Equal(saved, f.content) || !bytes.Equal(base.CopyContent(), f.content) {
		f.t.Fatalf("the base or the file of %d bytes, with error %v, is not the signed one of %d bytes", len(saved), err, len(f.content))
	}
}

// requireFailure also requires that the file is unchanged.
func (f *fixture) requireFailure(expectedText string) {
	f.t.Helper()
	path := filepath.Join(f.directory, Name)
	previous, _ := os.ReadFile(path) // A missing file has no content.
	if _, err := Load(f.t.Context(), f.Config); err == nil || !strings.Contains(err.Error(), expectedText) {
		f.t.Fatalf("Load returned error %v, expected %q", err, expectedText)
	}
	if current, _ := os.ReadFile(path); !bytes.Equal(current, previous) {
		f.t.Fatalf("a failed Load has replaced the file of %d bytes by %d", len(previous), len(current))
	}
}

func TestDamagedFileIsReplacedWithoutAWriteToItsLinks(t *testing.T) {
	_, content := createNetwork()
	for _, damaged := range [][]byte{{}, content[:len(content)-1], alterLastByte(content), append(slices.Clip(content), 0)} {
		f, otherLink := newFixture(t), filepath.Join(t.TempDir(), Name)
		requireSuccess(t, errors.Join(os.WriteFile(otherLink, damaged, 0o644), os.Link(otherLink, filepath.Join(f.directory, Name))))
		f.requireFailure("copy it from the authority or any member")
		f.addMember(2, content)
		f.requireInstalled()
		if actual, err := os.ReadFile(otherLink); err != nil || !bytes.Equal(actual, damaged) {
			t.Errorf("another link of the damaged file has %d bytes and error %v, expected no change", len(actual), err)
		}
		callCount := f.members.callCount.Load()
		if f.requireInstalled(); f.members.callCount.Load() != callCount {
			t.Error("a start with an intact file has sent requests")
		}
	}
}

func TestFileBesideTheNetworkFileIsVerified(t *testing.T) {
	f, published := newFixture(t), t.TempDir()
	f.NetworkPath = filepath.Join(published, "network.json")
	for expectedText, content := range map[string][]byte{"has 5 bytes": f.content[:5], "has SHA-256": alterLastByte(f.content)} {
		requireSuccess(t, os.WriteFile(filepath.Join(published, Name), content, 0o644))
		f.requireFailure(expectedText)
	}
	requireSuccess(t, os.WriteFile(filepath.Join(published, Name), f.content, 0o644))
	f.requireInstalled()
	if founders, err := ListFounders(published, f.Network); err != nil || len(founders) != 150 {
		t.Errorf("ListFounders returned %d founders and error %v, expected 150", len(founders), err)
	}
}

func TestFetchOutlastsLyingMembers(t *testing.T) {
	f := newFixture(t)
	f.addMember(0, alterLastByte(f.content))
	f.requireFailure("none of 3 members")
	clear(f.members.handlers)
	f.members.handlers[identity.PublicKey{1}] = func(*wire.GetFounders) transport.Message {
		return transport.Message{Kind: uint8(wire.StatusOK), Body: make([]byte, 100)}
	}
	f.members.callCount.Store(0)
	if f.requireFailure("none of 3 members"); f.members.callCount.Load() != 4 {
		t.Errorf("a member with short pages has caused %d calls, expected 3 probes and 1 page", f.members.callCount.Load())
	}
	// The contact answers its probe only once the liar has sent its last page.
	liarFinished, server, liar := make(chan struct{}), newServer(t, f.content), newServer(t, alterLastByte(f.content))
	f.members.handlers[identity.PublicKey{1}] = func(request *wire.GetFounders) transport.Message {
		if request.Offset == 2*wire.FoundersPageSize {
			close(liarFinished)
		}
		return liar.HandleGetFounders(testCertificate.PublicKey, request)
	}
	f.Contacts = []transport.Peer{{PublicKey: identity.PublicKey{9}}}
	f.members.handlers[identity.PublicKey{9}] = func(request *wire.GetFounders) transport.Message {
		<-liarFinished
		return server.HandleGetFounders(testCertificate.PublicKey, request)
	}
	f.requireInstalled()
}

func TestSymbolicLinkIsFollowed(t *testing.T) {
	f, target := newFixture(t), filepath.Join(t.TempDir(), Name)
	requireSuccess(t, errors.Join(os.WriteFile(target, f.content, 0o644), os.Symlink(target, filepath.Join(f.directory, Name))))
	f.requireInstalled()
}

// saveTable saves a table of authority. Its base, its table file and its log have the members with the keys 0xa0, 0xa1 and 0xa2.
func (f *fixture) saveTable(authority identity.PublicKey) {
	createState := func(keyByte byte) statefile.State {
		certificate := identity.IssueCertificate(testAuthority, identity.PublicKey{keyByte}, placement.Position{keyByte})
		return statefile.State{Authority: &authority, Generation: 1, Members: []membertable.SavedMember{{Member: new(identity.NewFounder(testAuthority, certificate, nil))}}}
	}
	account, accountErr := quota.Open(f.FS, 1<<30)
	content, err := memberbase.EncodeFounders(1, []identity.Member{*createState(0xa0).Members[0].Member})
	requireSuccess(f.t, errors.Join(accountErr, err))
	table, log := createState(0xa1), statefile.New(f.FS, account, "log")
	table.Base = new(memberbase.ComputeHash(content))
	requireSuccess(f.t, errors.Join(
		f.FS.MakeDirectory(statefile.Directory), statefile.WriteBase(f.FS, account, content, *table.Base, false),
		statefile.New(f.FS, account, "table").ReplaceState(table), log.ResetLog(), log.AppendEntry(createState(0xa2)),
	))
}

func TestSavedMembersSupplyTheFileAfterTheFoundersHaveLeft(t *testing.T) {
	for _, keyByte := range []byte{0xa0, 0xa1, 0xa2} {
		f := newFixture(t)
		f.addMember(keyByte, f.content)
		f.requireFailure("none of 3 members")
		f.saveTable(testAuthority.Public())
		f.requireInstalled()
	}
}

func TestFileOfAnotherNetworksDirectoryIsKept(t *testing.T) {
	f := newFixture(t)
	f.addMember(0, f.content)
	f.saveTable(identity.PublicKey{1})
	requireSuccess(t, os.WriteFile(filepath.Join(f.directory, Name), alterLastByte(f.content), 0o644))
	f.requireFailure("belongs to another network")
}

type fullFS struct{ vfs.FS }

func (fullFS) Create(string) (vfs.File, error) { return nil, syscall.ENOSPC }

func TestNodeWithAFullDiskGetsTheBase(t *testing.T) {
	f := newFixture(t)
	f.FS = fullFS{f.FS}
	f.addMember(0, f.content)
	if base, err := Load(t.Context(), f.Config); err != nil || memberbase.CheckFounders(f.Network, base) != nil {
		t.Errorf("Load returned error %v, expected the base", err)
	}
}

func TestOnlyAdmittedKeysGetPages(t *testing.T) {
	_, content := createNetwork()
	server, revokedKey := newServer(t, content), identity.PublicKey{0xee}
	for name, testCase := range map[string]struct {
		sender      identity.PublicKey
		certificate identity.Certificate
	}{
		"another key's certificate": {identity.PublicKey{5}, testCertificate},
		"another network":           {testCertificate.PublicKey, identity.IssueCertificate(identity.GenerateKey(), testCertificate.PublicKey, placement.Position{})},
		"a revoked key":             {revokedKey, identity.IssueCertificate(testAuthority, revokedKey, placement.Position{})},
	} {
		if reply := server.HandleGetFounders(testCase.sender, &wire.GetFounders{Certificate: testCase.certificate}); wire.Status(reply.Kind) != wire.StatusUnknownPeer {
			t.Errorf("%s: the reply has status %q and %d bytes", name, wire.Status(reply.Kind), len(reply.Body))
		}
	}
	server.Base = nil
	if reply := server.HandleGetFounders(testCertificate.PublicKey, &wire.GetFounders{Certificate: testCertificate}); wire.Status(reply.Kind) != wire.StatusNotHeld {
		t.Errorf("without a base the reply has status %q", wire.Status(reply.Kind))
	}
}

func FuzzHandleGetFounders(f *testing.F) {
	_, content := createNetwork()
	server := newServer(f, content)
	for _, offset := range []uint32{0, uint32(len(content) - 1), 1<<32 - 1} {
		f.Add(wire.Encode(wire.MethodGetFounders, &wire.GetFounders{Certificate: testCertificate, Offset: offset}).Header)
	}
	f.Fuzz(func(t *testing.T, header []byte) {
		wire.Handle(transport.Message{Header: header}, func(request *wire.GetFounders) transport.Message {
			reply := server.HandleGetFounders(testCertificate.PublicKey, request)
			if len(reply.Body) > wire.FoundersPageSize || len(reply.Body) > 0 && !bytes.HasPrefix(content[request.Offset:], reply.Body) {
				t.Errorf("the %d bytes for offset %d are not a page of the base", len(reply.Body), request.Offset)
			}
			return reply
		})
	})
}

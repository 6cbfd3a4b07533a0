// Package founderfile opens, fetches and serves the file of a network's founders, which a large network's file names by its hash.
//
// Invariants:
//   - Only content with the hash that the authority has signed is returned or saved.
//   - The file is replaced by a rename and never written in place, because it may be a hard link that other nodes have mapped.
package founderfile

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/memberbase"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership/statefile"
)

// Name is that of the file, in the directory of the network file.
const Name = "founders.base"

// Config has the dependencies of Load.
type Config struct {
	// FS is rooted at the data directory.
	FS          vfs.FS
	Logger      *slog.Logger
	Network     *identity.Network
	Certificate identity.Certificate
	// DataDirectory is the path of FS. NetworkPath, unless empty, is that of a network file outside it.
	DataDirectory, NetworkPath string
	Transport                  transport.Transport
	// Contacts are members to ask besides the listed founders and those of the saved member table.
	Contacts []transport.Peer
}

// Load returns the base that the network file names, or nil if it names none. It replaces a missing or damaged file by the one
// beside NetworkPath, or else by that of a member.
func Load(ctx context.Context, config Config) (*memberbase.Base, error) {
	named := config.Network.FoundersBase
	if named == nil {
		return nil, nil
	}
	hash := memberbase.Hash(named.SHA256)
	base, loadErr := statefile.MapBase(config.FS, Name, hash)
	if loadErr == nil {
		return base, nil
	}
	savedMembers, err := sampleSavedMembers(config)
	if err != nil {
		return nil, err
	}
	config.Contacts = slices.Concat(config.Contacts, savedMembers)
	if statefile.IsFatalLoadError(loadErr) { // FS follows no symbolic link out of the data directory.
		base, _ = readBase(config.DataDirectory, named) // loadErr has the cause of any other failure.
	}
	if base == nil && config.NetworkPath != "" {
		base, err = readBase(filepath.Dir(config.NetworkPath), named)
		loadErr = errors.Join(loadErr, err)
	}
	if base == nil {
		config.Logger.Warn("fetching the founders' file from a member", "size_bytes", named.SizeBytes, "cause", loadErr)
		if base, err = fetchBase(ctx, config); err != nil {
			return nil, fmt.Errorf("the node needs %s with SHA-256 %s; copy it from the authority or any member into the data directory, "+
				"or add a running member to peers.bootstrap:\n%w", Name, hash, errors.Join(loadErr, err))
		}
	}
	if err := vfs.ReplaceFile(config.FS, Name, base.CopyContent()); err != nil { // A node with a full or failed disk must still start.
		config.Logger.Warn("cannot save the founders' file, so the next start needs it again", "error", err)
		return base, nil
	}
	return statefile.MapBase(config.FS, Name, hash) // A mapping is outside the Go heap.
}

func readBase(directory string, named *identity.FoundersBase) (*memberbase.Base, error) {
	path := filepath.Join(directory, Name)
	if info, err := os.Stat(path); err == nil && info.Size() != int64(named.SizeBytes) {
		return nil, fmt.Errorf("%s has %d bytes, expected %d", path, info.Size(), named.SizeBytes)
	}
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	base, err := memberbase.Open(content, memberbase.Hash(named.SHA256), nil)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return base, nil
}

// ListFounders returns every founder of network, whose file is in directory.
func ListFounders(directory string, network *identity.Network) ([]identity.Member, error) {
	if network.FoundersBase == nil {
		return network.Founders, nil
	}
	base, err := readBase(directory, network.FoundersBase)
	if err != nil {
		return nil, err
	}
	founders := make([]identity.Member, base.Len())
	for slot := range founders {
		founder, err := base.DecodeMember(slot)
		if err != nil {
			return nil, err
		}
		founders[slot] = *founder
	}
	return founders, nil
}

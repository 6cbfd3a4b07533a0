package statements

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync/atomic"

	"github.com/fenwick-commons/fenwick/internal/core/codec"
	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/platform/quota"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
)

// fileName ends with the format version. The content is the list of statements, whose signatures reveal any damage.
const fileName = "statements-1"

// setFile is the saved copy of a set.
type setFile struct {
	fs      vfs.FS
	account *quota.Account
	// savedSet is what the next start would load.
	savedSet atomic.Pointer[identity.StatementSet]

	mutex     sched.Mutex // protects the file and sizeBytes
	sizeBytes int64
}

// openSetFile returns the file, and the set of its statements and those of the network file. It skips a damaged file,
// because the first heartbeat repairs the set.
func openSetFile(config Config) (*setFile, *identity.StatementSet, error) {
	file := &setFile{fs: config.FS, account: config.Account, mutex: sched.NewMutex(config.Runtime)}
	var saved []identity.Statement
	switch content, err := vfs.ReadFile(config.FS, fileName); {
	case errors.Is(err, fs.ErrNotExist):
	case err != nil:
		return nil, nil, err
	default:
		file.sizeBytes = int64(len(content))
		saved, err = decodeStatements(content, config.Network.Authority)
		if err != nil {
			config.Logger.Warn("skipped a damaged file", "file", fileName, "error", err)
		}
	}
	set := identity.NewStatementSet(slices.Concat(config.Network.Statements, saved))
	file.savedSet.Store(set)
	return file, set, nil
}

func decodeStatements(content []byte, authority identity.PublicKey) (statements []identity.Statement, _ error) {
	if err := codec.Decode(content, &statements); err != nil {
		return nil, err
	}
	for index := range statements {
		if err := statements[index].Verify(authority); err != nil {
			return nil, err
		}
	}
	return statements, nil
}

func (f *setFile) has(set *identity.StatementSet) bool { return f.savedSet.Load() == set }

// save makes the result of getSet durable. It calls that under its mutex, so an older set never replaces a newer one.
func (f *setFile) save(getSet func() *identity.StatementSet) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	set := getSet()
	if f.has(set) {
		return nil
	}
	if err := f.account.ReplaceFile(f.fs, fileName, codec.Encode(new(set.ListAll())), &f.sizeBytes); err != nil {
		return fmt.Errorf("save %s: %w", fileName, err)
	}
	f.savedSet.Store(set)
	return nil
}

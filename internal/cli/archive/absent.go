package archive

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync"
	"syscall"

	"github.com/fenwick-commons/fenwick/client"
	"github.com/fenwick-commons/fenwick/internal/storage/tree"
)

// absentEntries reports the entries of a tree that are missing, withheld or invalid, or that the output cannot take. No rerun gets past those, so the command continues without them.
type absentEntries struct {
	progress *progress

	mutex      sync.Mutex // Protects the fields below.
	entryCount int
	firstErr   error
}

// permanentEntryErrors concern only one entry. The system's errors are for a name, a link or a size that the output's filesystem refuses.
var permanentEntryErrors = []error{
	client.ErrNotFound, client.ErrWithheld, tree.ErrInvalid,
	fs.ErrExist, fs.ErrPermission, syscall.ENOENT, syscall.ENAMETOOLONG, syscall.EINVAL, syscall.EILSEQ, syscall.EFBIG, errors.ErrUnsupported, syscall.EMLINK,
}

// handleFailure is a tree.FailureHandler.
func (a *absentEntries) handleFailure(err error) error {
	if !slices.ContainsFunc(permanentEntryErrors, func(target error) bool { return errors.Is(err, target) }) {
		return fmt.Errorf("stopped early: %w", err)
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.entryCount, a.firstErr = a.entryCount+1, cmp.Or(a.firstErr, err)
	a.progress.printMessage("left out: %v", err)
	return nil
}

// getError returns nil if no entry was left out.
func (a *absentEntries) getError() error {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.firstErr == nil {
		return nil
	}
	return fmt.Errorf("%d entries were left out, first: %w", a.entryCount, a.firstErr)
}

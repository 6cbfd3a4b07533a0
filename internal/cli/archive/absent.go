package archive

import (
	"cmp"
	"errors"
	"fmt"
	"sync"

	"github.com/fenwick-commons/fenwick/client"
)

// absentEntries reports the entries of a tree that are missing or withheld. No rerun gets past those, so the command continues without them.
type absentEntries struct {
	progress *progress

	mutex      sync.Mutex // Protects the fields below.
	entryCount int
	firstErr   error
}

// handleFailure is a tree.FailureHandler.
func (a *absentEntries) handleFailure(err error) error {
	if !errors.Is(err, client.ErrNotFound) && !errors.Is(err, client.ErrWithheld) {
		return err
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
	return fmt.Errorf("%d entries are missing or withheld, first: %w", a.entryCount, a.firstErr)
}

package tokens

import (
	"errors"
	"io/fs"
	"os"
	"sync"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/platform/textfile"
)

// absenceLifetime is how long requests without a token rely on the finding that no list exists.
const absenceLifetime = 20 * time.Millisecond

// lookupTimeout is how long they wait for the next finding. Afterwards the disk counts as hung, and so as without a new list.
const lookupTimeout = time.Second

// Registry is a node's view of a Directory. It is safe for concurrent use, and a nil Registry has no tokens.
type Registry struct {
	directory Directory
	listPath  string
	statFile  func(path string) (fs.FileInfo, error)

	listMutex sync.Mutex // protects the fields up to activeTokens, and is never held during I/O
	// absentUntil is when the next request looks for a list that has never existed. lookup is not nil while one does.
	absentUntil    time.Time
	lookup         *listLookup
	hasListExisted bool
	// loadedFile is the version of the list from which activeTokens is, or nil. activeTokens is replaced, never modified.
	loadedFile   fs.FileInfo
	activeTokens map[record.Key]Token

	usageMutex sync.Mutex // protects usages and the usage files
	usages     map[record.Key]Usage
}

// NewRegistry performs no I/O.
func NewRegistry(directory Directory) *Registry {
	return &Registry{directory: directory, listPath: directory.getPath(listFileName), statFile: os.Stat, usages: map[record.Key]Usage{}}
}

// listLookup is a stat in progress, for which other requests wait.
type listLookup struct {
	isDone   chan struct{}
	deadline time.Time
}

// checkRequirement returns whether a token is required, or else a lookup with which the caller must find that out and which it must end.
// There is one at a time, so a hung disk blocks only one caller.
func (r *Registry) checkRequirement() (isRequired bool, lookup *listLookup) {
	requestedAt := time.Now()
	r.listMutex.Lock()
	defer r.listMutex.Unlock()
	for !r.hasListExisted && !requestedAt.Before(r.absentUntil) {
		current := r.lookup
		if current == nil {
			r.lookup = &listLookup{make(chan struct{}), time.Now().Add(lookupTimeout)}
			return false, r.lookup
		} else if !time.Now().Before(current.deadline) {
			return r.absentUntil.IsZero(), nil
		}
		r.listMutex.Unlock()
		select {
		case <-current.isDone:
		case <-time.After(time.Until(current.deadline)):
		}
		r.listMutex.Lock()
	}
	return r.hasListExisted, nil
}

// FindToken returns the active token with secret, or nil. isRequired reports that a token has ever been created.
// A command's change applies to the next call. That costs a stat, which a call without a secret seldom needs.
func (r *Registry) FindToken(secret string) (token *Token, isRequired bool, err error) {
	if r == nil {
		return nil, false, nil
	}
	var lookup *listLookup
	if secret == "" {
		if isRequired, lookup = r.checkRequirement(); lookup == nil {
			return nil, isRequired, nil
		}
	}
	startedAt := time.Now()
	info, err := r.statFile(r.listPath)
	hasListExisted := r.recordLookup(lookup, startedAt, err)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, hasListExisted, nil // A list that disappears must not open the gateway.
	} else if err != nil || secret == "" {
		return nil, true, err
	}
	activeTokens, err := r.loadActiveTokens(info)
	if found, isFound := activeTokens[record.ComputeKey([]byte(secret))]; isFound {
		return &found, true, nil
	}
	return nil, true, err
}

// recordLookup takes the result of a stat of the list that began at startedAt, and ends lookup unless that is nil.
func (r *Registry) recordLookup(lookup *listLookup, startedAt time.Time, statErr error) (hasListExisted bool) {
	r.listMutex.Lock()
	defer r.listMutex.Unlock()
	if r.absentUntil = (time.Time{}); lookup != nil {
		close(lookup.isDone)
		r.lookup = nil
	}
	r.hasListExisted = r.hasListExisted || statErr == nil
	if !r.hasListExisted && errors.Is(statErr, fs.ErrNotExist) {
		r.absentUntil = startedAt.Add(absenceLifetime)
	}
	return r.hasListExisted
}

// loadActiveTokens returns the tokens of the list with the version info, or of a later one.
func (r *Registry) loadActiveTokens(info fs.FileInfo) (map[record.Key]Token, error) {
	r.listMutex.Lock()
	loadedFile, activeTokens := r.loadedFile, r.activeTokens
	r.listMutex.Unlock()
	if textfile.IsSameVersion(loadedFile, info) {
		return activeTokens, nil
	}
	list, err := r.directory.ListTokens()
	if err != nil {
		return nil, err
	}
	activeTokens = map[record.Key]Token{}
	for _, listed := range list {
		if !listed.IsRevoked() {
			activeTokens[listed.SecretHash] = listed
		}
	}
	r.listMutex.Lock()
	defer r.listMutex.Unlock()
	r.loadedFile, r.activeTokens = info, activeTokens // If this replaces a later version, the next call loads that again.
	return activeTokens, nil
}

// ChargeUpload adds a record of size bytes to the usage of token, or returns a *QuotaError.
// The caller calls refund if the upload fails.
func (r *Registry) ChargeUpload(token Token, size int, now time.Time) (refund func(), err error) {
	chargedBytes := int64(max(size, MinChargeBytes))
	r.usageMutex.Lock()
	defer r.usageMutex.Unlock()
	usage, err := r.loadUsage(token, now)
	if err != nil {
		return nil, err
	}
	if token.QuotaBytes > 0 && chargedBytes > token.QuotaBytes-usage.UsedBytes {
		r.usages[token.SecretHash] = usage // It keeps a period that advance has moved back.
		return nil, &QuotaError{Token: token, Usage: usage, ChargedBytes: chargedBytes}
	}
	usage.UsedBytes += chargedBytes
	if err := r.directory.writeUsage(token, usage); err != nil {
		return nil, err
	}
	r.usages[token.SecretHash] = usage
	return func() { r.refundUpload(token, usage.PeriodStart, chargedBytes) }, nil
}

func (r *Registry) refundUpload(token Token, periodStart time.Time, chargedBytes int64) {
	r.usageMutex.Lock()
	defer r.usageMutex.Unlock()
	if usage := r.usages[token.SecretHash]; usage.PeriodStart.Equal(periodStart) {
		usage.UsedBytes -= chargedBytes
		r.usages[token.SecretHash] = usage
		_ = r.directory.writeUsage(token, usage) // The next charge writes it again, and reports a failure.
	}
}

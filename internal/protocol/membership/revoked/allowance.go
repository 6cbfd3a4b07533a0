package revoked

import (
	"errors"
	"fmt"
	"log/slog"
	"slices"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership/statefile"
)

// allowanceStepCount is the number of saves in which a revoked key uses its allowance up. A restart forfeits the rest of a step.
const allowanceStepCount = 64

// ErrAllowanceUsed means that a revoked key may hand over no more records.
var ErrAllowanceUsed = errors.New("the revoked key has used its allowance")

// Allowances limits what each revoked key can store on this disk, across restarts. It has a file of its own,
// which the operator deletes to renew the allowances.
type Allowances struct {
	logger *slog.Logger

	mutex sched.Mutex // protects the fields below
	file  *statefile.File
	// saved is the content of file. Each of its counts is at least that in usedBytes.
	saved     []statefile.AllowanceCharge
	usedBytes map[identity.PublicKey]int64
	isLogged  map[identity.PublicKey]bool
}

// LoadAllowances returns the allowances that file has.
func LoadAllowances(runtime sched.Runtime, logger *slog.Logger, file *statefile.File) (*Allowances, error) {
	a := &Allowances{
		logger: logger, mutex: sched.NewMutex(runtime), file: file,
		usedBytes: map[identity.PublicKey]int64{}, isLogged: map[identity.PublicKey]bool{},
	}
	state, err := a.file.LoadState()
	if statefile.IsFatalLoadError(err) {
		return nil, err
	} else if err != nil {
		a.logger.Warn("skipped a damaged membership file", "error", err)
	}
	a.saved = state.AllowanceCharges
	for _, charge := range a.saved {
		a.usedBytes[charge.PublicKey] = charge.ByteCount
	}
	return a, nil
}

// ChargeBytes durably counts byteCount against publicKey. It returns ErrAllowanceUsed if the sum would exceed limit.
func (a *Allowances) ChargeBytes(publicKey identity.PublicKey, byteCount, limit int64) error {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	usedBytes := a.usedBytes[publicKey] + byteCount
	if usedBytes > limit {
		if !a.isLogged[publicKey] {
			a.isLogged[publicKey] = true
			a.logger.Warn("a revoked key has used its hand-over allowance; unless it is stolen, stop this node and delete the file to renew it",
				"public_key", publicKey, "limit_bytes", limit, "file", a.file.Name)
		}
		return ErrAllowanceUsed
	}
	isOwn := func(charge statefile.AllowanceCharge) bool { return charge.PublicKey == publicKey }
	if index := slices.IndexFunc(a.saved, isOwn); index < 0 || a.saved[index].ByteCount < usedBytes {
		charges := append(slices.DeleteFunc(slices.Clone(a.saved), isOwn), statefile.AllowanceCharge{PublicKey: publicKey, ByteCount: usedBytes + limit/allowanceStepCount})
		if err := a.file.ReplaceState(statefile.State{AllowanceCharges: charges}); err != nil {
			return fmt.Errorf("save %s: %w", a.file.Name, err)
		}
		a.saved = charges
	}
	a.usedBytes[publicKey] = usedBytes
	return nil
}

// RefundBytes undoes a ChargeBytes for a record that was not stored.
func (a *Allowances) RefundBytes(publicKey identity.PublicKey, byteCount int64) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.usedBytes[publicKey] -= byteCount
}

package tokens

import "time"

// ReadRemainingBytes returns what is left at now of the quota of token, which must have one.
func (r *Registry) ReadRemainingBytes(token Token, now time.Time) (int64, error) {
	r.usageMutex.Lock()
	defer r.usageMutex.Unlock()
	usage, err := r.loadUsage(token, now)
	return max(0, token.QuotaBytes-usage.UsedBytes), err
}

// loadUsage returns the usage of token in the period that contains now. It requires usageMutex.
func (r *Registry) loadUsage(token Token, now time.Time) (Usage, error) {
	if usage, isLoaded := r.usages[token.SecretHash]; isLoaded {
		return usage.advance(token, now), nil
	}
	return r.directory.ReadUsage(token, now)
}

package tokens

import (
	"errors"
	"fmt"
	"os"
	"time"
)

// MinChargeBytes is the least that a record counts towards a quota, because each takes an index entry on 7 nodes.
const MinChargeBytes = 256

// Usage is what a token has uploaded since PeriodStart.
type Usage struct {
	PeriodStart time.Time
	UsedBytes   int64
}

// QuotaError reports an upload that would exceed a token's quota.
type QuotaError struct {
	Token        Token
	Usage        Usage
	ChargedBytes int64
}

// GetResetTime returns the end of the current period, or false if the quota is a total.
func (e *QuotaError) GetResetTime() (time.Time, bool) {
	return e.Usage.PeriodStart.Add(time.Duration(e.Token.Period)), e.Token.Period != 0
}

func (e *QuotaError) Error() string {
	remedy := "ask the gateway's operator to raise it"
	if resetTime, hasPeriod := e.GetResetTime(); hasPeriod {
		remedy = "it resets at " + resetTime.UTC().Format(time.RFC3339)
	}
	return fmt.Sprintf("token %q has used %d bytes, and %d more exceed its quota of %d bytes; %s",
		e.Token.Name, e.Usage.UsedBytes, e.ChargedBytes, e.Token.QuotaBytes, remedy)
}

// advance returns u, or an empty usage if a later period of token contains now.
// The usage of a future period, which a clock that was ahead has left, moves to the current one.
func (u Usage) advance(token Token, now time.Time) Usage {
	period, elapsed := time.Duration(token.Period), now.Sub(u.PeriodStart)
	if period > 0 && elapsed <= -period {
		u.PeriodStart = u.PeriodStart.Add((elapsed + 1).Truncate(period) - period)
	}
	if period == 0 || elapsed < period {
		return u
	}
	return Usage{PeriodStart: u.PeriodStart.Add(elapsed.Truncate(period))}
}

// encode returns text of a fixed length, so that one write within a sector replaces the previous value.
func (u Usage) encode() []byte {
	return fmt.Appendf(nil, "%20d %20d\n", u.PeriodStart.UnixNano(), u.UsedBytes)
}

func (d Directory) getUsagePath(token Token) string {
	return d.getPath(token.SecretHash.String()[:32] + ".usage")
}

// ReadUsage returns the usage of token in the period that contains now.
func (d Directory) ReadUsage(token Token, now time.Time) (Usage, error) {
	content, err := os.ReadFile(d.getUsagePath(token))
	if err != nil {
		return Usage{}, fmt.Errorf("read the usage of token %q: %w", token.Name, err)
	}
	var startNanoseconds, usedBytes int64
	if _, err := fmt.Sscan(string(content), &startNanoseconds, &usedBytes); err != nil {
		return Usage{}, fmt.Errorf("parse %s, the usage of token %q: %w", d.getUsagePath(token), token.Name, err)
	}
	return Usage{time.Unix(0, startNanoseconds), usedBytes}.advance(token, now), nil
}

// writeUsage does not sync. The value survives a kill, and a power loss loses what the kernel has not written back.
func (d Directory) writeUsage(token Token, usage Usage) error {
	file, err := os.OpenFile(d.getUsagePath(token), os.O_WRONLY, 0)
	if err == nil {
		_, err = file.Write(usage.encode())
		err = errors.Join(err, file.Close())
	}
	if err != nil {
		return fmt.Errorf("save the usage of token %q: %w", token.Name, err)
	}
	return nil
}

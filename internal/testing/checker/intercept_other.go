//go:build !linux

package checker

import "time"

// resumeUntilWrite leaves the process stopped, because only Linux can stop it from within a write.
func resumeUntilWrite(int, string, time.Duration) (bool, error) { return false, nil }

package store

import (
	"errors"

	"github.com/fenwick-commons/fenwick/internal/storage/store/segment"
)

// IsCorruption reports whether err is from a read that returned every byte of a copy, and found them wrong. After any other error the copy may be intact.
func IsCorruption(err error) bool { return errors.Is(err, segment.ErrChecksum) }

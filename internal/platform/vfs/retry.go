package vfs

import (
	"errors"
	"syscall"
)

const lookupAttemptCount = 5

// RetryLookup calls lookup, which opens, lists or describes name, again after EIO. An error that it returns has proved lasting.
func RetryLookup[Result any](lookup func(name string) (Result, error), name string) (Result, error) {
	result, err := lookup(name)
	for count := 1; count < lookupAttemptCount && errors.Is(err, syscall.EIO); count++ {
		result, err = lookup(name)
	}
	return result, err
}

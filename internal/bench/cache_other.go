//go:build !linux

package bench

import (
	"errors"
	"fmt"
)

func evictPageCache(directory string) error {
	return fmt.Errorf("evict %s from the page cache: %w", directory, errors.ErrUnsupported)
}

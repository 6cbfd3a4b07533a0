//go:build !linux

package sockowner

import (
	"errors"
	"net/netip"
)

// FindUserID returns errors.ErrUnsupported.
func FindUserID(_, _ netip.AddrPort) (int, error) { return 0, errors.ErrUnsupported }

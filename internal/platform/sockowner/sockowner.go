// Package sockowner asks the kernel which user owns a TCP socket of this network namespace.
package sockowner

import "errors"

// ErrNoOwner means that no process has such a socket open.
var ErrNoOwner = errors.New("no process of this machine has the socket open")

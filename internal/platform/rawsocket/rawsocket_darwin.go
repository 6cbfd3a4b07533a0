package rawsocket

import "net"

// Wrap returns conn, because macOS allows system calls only through its C library.
func Wrap(conn net.Conn) net.Conn { return conn }

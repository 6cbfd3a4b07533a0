package sockowner

import (
	"errors"
	"net"
	"net/netip"
	"os"
	"testing"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func toAddrPort(address net.Addr) netip.AddrPort { return address.(*net.TCPAddr).AddrPort() }

func TestFindUserID(t *testing.T) {
	for _, address := range []string{"127.0.0.1:0", "[::1]:0"} {
		t.Run(address, func(t *testing.T) {
			listener, err := net.Listen("tcp", address)
			if err != nil {
				t.Skip(err)
			}
			defer listener.Close()
			connection := must(net.Dial("tcp", listener.Addr().String()))
			client, server := toAddrPort(connection.LocalAddr()), toAddrPort(listener.Addr())
			must(0, connection.(*net.TCPConn).CloseWrite())
			if userID, err := FindUserID(client, server); userID != os.Geteuid() || err != nil {
				t.Errorf("FindUserID() = %d, %v; expected %d", userID, err, os.Geteuid())
			}
			unconnected := netip.AddrPortFrom(server.Addr(), 1)
			if _, err := FindUserID(server, unconnected); !errors.Is(err, ErrNoOwner) {
				t.Errorf("FindUserID() = %v for the address of a listener, expected ErrNoOwner", err)
			}
			if _, err := FindUserID(client, unconnected); !errors.Is(err, os.ErrNotExist) {
				t.Errorf("FindUserID() = %v without a socket, expected ENOENT", err)
			}
			must(0, connection.Close())
			if _, err := FindUserID(client, server); !errors.Is(err, ErrNoOwner) {
				t.Errorf("FindUserID() = %v for a closed socket, expected ErrNoOwner", err)
			}
		})
	}
}

func BenchmarkFindUserID(b *testing.B) {
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	connection := must(net.Dial("tcp", listener.Addr().String()))
	defer connection.Close()
	for b.Loop() {
		must(FindUserID(toAddrPort(connection.LocalAddr()), toAddrPort(listener.Addr())))
	}
}

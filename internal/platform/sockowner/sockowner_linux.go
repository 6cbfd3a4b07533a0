package sockowner

import (
	"encoding/binary"
	"fmt"
	"math"
	"net/netip"
	"os"

	"golang.org/x/sys/unix"
)

// socketID is inet_diag_sockid of sock_diag(7). Ports and addresses are big-endian.
type socketID struct {
	SourcePort, DestinationPort [2]byte
	Source, Destination         [16]byte
	Interface                   uint32
	Cookie                      uint64
}

// request is a netlink message with an inet_diag_req_v2.
type request struct {
	Header           unix.NlMsghdr
	Family, Protocol uint8
	_                [2]byte
	States           uint32
	ID               socketID
}

// reply is a netlink message with an inet_diag_msg.
type reply struct {
	Header unix.NlMsghdr
	// ErrorCode is a negative errno if Header.Type is NLMSG_ERROR.
	ErrorCode     int32
	ID            socketID
	_             [3]uint32
	UserID, Inode uint32
}

// FindUserID returns the user that created the TCP socket which is bound to source and connected to destination.
// It is one lookup in the kernel's hash table. /proc/net/tcp would list every socket, and can skip one.
func FindUserID(source, destination netip.AddrPort) (int, error) {
	const anyCookie = math.MaxUint64
	query := request{Family: unix.AF_INET6, Protocol: unix.IPPROTO_TCP, ID: socketID{Cookie: anyCookie}}
	query.Header = unix.NlMsghdr{Len: uint32(binary.Size(query)), Type: unix.SOCK_DIAG_BY_FAMILY, Flags: unix.NLM_F_REQUEST}
	if source.Addr().Unmap().Is4() {
		query.Family = unix.AF_INET
	}
	binary.BigEndian.PutUint16(query.ID.SourcePort[:], source.Port())
	binary.BigEndian.PutUint16(query.ID.DestinationPort[:], destination.Port())
	copy(query.ID.Source[:], source.Addr().Unmap().AsSlice())
	copy(query.ID.Destination[:], destination.Addr().Unmap().AsSlice())
	found, err := sendRequest(query)
	switch {
	case err != nil:
		return 0, fmt.Errorf("sock_diag: %w", err)
	case found.Header.Type == unix.NLMSG_ERROR:
		return 0, fmt.Errorf("sock_diag: %w", unix.Errno(-found.ErrorCode))
	// A closed socket has no inode, and reports user 0. Without a match, the kernel returns a listener on source.
	case found.Inode == 0 || found.ID.DestinationPort != query.ID.DestinationPort:
		return 0, ErrNoOwner
	}
	return int(found.UserID), nil
}

// sendRequest does not block, because the kernel replies within the write.
func sendRequest(query request) (found reply, _ error) {
	descriptor, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, unix.NETLINK_SOCK_DIAG)
	if err != nil {
		return found, err
	}
	socket := os.NewFile(uintptr(descriptor), "netlink")
	defer socket.Close()
	if err := binary.Write(socket, binary.NativeEndian, query); err != nil {
		return found, err
	}
	// The read discards the attributes that follow. An error quotes the request, and so is no shorter than a reply.
	err = binary.Read(socket, binary.NativeEndian, &found)
	return found, err
}

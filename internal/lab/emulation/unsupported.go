//go:build !linux

package emulation

import (
	"errors"
	"net/netip"
)

var errUnsupported = errors.New("emulated hardware and page cache eviction need Linux")

// Network and Host cannot be created on this system. The Linux files document the functions below.
type (
	Network struct{}
	Host    struct{}
)

func AdoptOrphans() error                                  { return errUnsupported }
func AddLoopbackAddress(netip.Addr) error                  { return errUnsupported }
func Isolate() error                                       { return errUnsupported }
func EvictPageCache(string) error                          { return errUnsupported }
func NewNetwork() (*Network, error)                        { return nil, errUnsupported }
func (*Network) AddHost(string, int64) (*Host, error)      { return nil, errUnsupported }
func (*Network) Close() error                              { return errUnsupported }
func (*Host) GetAddress() netip.Addr                       { return netip.Addr{} }
func (*Host) GetDiskCounters() (DiskCounters, error)       { return DiskCounters{}, errUnsupported }
func (*Host) RunCommand(string, ...string) (string, error) { return "", errUnsupported }
func (*Host) SetHardware(Hardware) error                   { return errUnsupported }
func (*Host) Close() error                                 { return errUnsupported }

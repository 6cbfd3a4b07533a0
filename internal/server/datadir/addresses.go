package datadir

import (
	"errors"
	"fmt"
	"net"
	"slices"

	"github.com/multiformats/go-multiaddr"
)

var hostProtocols = []int{multiaddr.P_IP4, multiaddr.P_IP6, multiaddr.P_DNS, multiaddr.P_DNS4, multiaddr.P_DNS6}

// ValidateAddresses checks that the TCP transport can dial each multiaddress. name labels them in the error.
func ValidateAddresses(name string, addresses []string) error {
	return validateEach(name, addresses, checkDialAddress)
}

func validateEach(name string, addresses []string, check func(multiaddr.Multiaddr) error) error {
	for _, text := range addresses {
		address, err := multiaddr.NewMultiaddr(text)
		if err == nil {
			err = check(slices.DeleteFunc(address, func(part multiaddr.Component) bool { return part.Code() == multiaddr.P_IP6ZONE }))
		}
		if err != nil {
			return fmt.Errorf("%s: expected a multiaddress such as /ip4/192.0.2.1/tcp/7420, found %.300q: %w", name, text, err)
		}
	}
	return nil
}

func checkListenAddress(address multiaddr.Multiaddr) error {
	if len(address) < 2 || !slices.Contains(hostProtocols, address[0].Code()) || address[1].Code() != multiaddr.P_TCP {
		return errors.New("it needs a host and a TCP port")
	}
	for _, part := range address[2:] {
		if part.Code() != multiaddr.P_P2P && part.Code() != multiaddr.P_CIRCUIT {
			return fmt.Errorf("the protocol %s is not supported", part.Protocol().Name)
		}
	}
	return nil
}

func checkDialAddress(address multiaddr.Multiaddr) error {
	if len(address) > 0 && address[0].Code() == multiaddr.P_DNSADDR { // It resolves to whole addresses.
		return nil
	}
	if err := checkListenAddress(address); err != nil {
		return err
	}
	switch host := net.ParseIP(address[0].Value()); {
	case host.IsUnspecified() || host.IsMulticast() || host.Equal(net.IPv4bcast):
		return fmt.Errorf("no peer can dial the host %s", host)
	case address[1].Value() == "0":
		return errors.New("no peer can dial port 0")
	}
	return nil
}

//go:build linux

package nat

import (
	"encoding/xml"
	"fmt"
	"net"
	"net/http"
	"os/exec"
	"strings"
)

const (
	upnpDevice      = "urn:schemas-upnp-org:device:WANConnectionDevice:1"
	upnpService     = "urn:schemas-upnp-org:service:WANIPConnection:1"
	upnpAddress     = gatewayIP + ":5000"
	upnpDescription = `<root xmlns="urn:schemas-upnp-org:device-1-0"><device><serviceList><service><serviceType>` + upnpService +
		`</serviceType><controlURL>/control</controlURL></service></serviceList></device></root>`
)

// startUPnPServer starts a minimal Internet gateway device with the external address publicIP, which maps ports with nftables.
func startUPnPServer(publicIP string) error {
	lan, err := net.InterfaceByName("lan")
	if err != nil {
		return err
	}
	searches, err := net.ListenMulticastUDP("udp4", lan, &net.UDPAddr{IP: net.IPv4(239, 255, 255, 250), Port: 1900})
	if err != nil {
		return err
	}
	listener, err := net.Listen("tcp", upnpAddress)
	if err != nil {
		return err
	}
	http.HandleFunc("GET /", func(writer http.ResponseWriter, _ *http.Request) { _, _ = fmt.Fprint(writer, upnpDescription) })
	http.HandleFunc("POST /control", func(writer http.ResponseWriter, request *http.Request) {
		if err := executeUPnPAction(request); err != nil {
			http.Error(writer, err.Error(), http.StatusInternalServerError)
			return
		}
		_, _ = fmt.Fprintf(writer, `<s:Envelope xmlns:s="http://schemas.xmlsoap.org/soap/envelope/"><s:Body><Response>
			<NewRSIPAvailable>0</NewRSIPAvailable><NewNATEnabled>1</NewNATEnabled><NewExternalIPAddress>%s</NewExternalIPAddress>
			</Response></s:Body></s:Envelope>`, publicIP)
	})
	go func() { _ = http.Serve(listener, nil) }()
	go func() {
		for search := make([]byte, 1500); ; {
			size, client, _ := searches.ReadFromUDP(search)
			if strings.Contains(string(search[:size]), upnpDevice) {
				_, _ = searches.WriteToUDP(fmt.Appendf(nil, "HTTP/1.1 200 OK\r\nST: %s\r\nUSN: uuid:router\r\nLOCATION: http://%s/\r\n\r\n", upnpDevice, upnpAddress), client)
			}
		}
	}()
	return nil
}

func executeUPnPAction(request *http.Request) error {
	var envelope struct {
		Mapping *struct {
			NewExternalPort, NewInternalPort int
			NewInternalClient                string
		} `xml:"Body>AddPortMapping"`
	}
	if err := xml.NewDecoder(request.Body).Decode(&envelope); err != nil || envelope.Mapping == nil {
		return err
	}
	mapping := envelope.Mapping
	return exec.Command("nft", fmt.Sprintf("add rule ip router prerouting iifname wan tcp dport %d dnat to %s:%d",
		mapping.NewExternalPort, mapping.NewInternalClient, mapping.NewInternalPort)).Run()
}

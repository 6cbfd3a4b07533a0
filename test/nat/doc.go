// Package nat tests the transport and whole nodes in separate processes on networks made of Linux network namespaces: behind NAT,
// on slow links, and with paused or powered-off peers. No namespace has a route to the host or beyond.
// The tests skip with -short, without root, and without ip, tc, ss or nft.
package nat

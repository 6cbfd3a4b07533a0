package rpc

import "github.com/fenwick-commons/fenwick/internal/peer/wire"

// GetCallCounts returns the number of requests sent to other nodes, by the name of their method. It omits zeros.
func (c *Client) GetCallCounts() map[string]int64 {
	counts := map[string]int64{}
	for method := range c.callCounts {
		if count := c.callCounts[method].Load(); count > 0 {
			counts[wire.Method(method).String()] = count
		}
	}
	return counts
}

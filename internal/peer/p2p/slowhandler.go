package p2p

import (
	"time"

	"github.com/fenwick-commons/fenwick/internal/peer/transport"
)

// runHandler returns the handler's reply to request, and sends the reports that header.flags asks for.
func (c *connection) runHandler(header frameHeader, request transport.Message) transport.Message {
	if header.flags == flagReportSlowHandler {
		reported := make(chan struct{})
		timer := time.AfterFunc(transport.ProgressInterval, func() {
			c.sendHandlerReport(frameHandlerRunning, header.callID)
			close(reported)
		})
		defer func() {
			if !timer.Stop() {
				<-reported
				c.sendHandlerReport(frameHandlerReturned, header.callID)
			}
		}()
	}
	return (*c.transport.handler.Load())(c.remote.key, header.lane.getClass(), request)
}

func (c *connection) sendHandlerReport(report frameType, callID uint32) {
	if _, isDropped := c.transport.applyFilter(c.remote.key); !isDropped {
		c.sendSignal(frameHeader{frameType: report, callID: callID})
	}
}

func (r *receiver) receiveHandlerReport(header frameHeader) {
	if isDropped, _ := r.transport.applyFilter(r.remote.key); isDropped {
		return
	}
	r.remote.mutex.Lock()
	call := r.findCallLocked(header.callID)
	r.remote.mutex.Unlock()
	if call != nil && call.message.OnSlowHandler != nil {
		call.message.OnSlowHandler(header.frameType == frameHandlerRunning)
	}
}

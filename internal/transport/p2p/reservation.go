package p2p

import (
	"time"

	"github.com/libp2p/go-libp2p/p2p/host/autorelay"
)

// A relay states the expiry of a reservation by its own wall clock, and libp2p's client compares that with the local one twice:
// it refuses a reservation that seems expired, and renews one only when it seems about to expire.

// reservationLifetime exceeds any plausible difference between two wall clocks. A reservation ends with its connection.
const reservationLifetime = 250 * 365 * 24 * time.Hour

// renewalEpoch is later than every expiry.
var renewalEpoch = time.Date(9000, time.January, 1, 0, 0, 0, 0, time.UTC)

// renewalClock is monotonic and starts at renewalEpoch, so the client renews at each of its checks, once a minute.
// That restores a reservation that a relay has dropped while the connection stayed open.
type renewalClock struct{}

func (renewalClock) Now() time.Time { return renewalEpoch.Add(readClock()) }

func (c renewalClock) Since(start time.Time) time.Duration { return c.Now().Sub(start) }

func (c renewalClock) InstantTimer(deadline time.Time) autorelay.InstantTimer {
	expired := make(chan time.Time, 1)
	return renewalTimer{expired: expired, Timer: time.AfterFunc(deadline.Sub(c.Now()), func() {
		select {
		case expired <- c.Now():
		default:
		}
	})}
}

type renewalTimer struct {
	*time.Timer
	expired chan time.Time
}

func (t renewalTimer) Ch() <-chan time.Time { return t.expired }

func (t renewalTimer) Reset(deadline time.Time) bool {
	return t.Timer.Reset(deadline.Sub(renewalClock{}.Now()))
}

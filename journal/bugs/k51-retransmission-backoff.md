# K51: reads stalled for 3.7 s after a packet outage had ended

Found by a tester, a model that did not write the code, at 42cce5c. The outage lasted 7 s.

**Cause.** TCP doubles its retransmission timeout, and new calls queued on a connection whose next attempt was seconds away.

**Fix.** While calls are in flight, a connection is checked every 250 ms. After 3 lost retransmissions it is retired: its calls stay, and new ones dial.
A paused peer's kernel acknowledges, so its connection stays. A connection that carries circuits stays too, because ending it would fail their calls. macOS has no `TCP_INFO`, and keeps the old behaviour.

**Rejected.** `TCP_RTO_MAX_MS` needs Linux 6.15, and a cap of 1 s would retransmit needlessly on a link whose queue is longer.

**Test.** `TestConnectionInRetransmissionBackoffTakesNoNewCalls`.

**Cost.** One handshake for each pair that was in use during an outage of over 1.4 s.

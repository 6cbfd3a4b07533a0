# K22: one paused relay failed writes on nodes that had a second one

Found by a tester, a model that did not write the code, at 42cce5c. Over a third of the writes failed while one of two relays was paused.

**Cause.** The relay's kernel kept acknowledging, so no circuit timed out. A new dial would not have helped: libp2p's circuit client tries a peer's relays one at a time, and waits a minute for each.

**Fix.** A node pings each relay that it uses. After 7 s of silence it retires all circuits through it, idle ones included, and gives up its reservation there.
Each circuit is dialed by its own client, 500 ms apart, silent relays last. A circuit whose ping stays unanswered for 10 s is also retired, which covers a relay that answers but does not forward.

**Rejected.** A timeout on each circuit alone fails the first call of every pair that was idle during the pause.

**Tests.** `TestIdleCircuitThroughPausedRelayIsReplaced`, `TestDialDoesNotWaitForPausedRelay`, `TestSilentCircuitIsRetired`; `TestRelayedNetworkSurvivesTheLossOfARelay` in `test/nat`.

**Cost.** One ping every 4 s to each idle relay in use. Writes that start in the first 7 s of the pause can still fail: 4 of 30 in the first 10 s of one run.

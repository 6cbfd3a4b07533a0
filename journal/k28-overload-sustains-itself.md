# K28: an overload sustained itself (partly fixed)

- **Found by** a tester, a model that did not write the code, at 42cce5c.
- **Symptom.** After a pause of 15% of 160 nodes on 2 cores, with no requests, 32 rings needed over 2 minutes to vote again.
- **Cause.** A queue makes heartbeats and pings more frequent. A partial round that times out adds a full one, a node without a lease retries faster than it renews, and every late reply causes a ping. Once the queue exceeds the timeouts, no reply reports the congestion. Merging records was only 3% of the profile.
- **Fix.** Those timeouts and retries grow with the congestion. A timeout counts as a late reply if the peer's own ping or heartbeat has arrived meanwhile.
- **Measured** with 32 of 160 processes paused, on a machine with other load: 53 s and over 123 s with the fix, 113 s and over 123 s without it. That is too few runs to show a gain on real processes.
- **What did not work.** A longer wait in the full rounds of a node with a lease helped in the model, but the one real run with 24 paused had five times as many lapses. A window of 16 for the comparisons of complete cells changed nothing. A lapse still restarts the catch-up of every ring, because the node may have missed writes on each.
- **Test.** `TestOverloadEndsAfterAPause`, in which no member votes within two scaled hours without the fix. `TestOverloadOfABusyProcessorEndsInTime` is expected to fail: with about half of the processor in use before the pause, recovery still takes over two scaled hours.
- **Cost.** Under congestion, background work notices a stalled peer up to 20 s later. After a cut in one direction, which looks like a congestion, a lease can start up to 20 s later.

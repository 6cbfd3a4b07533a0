# K136: the congestion signal vanished above 4,096 peers

- **Found by** a model that did not write the code, by reading and with a unit test. 1,000 processes cannot show it.
- **Cause.** A full health table was cleared, with the panel's idle round trips, so the next congested reply became the baseline. The test of the fix showed a second cause: the first ping of each new peer counted as a sample without any delay, and among 40,000 members most pings are first ones.
- **Fix.** A full table keeps the recipients of the last 1,024 heartbeats. A slow first reply sets the peer's baseline and is no sample.
- **Not built.** A least-recently-used table drops the panel too: 100 reads a second name 4,096 peers long before the next heartbeat.
- **Result.** With replies delayed by 6 s among 41,000 peers, the congestion was 0 and is now above 3 s, the test's bound.
- **Test.** `TestCongestionOutlastsRequestsToManyPeers`.

# A slow relay between members fails large uploads

- **Found by** a tester, a model that did not write the code, at 2442449. The circuits between 10 homes used one relay of 500 kB/s. A `put` of 4 files of 4 MB saved none, through a gateway with unlimited direct connections.
- **Cause.** Members pass the parts to each other, here through the relay. A member gets the whole record only after a scatter that has ended in time.
- **Failed attempt.** Sending whole copies after half of the timeout passed the test. But a late scatter looks the same on a slow uplink: in the simulator, 1 MiB at 60 kB/s then got 503 instead of being saved in 17.5 s. A fix needs members that report a part's arrival apart from its forwarding.
- **Test.** `TestLargeUploadBypassesASlowRelayBetweenMembers`.

**Fixed** by that report, with [the flow controller](../decisions/flow-control.md).

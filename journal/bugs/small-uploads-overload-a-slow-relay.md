# Small uploads overload a slow relay

- **Found by** a tester, a model that did not write the code, at 2442449. With one of 2 relays limited to 500 kB/s, a home's default `put` of 60 kB files left 83 of 200, and 90 of 300, unsaved. It passed with `--parallel 8`, and at 1,250 kB/s.
- **Cause.** After 2 receipts [the other copies count as sent](k27-small-upload-collapse.md). Those 2 take a fast path, so every upload is admitted, and the other copies time out in the relay's queue.
- **Failed attempt.** Keeping the turn until 5 copies have arrived saved all 300 files in 3 of 3 runs. But slow members then pass for a full uplink: `TestSlowMembersDoNotLookLikeAFullLink` saved 84 of 400 writes. A fix needs admission for each path.
- **Test.** `TestSmallUploadsDoNotOverloadASlowRelay`.

**Fixed** by the path windows of [the flow controller](../decisions/flow-control.md).

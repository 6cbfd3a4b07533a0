# K125, K127: the gateway's own files failed or hung unnoticed

- **Found by** models that did not write the code, with three scripts and by reading.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| With a hung disk, 64 of 64 uploads with a named token had no response after 45 s, and later ones got 429 | The handler wrote the usage and the access log without a timeout | At most 4 such calls run, each for 5 s. While one is overdue, uploads that need one get 503 at once. An overdue charge is reversed. | `TestHungAccessLogRefusesUploadsAndChargesNothing` |
| An access log that did not open failed 100 of 100 uploads, with health "ok" | Only its directory was checked | The start opens it. Later failures of it, the tokens or the denylist show in the health. | `TestAccessLogThatDoesNotOpenStopsTheStart`, `TestFailedFilesShowInTheHealth` |
| All clients behind a proxy that writes `ADDRESS:PORT` shared one rate limit | Only a bare address was parsed | Both forms are | `TestForwardedAddressMayHaveAPort` |
| `token update --quota 0` removed the limit | Zero is stored for "unlimited" | It is an error, and `unlimited` is accepted | `test/cluster/public_test.go` |
| With `trust_local_users`, a request could pass while another looked for the first token | It relied on the earlier finding | It waits for the lookup, up to 1 s | `TestRequestDuringALookupSeesTheFirstToken` |
| A clock that was briefly ahead stopped a quota's resets | The period started in the future | Its usage moves to the current period | `TestQuotaResetsAfterAClockThatWasAhead` |

- **Option that failed, by reasoning.** Refusing to start for any error of the access log would stop a node whose disk is full.
- **Cost.** Two more goroutines for each upload with a named token. One of 1 kB takes 328 to 360 µs of the gateway's processor, against 287 to 333 µs at 4e29e7c6 (two runs each).
  A later profile gives the goroutines, channels and timers about 3% of that time. Reusing the goroutines gained nothing (322 and 317 µs against 302 and 317), and was dropped.
- **Limit.** These problems are in the node's own status and metrics, not in `network status`.

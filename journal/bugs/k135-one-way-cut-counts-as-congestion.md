# K135: a one-way cut counted as congestion

- **Found by** a model that did not write the code, in a check of recorded requests. During a one-way cut to half of the members, a gateway shed reads whose groups it could reach. After a cut to all of them, it shed reads for 3 s more.
- **Cause.** A ping's timeout counted as a queueing delay whenever that peer's own pings arrived. The estimate grew geometrically, and fell only after a second of short delays, which each further timeout interrupted. The [earlier fix](stale-congestion.md#after-a-partition) covers only cuts in both directions.
- **Fix.** The latest reply that shows either a queue or none decides. A timeout that a prompt reply has overtaken is no sample. A prompt reply also takes back what timeouts have added since the last late ping or heartbeat.
- **Not built.** Resetting the whole estimate at a prompt reply: an overloaded network has those too.
- **Result.**

  | Script | Before | After |
  | --- | --- | --- |
  | `reads_during_one_way_cut.py` | 23 of 264 reads got 429 | 0 of 1,346 |
  | `reads_after_one_way_cut.py` | 61 of 300 got 429; 126 took over 1 s, up to 5.8 s after the heal | 0 of 1,500; 19 took over 1 s, up to 0.8 s after it |

- **Cost.** A node with one prompt peer, such as one on its own LAN, measures a queue beyond the timeouts only from the late replies that still arrive. While a cut to all peers lasts, it still counts as congestion, because it looks like a full uplink.
- **Tests.** `TestTimeoutsBesidePromptRepliesAreNoCongestion`, `TestPromptReplyTakesBackTheTimeoutsOfACut`.

# Copies for paused members escaped the upload budget

- **Found by** a model that did not write the code. With 2 members of each group paused, one `put` with 16 MiB in flight took a gateway from 37 MiB to over 690.
- **Cause.** An upload leaves the gateway's budget at its fifth receipt, but the other calls keep their bodies until they time out. The only limit was 128 MiB for each peer.
- **Fix.** The writes to all stalled peers share 32 MiB. Beyond that a write is not sent, and counts as missed, so the member gets a hint and fetches the record.
- **Not built.** Sending nothing to a stalled peer would turn each short stall into a repair. A limit for each peer grows with the number of paused ones.
- **Result.** The peak of `paused_members_hold_uploads.py` was 1,249 MiB before, and is 342 MiB after, with 2,160 and 2,040 MB uploaded in 25 s (one run each, on shared cores).
- **Cost.** While paused members hold the 32 MiB, a member that stalls briefly misses the writes of that time too. An upload that needs its receipt retries.
- **Left.** A member that answers pings but has a slow downlink can still hold up to 128 MiB. That follows from the code, and was not run.
- **Test.** `TestWritesForStalledPeersHoldBoundedMemory`.

# K27: a default `put` of small files collapsed on a home uplink

- **Found by** a tester, a model that did not write the code, at 42cce5c. `small_upload_collapse.py`.
- **Cause.** A write gave its turn up at the first receipt, with up to 6 copies still queued. Attempts then outlasted their 4 s, and each retry queued 7 more copies without admission.
- **Fix.** Each receipt releases one copy, and the quorum the rest. An attempt that times out on a saturated uplink is extended, and a retry is admitted like a new write.
- **Test.** `TestSaturatedLink`.
- **Cost.** A write holds the turn of its missing copies for up to 3 times as long as its other receipts took.
- **Failed attempt.** At first the turn lasted until the fifth receipt. A second tester showed that one slow disk beside two stopped members then passed for a slow link, and two thirds of the uploads got 429.
  After two receipts, the other copies now count as sent at 3 times the latest one's latency: `TestSlowMembersDoNotLookLikeAFullLink`.

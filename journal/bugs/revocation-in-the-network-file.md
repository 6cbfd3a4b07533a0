# A revocation in the network file hid the revoked member's records

A tester, a model that did not write the code, found it by reading, and confirmed it on processes at e6934d51. A start merged the file's revocations with the saved table, so the first view already lacked the member, and the ledger never named it as a former holder.

In each run, 10 records had 5 holders. One was revoked, and 4 lost their copies.

| How the other members learn of the revocation | Before | After |
| --- | --- | --- |
| By gossip from one of 19, after a clean restart | 503 | |
| From their files, at a clean restart | **404**: rule 2 counted 4 faulty holders | 503 |
| From their files, at the upgrade from a6acd1e | **404**: the saved history covered the revoked member | 503 |

While every start was suspect, rule 3 applied, which lists pending revocations. Clean starts removed that protection.

**Fix.** An established table is loaded as it was saved. The file's revocations follow the first view, as if gossip had brought them, so the ledger, the witnesses and the counts of missed removals all see a change.
Those counts were dropped after such a start, and now include the revocation: `TestGrantorCountsMissedRemovals` expects that.

**Test.** `TestRevocationInTheNetworkFileAddsAFormerHolder`, with a mutation. **Cost.** None.

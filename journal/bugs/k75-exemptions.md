# K75: exemptions of the simulator were wider than their arguments

- **Found by** a tester, a model that did not write the code, at 42cce5c, in [allowances.md](../decisions/allowances.md) and [unavoidable-results.md](../decisions/unavoidable-results.md).
- No change of the product can remove any of the four, so each was narrowed.

| Exemption | Why it stays | It also excused | Now |
| --- | --- | --- | --- |
| Discard of a duplicate | The kept copy can be destroyed after its last check. | Any discard until the next convergence, so also a store that checks no path | After the loss of a file, only the tombstones that are being synced or are queued. `TestLostFileExcusesOnlyQueuedTombstones` |
| Irreparable copy | Nobody can supply it, and P4 forbids its deletion. | Any damaged copy or lost file of that node, up to the same count | The keys that the node lists as damaged. `TestIrreparableCopyExcusesNoOtherKey` |
| A liar's receipt | It can pass any test, and then discard the record. | A member that had ever forged any claim about that key, such as a summary, also when it was honest again | A receipt forged for that key during that write. Other forged claims expire at a convergence without a liar. |
| Newcomer with dead contacts | It has no working address. | One whose contact was a joining or leaving member, or was known to one | No chain of contacts leads to a voting member. `TestOrphanHasNoChainOfContacts` |

`TestDefaultRingCount` runs 15 seeds on 32 rings in the default suite.

**Failed attempt.** At first a newcomer also had contact with a member that had it as a bootstrap peer. Seed 204000512 on 32 rings showed that this was wrong: a member with a lease dials none.

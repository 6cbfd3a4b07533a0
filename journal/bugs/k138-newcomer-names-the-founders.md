# K138: a node without a table named the founders as former holders

- **Found by** a model that did not write the code, at aa26e3ce.
- **Symptom.** A newcomer or an emptied disk beside a power loss raised `possible_loss` on 23 to 25 of 36 nodes, for a distant founder that was lost and repaired long before. Founders that had left counted as lost holders too.
- **Cause.** The step from the network file to the real table looked like the exit of every founder from nearly every group. No checkpoint covers a distant eviction.
- **Fix.** A node names no former holder for an exit before its table is established. It has not voted in those groups, and is suspect wherever it may have succeeded a real holder. The names had also protected distant founders by accident, which [K109](k109-evicted-holder-behind-newcomers.md) now does for all members.
- **Second fix.** A table that is restored from the network's first days is established, and still yields such names. Rule 3 now disregards a named eviction behind 7 original founders or covered activations.
  That rule has to hold after the loss of every list, so it cannot depend on a name. The radius of a recovery or an accepted loss is no evidence, and dismisses none. `TestEarlyBackupRevivesNoDistantFounder` and `TestNamedEvictionUnderRule3` show it.
- **Cost.** None measured.
- **Tests.** `TestEmptiedMemberNamesNoDistantFounder`, and a mutation. The tester's two scripts now end without an alarm, the second after 20 rounds.

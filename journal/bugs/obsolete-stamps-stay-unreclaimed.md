# An idle store kept an obsolete tombstone log

`fenwick bench deep` with 5 million records of 1 KiB never got past its copy of the store. [The first guess](../decisions/grouped-audits.md#a-deep-store), a lack of space, was wrong: the store reported 46,560 unreclaimed bytes forever.

A copied store verifies its segments and logs a new stamp for each. With 210 segments, that made over half of the log obsolete, which counts as unreclaimed. But only a removal or a rewrite woke the task that checkpoints the log.
A running node would have freed it at its next write. Every write to the log now wakes that task if a checkpoint is due. `TestLogIsCheckpointedAfterStampsAloneHaveMadeItObsolete` fails without that.

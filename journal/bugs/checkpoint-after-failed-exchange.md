# A node adopted a checkpoint although its table exchange had failed

- **Found by** a model that read the code. It was not reproduced on real processes.
- **Symptom.** After a partition, a proof could cite a recent checkpoint with an outdated member table, and an audit would contradict its honest pruner.
- **Cause.** After a gap the cache waited for the exchange of tables, but not for its success.
- **Fix.** It drops the checkpoints if the exchange fails. The next heartbeat offers them again.
- **Cost.** Until then the node's proofs cite older checkpoints, and may be unverified.
- **Test.** `TestCheckpointAfterAFailedExchangeIsDropped`.

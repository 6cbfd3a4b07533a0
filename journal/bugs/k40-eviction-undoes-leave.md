# K40: an eviction cancelled an accepted leave

- **Found by** a tester, a model that did not write the code, at 42cce5c.
- **Symptom.** A node that began to leave while it was cut off joined again after the heal.
- **Cause.** It adopted the evicted `active` record, and returned from that.
- **Fix.** An eviction applies to an incarnation, so `lifecycle.AdoptRecord` puts its votes on the node's own later record.
- **Test.** `TestEvictionKeepsAnUnannouncedLeave`.
- **Cost.** None.

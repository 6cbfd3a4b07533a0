# K6: an evicted holder was forgotten

- **Found by** a tester, a model that did not write the code, at 42cce5c.
- **Symptom.** After turnover and the loss of a group's disks, a saved record got 404 and no alarm, while an evicted member had its last copy.
- **Cause.** Rule 3 finds such members in the sources' tables, and members that joined after the eviction never got its tombstone.
- **Fix.** As for [K5](k5-old-table-revives-members.md). Evicted members nearby also stay in the table and out of the archive. P3 no longer depends on who remembers the member.
- **Order.** A node that has completed keys must count a pulled eviction as a former holder. During a start of the whole network nobody could resolve that, so it pulls only after its catch-up.
- **Test.** `TestNewcomersRememberAnEvictedHolder`, `TestNearbyEvictionsAreNotArchived`, `TestCatchUpPostponesThePull`.
- **Cost.** When a whole group loses its disks, missing keys there are unavailable until every evicted member nearby has returned or is revoked, however old its eviction.

# A large read that was still downloading at its deadline got 503

- **Found by** a tester, a model that did not write the code. 42cce5c has it too. Two reads of 4 MB through a downlink of 2 Mbit/s both got 503 after 25 s, with healthy members named as "not responding".
- **Cause.** The read treated the end of its time like a failed holder, and asked the others with no time left. Below 150 ms of congestion, their missing replies counted as an outage.
- **Fix.** A read whose download has received parts and is still running at the deadline fails with 429. Only the error changes. A download without any part, as from hung disks, still gives 503 on uncongested links.
- **Test.** `TestLargeReadErrorAtDeadline`, and a mutation.
- **Cost.** A read during which all holders' disks hang after its first part gets 429 instead of 503.

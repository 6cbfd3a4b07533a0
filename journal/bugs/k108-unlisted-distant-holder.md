# K108: 404 for the records of a distant holder that the group had not listed

- **Found by** a model that did not write the code, at aa26e3ce.
- **Symptom.** A returned holder with 290,000 keys, or one whose listing still ran, was paused. 6 to 10 of 10 reads of its records got 404.
- **Cause.** The group had completed its cell without the holder, which is [K109](k109-evicted-holder-behind-newcomers.md). And where its index of that holder was unfinished or full, only the record itself refuted the absent votes.
- **Fix.** A reader needs a miss from each holder that the group names, and answers 503 if one is silent or not in its view. A member withholds its vote if it would have to name over 16, or has no room for a holder.
- **Rejected, by reading.** A Bloom filter only moves the limit. A time limit for each holder gives the 404 again.
- **Cost.** While such a holder is silent and not evicted, missing keys in the ranges that it has claimed get 503. A dishonest member can so make missing keys unavailable outside its own groups, until it is revoked. It cannot hide a record.
- **Tests.** `TestCompleteGroupLearnsOfDistantHolders`, `TestHolderWithoutRoomWithholdsVotes`, and a mutation. Both forms of the tester's script now give 503 for 10 of 10 reads, and 200 after the pause.

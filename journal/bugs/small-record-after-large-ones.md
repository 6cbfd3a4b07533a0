# A full member skipped a small record that followed many large ones

- **Found by** a model that read the code while it fixed [a related bug](small-records-skipped.md). It was reproduced in the simulator, with large records that exist only in the key lists.
- **Symptom.** A member with room for 20 kB never fetched a record of that size, whose key followed 8 GiB of missing records of 4 MiB.
- **Cause.** A key list ended soon after the first job, of 1 GiB or 8,192 records, that did not fit whole. The member then noted the summary as listed.
- **Fix.** The list goes on while the member has room for any record. If it ends for lack of that, the member lists the cell again once it has any room.
- **Test.** `TestFullMemberFetchesSmallRecordAfterManyLargeOnes`, and a mutation.
- **Cost.** A full member reads one source's whole list of the differing ranges, where it used to stop early. The limit on the frequency of lists is unchanged.

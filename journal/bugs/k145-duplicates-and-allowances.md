# K145: duplicates used the allowance during a deferred repair

- **Found by** two models that did not write the code, with `duplicates_use_allowance.py`.
- **Cause.** The entry node asked one member, and took "not stored" or no answer for "new".
- **Fix.** A member's answer says whether it has fetched the range, in an appended field. The node asks the whole group if it has not, if it is silent, and before any refusal. Of 1,000 repeated records, 24 were charged and 17 to 39 refused; now none is.
- **Limit.** A complete member that has just missed the write, or one of aa26e3ce, can still cause a charge, but no refusal.
- **Cost.** A refused upload takes 8 small calls instead of 1.
- **Test.** `TestSavedRecordIsNeitherChargedNorRefused`, with two mutations.

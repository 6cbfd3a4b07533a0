# A hand-over spent its allowance on records that the network had

- **Found by** a simulator script, after a lead of a tester, a model that did not write the code.
- **Cause.** The revoked node sent records in key order. Its successors lack its whole range, so they used the allowance up, and then refused the records with no other copy. Only their logs said so.
- **Fix.** The records that no answering member of their group has go first. The revoked node's alarm names a member whose allowance is used. As before, the alarm lasts while any member refuses.
- **Test.** `TestAllowanceGoesToLastCopiesFirst`.
- **Cost.** Keys are offered up to twice. While no member of some group accepts its last copies, the other records wait.

# A relayed miss crashed the download that followed it

Seed 7202242 on 32 rings panicked at e6934d51 with a nil member in `stripe.Transfer`. A real node would have exited.

A read that requests first parts kept the ranked group as its list of peers. `askGroup` continued to use the same array for the members that it had not asked,
and removed from it those whose miss a relay had delivered. `slices.DeleteFunc` zeroes the tail of the array, so the kept list ended in nil.
The crash needs a large record, distant holders, a slow first holder, and two members of the group that lack the record, as just after a join.

The request for first parts now copies the list. `TestDownloadAfterRelayedMiss` panics without that.
A search for in-place deletions whose result does not replace their operand listed about 80 calls. The 15 whose operand is not plainly a new slice were read, and none has a second reader.

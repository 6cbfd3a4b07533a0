# A full disk joined two lines of the access log

A tester, a model that did not write the code, found it at 5fc3c642. The disk took half a line, and that upload was refused. After space was freed, the line of the next, accepted upload continued it, and so was not valid JSON.

**Fix.** A partial write is truncated away, under a mutex that the appends now share.

**Test.** `TestFullDiskLeavesNoPartialLineInTheAccessLog`. **Cost.** None: the kernel already serialized the appends.

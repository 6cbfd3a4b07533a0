# Uploads that waited for slow disks filled the gateway's budget

- **Found by** a model that read the code. With an fsync of 0.7 s on 4 of 10 processes and 900 uploads/s of 30 kB, 1,580 of 5,862 uploads to groups with 5 fast members got 429.
- **Cause.** An upload holds at least 64 KiB of the gateway's 256 MiB while it waits, for up to 25 s. Nothing bounded the share of those that wait for slow disks.
- **Fix.** Above 192 MiB, an upload is refused at once if 3 members of its group are each storing 16 MiB for this node.
- **Test.** `TestWritesToSlowDisksLeaveUploadBudgetToOtherGroups`. On processes, all 5,898 uploads to healthy groups were saved (1 run).
- **Cost.** A burst to slow disks is refused from 3,072 small uploads or 48 of 4 MiB, instead of 4,096 or 64.

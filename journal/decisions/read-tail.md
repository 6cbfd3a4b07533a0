# The tail of reads in a large network

## Where the time goes

On [1,000 nodes](full-size-baseline.md) without any event, read p99 was 704 ms. That is the median of the reads above 1 MB, which are 3% of all. **Most of it is TCP's slow start, and not the paused members.**

An idle connection carries 14, 28, 56 and 112 kB in its first round trips, and a new one starts 2 round trips later. With 3 connected holders, 1.7 MB need 5 round trips after the one for the size, which is 480 ms.
A paused member in the group, which 30% of the reads meet, added 80 to 130 ms to the mean of a large read, and 200 to the 90th percentile of those up to 300 kB.

## Method

56 emulated machines on 3 cores, with real TCP, 80 ms and 200 Mbit/s. One ring and `max_connections` = 14 leave a reader connected to 1.7 of the 6 other holders, and 3 nodes are paused at any time.
A temporary build behaved as above 200 members, had no cache, preferred large records, and drew each change at random for each read. So the other changes are on in half of each cell's reads.

Cells are the mean and the 90th percentile in ms, without and with the change. Each has 60 to 340 reads of one run, so a difference of means under 30 ms can be noise.

| Change | 65 to 300 kB, paused member | 0.3 to 1 MiB | The same, paused member | Over 1 MiB | The same, paused member |
| --- | --- | --- | --- | --- | --- |
| **A holder's window starts at 3 parts, or 1 before a handshake, and grows to 8** | 502, 906; 429, 639 | 571, 812; 516, 727 | 714, 949; 630, 851 | 720, 900; 688, 854 | 800, 1,103; 770, 934 |
| **A holder that has not answered the read comes last** | 495, 744; 437, 671 | 550, 790; 538, 755 | 686, 936; 666, 912 | 716, 922; 690, 841 | 803, 1,078; 763, 873 |
| **One holder for each 64 KiB** | 463, 667; 473, 716 | 572, 828; 515, 660 | 715, 957; 637, 836 | 720, 887; 688, 856 | 774, 942; 795, 956 |
| A holder without a reply is late after 200 ms | 482, 682; 456, 667 | 547, 788; 542, 754 | 684, 917; 666, 914 | 699, 865; 710, 905 | 813, 1,103; 759, 949 |
| Parts of 13 KiB instead of 32 | 450, 668; 483, 682 | 542, 751; 547, 788 | 659, 914; 697, 918 | 695, 846; 712, 927 | 790, 944; 779, 956 |
| **No parallel connections**, in an earlier run | | | | 729, 878; 728, 907 | 769, 923; 791, 1,009 |

The bold changes are kept.

- **Parallel connections** cost a read above 1 MiB up to 42 handshakes, 2.5 times the requests and 6% more bytes, and gained nothing. On 1,000 nodes such dials took about 7% of an idle gateway's CPU time. Up to 200 members they are reused, and stay.
- **The wider start** also used every connected holder for records below 300 kB. That repeated 6% more bytes for no gain, and was left out. It costs 2 or 3 more handshakes for a read of 0.3 to 1 MiB.
- **A silent holder** is late once a request that was sent half a round trip later has succeeded. A fixed time would hand over the parts that merely wait behind others on a slow downlink.

## All changes together, on busy gateways

In a further run, 5 gateways took all reads. Cells are the mean and the 90th percentile in ms, before and after, of 14 to 116 reads.

| Records | No paused member | A paused member |
| --- | --- | --- |
| 65 to 300 kB | 374, 571; 380, 595 | 510, 923; 373, 554 |
| 0.3 to 1 MiB | 578, 916; 543, 758 | 669, 1,116; 592, 970 |
| Over 1 MiB | 740, 950; 698, 895 | 786, 985; 730, 1,020 |

So a read above 1 MiB still takes about 0.7 s with so few connections. That run had too few reads to separate the rule for silent holders, or parts of 64 KiB. `TestSilentPeerIsLateOnceItIsOvertaken` shows the rule's gain in a model.

**Uploads** of 1 to 2 MiB had parallel connections in half of the cases. With them, 75 took a mean of 1,030 ms and a 90th percentile of 1,395. Without them, 72 took 923 and 1,024, although the slowest took 2,989 against 1,648.
The entry node and each relay dialed 6 connections to every target. Above 200 members no transfer does so now.

## Delays that grew with the load

- Under a congestion of 210 ms or more, a read postponed its hedge by 8 times the excess. It now hedges once later reads have overtaken it, and checks that every 250 ms. With all replies late by 0.5 s, a lost request costs under 2 s in all: `TestLatePingsDoNotPostponeAHedge`.
  Bounding that congestion by the latest replies changed nothing in that test, and was left out.
- The time of a handshake counted as a queue of parts, which triples the delay of their hedges. It is now left out.

## Unwritten keys

The connected members of the group were asked only after the [relay](cold-connections.md#relayed-misses) had answered. They are now asked together with it, which saves one round trip. The same members are asked as before.

# Comparing 224 cells

## Problem

A node compared 3 cells at a time, with one request per cell and member, and descended into differing ranges one request after another. By arithmetic, 224 cells that each lack a record then take 224 round trips, or 18 s at 80 ms, and 1,344 requests for summaries.
A hint, a departure or any stored record made a node compare its whole range, and a pass waited for its slowest cell.

## Changes

The "before" figures are by arithmetic, because the old code never ran on several rings. The others are counts from tests.

| Change | Before | After |
| --- | --- | --- |
| All cells start at once, and only one that differs takes a slot. 24 nodes, 32 rings, 80 ms, 238 cells, 58 records missing | Over 100 round trips | 5; 3 with the bulk downloader |
| Queries to one member wait 1 ms for each other, in the same run | 1,428 requests | 36 |
| Sub-summaries of one range share a request, and so do lists. A cell of 22,000 records that lacks 100 | Over 100 requests in sequence | At most 3 |
| A hint names its keys | 1,344 queries | 6 |

A departure starts comparisons only on the rings that it shares with the node.

The batcher lies below the comparison of a cell, instead of one task that runs rounds for many cells. So the fallback to nearby members, the descent, the polls of deferred cells and a join's pieces are batched by the same code, and a slow member delays only its own cells.
In a large network two nodes share few rings, so a request has about 4 queries and not 40.

## Store versions

The version exchange skipped a periodic comparison if no neighbour had stored anything. With 400 neighbours and any uploads, that never holds. Versions per ring would have needed a message of their own.
Instead each node caches a cell's summary until a record is stored under the same first key byte, or the count changes. An idle node sends as many requests as before, but with about 200 bytes per cell and member.
`TestCellIsScannedAgainOnlyAfterAPutThere` replaces `TestUnchangedStoresAreNotComparedAgain`.

## What failed

The first version added former holders per cell, and waited for a save of all of them after each undecided comparison. On 32 rings, with every member replaced beside a destroyed one, the saves filled the reserve and joins retried without end: 2 of 400 seeds had not finished after 14 minutes.
There is now one entry per member, and no wait. A restart before the save is a rollback, which the rules allow for anyway.

Starting all cells at once overloaded the start of a whole network; see [ring-catch-up.md](ring-catch-up.md).
The test of the round trips at first used a drawn tuning, and took 16 once that had parts of 48 bytes. It now uses the default, with the same limits.

An undecided cell still asks about 14 members at each retry, every 5 s. That is cheap on a real node, but 8 seeds of that case take 150 s on 8 cores.

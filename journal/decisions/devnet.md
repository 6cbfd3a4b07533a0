# Devnet: ports, process identity and partitions

Benchmarks, fault tests and the demo all run real processes, often several networks at once on one machine. A flaky runner
would look like a flaky product, so each mechanism below was chosen to have no race rather than a small one. The rejected
options were rejected by reasoning and not built, unless they have numbers.

## Ports

A stopped node must find its ports free when it restarts, and founders' addresses are signed into the network file before
any process runs.

| Option | Why not |
| --- | --- |
| Bind port 0, close, and hand the number to the node | The port is in the ephemeral range, so any outgoing connection can take it first. |
| Inherit the listening socket | libp2p's TCP transport binds its own. It also does nothing for a stopped node. |
| A random base port and a bind probe | Two networks of 1,000 nodes (3,000 ports each, of 16,384) overlap often, and a probe cannot see stopped nodes. |
| A machine-wide registry of port blocks | Needs shared state outside the directory, and a rule for expiring the claims of crashed runs. |
| **One random address in 127.0.0.0/8 per network** | Chosen. Two networks collide with probability 1 in 16 million, with no shared state. |

macOS has only 127.0.0.1 by default, so it gets the random base port and the probe.

## Process identity

A process id can be reused (`pid_max` is often 32,768, and a 1,000-node network has thousands of threads), and a zombie still
answers `kill -0`. Comparing start times needs code per operating system. Asking for the owner of the data directory's lock
fails when a test unmounts or replaces that directory, and has a gap between the fork and the lock.

Chosen: the runner locks the pid file and the child inherits the descriptor. The kernel releases the lock exactly when the
process dies, so "locked" means "this very process is alive".

## Partitions

Packet filters need root and are Linux-only, and a proxy per link would distort the benchmarks. So the transport has a filter,
and the question was how to change it in every process at once. A signal or an HTTP call needs an acknowledgement from each
node, which a paused node cannot give, and after SIGCONT it races with the first message.

Chosen: a JSON file of cuts, and a generation counter in a second file that every node maps into memory. The filter compares
the counter on each message (one atomic load) and rereads the cuts when it has changed. The command needs no reply from any
node, and its cost does not depend on the node count. Only devnet's configuration sets `debug.partition_file`.

The filter drops messages and not packets, so TCP handshakes still succeed across a cut. Tests of dial timeouts need a pause
or real machines.

## Process settings at 38d6836

Unless the environment sets them, a node gets `GODEBUG=memprofilerate=0`
and a `GOMAXPROCS` of twice its share of the cores, at least 5. Its timer slack is 250 µs. Above 8 nodes per core those are 2 and 1 ms, which keeps Go's monitor threads from taking the cores. Above 24, `GOMAXPROCS` is 1.
Such nodes also run at nice 10 in the caller's session, and share half of the machine's memory through `GOMEMLIMIT`, with at least 48 MiB each.

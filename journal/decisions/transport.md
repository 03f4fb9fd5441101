# Calls between nodes: Asio instead of gRPC

## The problem

A search of the whole history makes one call to every node. At 471 machines a count took 0.15-0.19 s, of which a
node's own work was about 10 ms. gRPC had been measured at 160-200 µs of the caller's processor for each call, against
18 µs for plain Asio, so the calls alone were half of that time.

Reading `Peers` showed a second cost that no profile had been taken of. A call that was silent for 12 ms set off a
ping, and at that size every call is. So a busy gateway pinged all nodes twenty times a second: several pings for
each search.

## Options

| | |
|---|---|
| Two levels of gateways | Not built. It divides the cost of a call instead of removing it, adds a hop, and a paused middle node takes a twentieth of the cluster with it |
| One long-lived gRPC stream to each node | Not built. It needs the same call numbers, deadlines and cancellations by hand as a socket does, and keeps gRPC's threads |
| OpenSSL directly on sockets | Not built. Larger reads and less memory for each connection, but a handshake state machine of our own |
| One `asio::ssl::stream` to each node (chosen) | About 500 lines behind the `Transport` interface, which did not change |

gRPC stays for etcd and inside Flight.

## What gRPC had done for us

| | Now |
|---|---|
| A ping not waiting behind a 4 MB write | Messages take turns in frames of 128 KiB, and `TCP_NOTSENT_LOWAT` keeps the kernel's queue short |
| Noticing a vanished machine | `TCP_USER_TIMEOUT` and keep-alives. Those also keep routes open on networks that forget idle ones |
| Cancelling | A message of its own. The first draft let the receiver forget a half-received message, which leaked it if a frame was being read just then. Now the sender says when it has dropped one |
| Large writes | Asio writes each 16 KiB record by itself, so the socket is corked around large messages |

## Figures

Forty machines holding 7.7 billion entries, the builds in turn on the same disks. One run each.

| Milliseconds, median | gRPC (`dd6874a`) | Asio, and [the new ledger](scatter.md#planning) |
|---|---|---|
| A search that matches nothing | 8.2 | 4.9-5.9 |
| A count of the standard search with vetoes | 19.7 | 12.3-12.8 |
| Its rows | 23.6 | 18.6-19.5 |
| A gateway's first search | 2,419 | 24, but it had loaded data, so was connected; 13 after a restart of a later build |

A round trip between these machines is about 2 ms, and a search makes two. The old build had taken 47 ms for those
rows on the machines of the earlier run, so half of the gain over the figure then in the manual is hardware.

On 300 machines with 20,500 segments, a search that matches nothing takes 17 ms, and a count 19-24 ms. It had been about
0.1 s. Flat fan-out is no longer the limit, so the second level stays unbuilt.

## A mistake

Pings now wait for twice the time that most calls take. That made them rare, and exposed a fault: the ping that ended a
pause nearly doubled the patience, and only further pings brought it down. A node paused again and again was noticed
after 0.6 s. It showed in the [comparison of hedging](scatter.md#stragglers) and in fetches at the same time;
[the cure](client-speed.md#a-paused-node-made-a-fetch-twice-as-slow) is to let the estimate decay.

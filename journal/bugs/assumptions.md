# The code against its libraries' manuals, and its own warnings

## etcd

Pages of the 3.4 manual unless marked. conda-forge's newest etcd is the 3.4.16 that is pinned, so no other was tested.

| Checked | Against | Found |
|---|---|---|
| The space quota | Maintenance, "Space quota" | **Wrong.** The alarm stays until it is disarmed, and nothing did that: a catalog that once touched 8 GiB, if only with history, took no commit again. The error said "no quorum". |
| Operations and bytes in a commit | Configuration, `--max-txn-ops`, `--max-request-bytes` | Both are raised above our limits, and a test commits the largest. |
| One key twice in a commit is forbidden | API, "Transaction" | A transaction keeps one write for each key. |
| A commit that timed out may have landed | API guarantees, "Operation completed" | `Kv::commit` says so, and writes leave receipts. |
| Pages of a range; a compacted revision | API, "Range" | Pages are pinned to one revision and follow `more`. A listing that outlasts two minutes of history starts again. |
| A watch gives whole revisions, with any delay, and is cancelled if compacted | API, "Watch streams"; API guarantees | Gaps and compaction both lead to a reload. `latest` never trusts the watch. |
| History under an hour is compacted once a period | Maintenance, "Auto Compaction" | Two to four minutes, as our manual says. |
| A lease's time is advisory, and by the wall clock | API, "Obtaining leases"; API guarantees | A lease only says who is up. Seals do the fencing. |
| Defragmenting blocks the member | Maintenance | One follower at a time. |
| Pings at least 5 s apart | Configuration, `--grpc-keepalive-min-time` | Ours are 10 s. |
| Later fixes | The 3.4 changelog, to 3.4.21 | 3.4.20 fixes the stuck read that `read_current` works around. The loss of durability fixed in 3.4.21 needs a cluster of one. |

Our first cure for the alarm defragmented a member if its status showed free space. It never did: etcd counts pages as free
only as it goes on writing, which the alarm forbids. So under an alarm the fullest members are defragmented on trial.

## gRPC, Arrow Flight and ISA-L

| Checked | Against | Found |
|---|---|---|
| A message over the server's limit | Arrow's C++ Flight guide, "Limiting DoPut Batch Size" | **Wrong.** gRPC refuses it without our error report, so the client took it for a broken connection and sent it again until its timeout. |
| Errors travel in headers, with a soft limit of 8 KB | `channel_arg_names.h` | The longest errors, of Chinese, control characters or quotes, each arrived whole 40 times of 40. |
| The default limit of 4 MB on replies | the same | Lifted on the channels to etcd. |
| Ping strikes; pings without data | gRPC's keepalive guide | The server allows any number, and the client lifts its own limit. |
| The keepalive timeout | gRPC's HTTP/2 transport source | In the version read, only `ping_timeout_ms` arms the timer. Clients set both. The channels to etcd don't, which is harmless: each call has a deadline, and an idle channel closes after 1 s. |
| Two servers on one port | Flight's gRPC server source | Flight turns `SO_REUSEPORT` off, and runs our hook after setting its own limits. |
| No timeout for one read of a stream; cancellation must be polled | The Flight guide | The client's own patience, and `Caller::gone`. |
| `IsCancelled` is "thread-safe" | `server_context.h`, against `completion_queue.h` and `GRPC_MAX_COMPLETION_QUEUE_PLUCKERS` in `grpc.h` | **Wrong for us.** It waits on the call's queue, which takes six waiters and fails the next, even if that is a read. Each of a load's writes asks after a failed try. With 32 threads asking, four uploads of four broke. They now take turns. |
| One read and one write at a time on a stream; `TryCancel` from any thread | `sync_stream.h`, `client_context.h` | Signs of life share a lock, and each stream has one reader. |
| Table sizes, `int` lengths, invertible matrices | `erasure_code.h` | 32 bytes a coefficient; at most 64 MiB; Cauchy, as the Vandermonde form is safe only for some shapes. |
| Which CRC is zlib's | `crc.h` | `crc32_gzip_refl`, as used. |

## Asio and OpenSSL

Asio 1.36, whose source is in its headers, and OpenSSL 3.6.

| Checked | Against | Found |
|---|---|---|
| Looking up names | `resolver_thread_pool.ipp`; Asio's issues 449 and 470 | **Wrong twice.** One thread looks up all of a loop's names in turn, and can't be interrupted, so a slow name held up every other connection. And the lookup counted against our 3 s for connecting, while glibc waits 5 s for a dead name server: no connection was ever made. Each lookup now has a thread, and only glibc's limit. |
| One read and one write on a TLS stream, on one thread | `ssl/detail/io.hpp` | So it is. A read that has to write can lose its turn to a write under way. None has to: there are no tickets, and no key update asks for an answer. |
| Bytes under one AES-GCM key | RFC 8446, 5.5; OpenSSL's issues 23566 and 32219 | **Wrong.** The limit is 390 GB, which a lasting connection passes, and OpenSSL does not count. Each end now changes its own key every 128 MiB. Clients' connections are gRPC's, which gives no such control. |
| The peer's name | `host_name_verification.ipp` | It checks addresses as addresses, and keeps the context's demand for a certificate. |
| Sockets are inherited by children | `socket_ops.ipp` | etcd is started with all but three descriptors closed. |
| Our own 256 MiB for a message | The callers | Reads and writes go in parts of 8 MiB or less, or one record, or one piece of a segment. A search's reply has a budget. |
| Races | ThreadSanitizer, now part of `./dev test` for the transport and the lanes | No report in 13 runs, with nothing suppressed for OpenSSL. A planted race was reported. Flight's server and etcd's client stay outside it: gRPC's own locks are hidden from it. |

## Warnings and defaults

| | |
|---|---|
| A load in the future; last bits; a null saved as 0 | Fixed: [future-times.md](../decisions/future-times.md), [same-bits.md](../decisions/same-bits.md). |
| `corrow wait` and `corrow status` said "can lose 2" for ten seconds after a failure | Fixed. `wait` is what lets an operator restart the next node. |
| After a restore, data that had moved was "no longer where the backup says" | Worse than that: its real holders deleted it ten minutes later. Fixed: [repair-brake.md](../decisions/repair-brake.md). |
| Removing a user is "at once" | **Wrong twice.** A node that was cut off from the catalog took the token for ever; now for five minutes. Refusing at once would stop all reading at each loss of the quorum. And a paused gateway could carry out an old `add_user` after the removal, since a guard can't tell a key that was erased from one that never was. A removal now leaves a mark. |
| Other requests that a paused gateway carries out late | Loads and reverts have receipts. A late `remove_user` only locks someone out, and a late `drain` shows in the status. Kept. |
| A node is `ready` after 30 s even without its vote | `corrow wait` returned then, or without a quorum, so a rolling restart of a large catalog could use up its voters. It now waits while the node is a learner. |
| `corrow drain --wait`; the metrics; data that is lost for good | Fixed: [catalog-restarts.md](../decisions/catalog-restarts.md#a-draining-node-gives-up-its-seat), [repair-brake.md](../decisions/repair-brake.md#the-status). |
| A restore brings back removed users | It can't know better. The manual now says so. |
| A veto's reversed window is empty, with a warning | Kept: the language defines it so. |
| Live time leaves out a cut on a near column; an off-time veto spans both members | Kept. Each computes what was asked, and says what that means. |
| Keys, tokens and backups; data files | All are made with mode 0600. Metrics are off unless asked for. |

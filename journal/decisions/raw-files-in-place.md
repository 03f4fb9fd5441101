# Raw files in place

**Problem.** A site had to copy its 6 PB into 8.7 PB of Corrow's disks before it could fetch one record. The ATLAS EventIndex points at files where they lie.

## Where a pointer is kept

| Option | For | Against |
|---|---|---|
| **A small stored record** (chosen) | Addresses, inheritance, trims, repair and restore need no change | Its name and 24 bytes, and 20 in the pack's label, in each copy. A fetch first reads it from the cluster |
| Hidden columns, and a table of names for each run | Perhaps 15 bytes an event, and no second read | An address of 32 bytes has no room for a name. Reprocessing, compaction and recovery would each need a second path |
| A bit in the address | A client knows a pointer without reading it | Packs' labels rebuild addresses, so the stored format changes |

Only the first was built. At 95 billion events its pointers take as much disk as the index. Numbering the names would halve that.

A pointer starts with eight fixed bytes. That alone would have a client of 0.8.0 save pointers as records, with sound checksums. So gateways refuse the mark both ways unless the request says `pointers`, which an upload may only at level 8.
The chance that one of 95 billion random records has the mark is 5 in a billion, so it is refused and not escaped.

A resumed file is checked by its addresses, which describe the pointers. So a resume reads the pointers again, and only on a connection that has roots.

## Names

A list of forbidden things would have to know every file system: `%2e`, `?versionId`, `::`, globs, backslashes. So names have a short list of allowed signs, checked at the load and again at each fetch.
Only the reader's root is parsed as a URL.

## Reading

A piece of 4 MiB or 64 ranges is one call, and up to 32 run at once. If one fails, or nothing at all answers for 2 s, each of its files is read by itself on new connections. That names the file at fault, and frees the read from a pool that hung reads have filled.

fsspec's HTTP takes a whole file for a range if the server ignores ranges. A check of the length alone would first download that file for every record, and would pass a file that is just as long as the record. So the status is checked before the body is read.

`./dev bench in-place --nodes 5 --cores 3`, with records of 63 kB. **The machine's load was 65 to 140 on 32 cores, so these are rough.** Bare reads are 32 Python threads with no index and no order. Times are medians of three turns, but for nginx's one.

| | Bare reads | With checksums | Fetch | Over each; the target is 1.5 |
|---|---|---|---|---|
| A folder, 3,174 from a cold disk | 0.33 s | 0.45 s | 0.47 s | 1.48; 1.06 |
| A folder, 200,000 from the page cache | 1.3 s | 11.5 s | 17.8 s | **14; 1.55** |
| XRootD 5.9.2 by HTTP, 20,000 | 6.6 s | 9.3 s | 11.5 s | **1.74**; 1.46 |
| nginx, 200,000 | 38 s | 57 s | 111 s | **2.9; 2.0** |

The bytes asked for were exactly the records'. The cold disk read 1.01 times as many: the records overlap a little, and whole pages alone would give 1.065.

- The first version read each record as its own `bytes` and copied them together: 38 s for the 200,000. One buffer for each piece halved that.
- It also read 1.38 times the bytes from a cold disk, by the kernel's read-ahead. fsspec can't turn that off, so folders are read without it.
- One checksum for a piece, as for stored records, gained nothing that showed: 8.4 and 8.9 s for 100,000, against 7.2 and 9.8.
- **What is left.** zlib takes 43 µs a record, seven times the cached read. Over HTTP, fsspec's `cat_ranges` alone takes 330 to 390 µs of CPU a record on its one thread, and the whole read 360 to 450. So one process gets at most about 170 MB/s. Parts in several jobs get round that.

Missing, short and changed files were tried on a folder, nginx, XRootD and MinIO, and a paused server on the last two. Each error named the file.
`root://` is untested, since conda-forge's cache here lacked `fsspec-xrootd`.

## The smallest deployment

The mixed costs in docs/sizing.md are those of [all searches together](../measurements/pipeline-timed.md): 12.5 s for 60 and 15.9 s for 40, on 100 million entries. The standard search's are 11 to 28 ms on 20 million, from a busy machine. A month is 2.6 billion entries.

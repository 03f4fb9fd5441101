# A disk's path that was not UTF-8 made its node's record unreadable

**Found by** a reading of the design, as kin of the column name that was not UTF-8. A unit test showed it: the node wrote a record that no node could parse.

**Cause.** A disk's folder and the text of its trouble went unchecked into protobuf strings and the status. A folder is taken relative to `node.toml`, so its path may have any bytes.

**Fix.** Other bytes are replaced where the disks report. Files are still opened by the true path.

**Cost.** None.

**Tests.** `SeveralDisks.AFolderWhoseNameIsNotUtf8LeavesTheCatalogAndTheStatusReadable`.

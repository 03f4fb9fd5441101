#pragma once

#include <map>
#include <string_view>

namespace corrow {

// What each metric means, as in docs/operations.md. A counter that is not among the gauges is a total.
inline const std::map<std::string_view, std::string_view> kGauges = {
    {"catalog_bytes", "The size of the catalog's database; 0 without a quorum."},
    {"catalog_quota_bytes", "The size at which the catalog takes no more commits."},
    {"catalog_quorum", "1, or 0 while nothing can be committed."},
    {"cores", "The cores that this node counts as its own."},
    {"dataset_rows", "Events in the dataset."},
    {"dataset_runs", "Runs in the dataset."},
    {"dataset_segments", "Index segments of the dataset."},
    {"dataset_watermark", "The dataset's watermark, in nanoseconds since 1970."},
    {"disk_free_bytes", "Free on all of this node's disks."},
    {"disks", "The cluster's disks in each state."},
    {"index_bytes_stored", "Index on this node's disks."},
    {"index_cache_bytes", "In this node's cache."},
    {"node_disk_capacity_bytes", "The size of the disk's file system."},
    {"node_disk_free_bytes", "Free on the disk."},
    {"node_disk_state", "1 for the state that the disk is in."},
    {"node_disk_stored_bytes", "Index and raw records on the disk."},
    {"node_disk_volumes", "Volumes on the disk."},
    {"nodes", "The cluster's nodes in each state."},
    {"raw_bytes_stored", "Raw records on this node's disks."},
    {"redundancy_degraded_bytes", "Bytes in volumes that are still to repair."},
    {"redundancy_degraded_volumes", "Volumes that are still to repair."},
    {"redundancy_tolerates", "How many more machines can fail."},
    {"redundancy_unmeasured_volumes", "Degraded volumes whose size is not known yet."},
    {"redundancy_volumes", "All volumes."},
    {"redundancy_written_off_objects", "Objects that were lost for good."},
    {"repair_jobs_left", "Volumes that this node is repairing, or is about to."},
    {"repair_nodes_awaited", "Nodes whose repair is held back, because many went down together."},
    {"restore_awaits_review", "1 while a restored catalog awaits agreement."},
    {"restore_spare_bytes", "Spare bytes that this node would delete if a restore were agreed."},
    {"restore_unknown_bytes", "Unknown bytes that this node would delete if a restore were agreed."},
    {"restore_unknown_files", "Unknown files that this node would delete if a restore were agreed."},
    {"search_stretch_percent", "How much longer its searches have lately taken for want of a core."},
    {"segments_to_warm", "Segments whose skims this node has yet to read ahead of searches."},
    {"slice_calls_running", "Calls of searches that this node has in hand."},
    {"volumes_with_last_spares", "Volumes of which this node has spare files that no holder can replace."},
};

inline const std::map<std::string_view, std::string_view> kTotals = {
    {"exact_rows_searched", "Rows that searches tested outside skims."},
    {"fragments_lost", "Fragments found lost or damaged on this node."},
    {"hedged_bytes", "Bytes asked for a second time."},
    {"index_bytes_read", "Index read from this node's disks."},
    {"index_bytes_searched", "Bytes that searches read from storage."},
    {"probations", "Times that this gateway has had all leave out a slow node."},
    {"raw_bytes_read", "Bytes of raw records read from this node's disks."},
    {"raw_disk_reads", "Reads that fetches asked of this node's disks."},
    {"raw_records_read", "Raw records read from this node's disks."},
    {"rebuilt_bytes", "Bytes rebuilt from other fragments."},
    {"recoded_bytes", "Bytes of copied raw records that this node turned into stripes."},
    {"repair_bytes_read", "Read for repair, draining and rebalancing."},
    {"repair_bytes_written", "Written for repair, draining and rebalancing."},
    {"rows_appended", "Rows appended through this node."},
    {"rows_compacted", "Rows in the inputs of this node's merges."},
    {"rows_converted", "Rows that this node rewrote in the present stored format."},
    {"rows_loaded", "Rows loaded through this node."},
    {"runs_merged", "Loaded runs that were out of order."},
    {"scrub_bytes_read", "Reread to find rot."},
    {"searches", "Searches that this node took as a gateway."},
    {"searches_refused", "Searches that this node turned away as overloaded."},
    {"segments_compacted", "The inputs of this node's merges."},
    {"sketch_rows_searched", "Rows that searches tested because no skim served."},
    {"skim_rows_searched", "Rows that searches tested in skims."},
    {"slice_calls", "Calls from gateways to work on a search."},
    {"slice_calls_hedged", "Calls that this gateway also offered to other holders."},
    {"swept_bytes", "Deleted from this node's disks."},
    {"writes_moved", "Writes that were begun again on other nodes."},
};

}  // namespace corrow

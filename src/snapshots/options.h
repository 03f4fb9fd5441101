#pragma once

#include <chrono>
#include <functional>
#include <optional>
#include <string>

#include "base/table.h"
#include "index/segment_writer.h"

namespace corrow {

// No answer depends on it.
inline Nanos wall_clock() { return std::chrono::system_clock::now().time_since_epoch() / 1ns; }

struct DatasetOptions {
  NodeId self = 0;
  uint32_t segment_rows = 1 << 22;
  std::function<decltype(encode_segment)> encode = encode_segment;
  // Rows of one run that a load sorts in memory, unless a segment has more.
  uint32_t sort_rows = 1 << 20;
  // Memory for all of the node's loads together. 0 picks it from the machine's cores and memory.
  uint64_t load_bytes = 0;
  // The same for its appends.
  uint64_t append_bytes = uint64_t{1} << 30;
  // How often the node compacts, and reclaims what loads have left behind.
  Duration upkeep_period = 500ms;
  // A load whose gateway gives no sign of life for this long is abandoned.
  Duration abandon_after = 10min;
  // Roughly the most keys in one commit of a recovery: well within what the catalog takes.
  size_t keys_in_recovery_commit = 512;
  // The most bytes of a review in one record.
  size_t review_page_bytes = 64 << 10;
  // A memo names so many of the latest tags, and of the datasets that have changed last.
  size_t names_in_memo = 256;
  // How often a memo is kept of a catalog that changes.
  Duration memo_period = 5s;
  // Whether this node has room for writes that can wait.
  std::function<bool()> has_spare_room = [] { return true; };
  // Throws kConflict if the cluster's disks have no more room than the live run and repair need.
  std::function<void()> require_room = [] {};
  // Makes the table's addresses fit to hand out.
  std::function<void(Table&)> seal = [](Table&) {};
  std::function<Nanos()> own_clock = wall_clock;
  // The time by most of the nodes' clocks. It may be slow, and throw kRetry.
  std::function<Nanos()> cluster_clock = wall_clock;
  // The same by a few machines, which is quick unless they disagree.
  std::function<Nanos()> agreed_clock = wall_clock;
  // The latest of what WriterClocks::latest says on all nodes. It may be slow.
  std::function<std::optional<Nanos>(const std::string& dataset, uint64_t writer)> writers_clock =
      [](const std::string&, uint64_t) { return std::nullopt; };
};

}  // namespace corrow

#pragma once

#include <array>
#include <map>
#include <optional>

#include "base/table.h"
#include "index/times.h"
#include "index/wire.h"

// When each value of a column has events, and how long it is silent between them.
namespace corrow {

// A segment stores the presences of each integer or bool column that has no more values than this.
inline constexpr size_t kFewValues = 255;

// Of some events in time order. It is the same however they were split and appended.
struct Presence {
  uint64_t count = 0;
  Nanos first = 0;
  Nanos last = 0;
  uint64_t longest = 0;             // Of the gaps between neighbours.
  std::array<uint64_t, 65> gaps{};  // How many have each number of bits.

  uint64_t listed_over = UINT64_MAX;
  std::vector<Interval> listed;  // The times inside the gaps that are longer than that.

  void add(Nanos time);
  void append(const Presence& later);
};

// A value of each of some integer columns.
using Label = std::vector<int64_t>;
// By label. Nullopt if there are too many.
using Presences = std::optional<std::map<Label, Presence>>;

struct ColumnValues {
  Type type;
  const void* values;
};
// Adds later events. Without `columns`, each has the empty label.
void add_events(Presences& presences, std::span<const Nanos> times, std::span<const ColumnValues> columns,
                size_t most_labels, uint64_t listed_over = UINT64_MAX);

void put_presences(Bytes& out, const Presences& presences);
Presences get_presences(WireReader& in, size_t columns);

// Whether a segment keeps the presences of a selection column of this type.
inline bool has_presences(Type type) { return type <= Type::kUInt64; }
// A segment's piece: the presences of each column in turn. That of `time` stands for all events.
Bytes encode_presences(const Table& rows);

}  // namespace corrow

#pragma once

#include "base/table.h"
#include "dataset.pb.h"

// What a pack says about the events of its records.
namespace corrow::dataset {

// The load or live run that stores them.
struct Origin {
  std::string dataset;
  uint64_t write = 0;
};

// Those rows of `events`, from `first_row` on, that have a record.
Bytes pack_label(const Origin& origin, const Table& events, size_t first_row,
                 std::span<const std::optional<std::string_view>> records);

// The events, in the bare schema and in the pack's order.
Table events_in_pack(const pb::PackLabel& label, std::span<const Address> addresses);

}  // namespace corrow::dataset

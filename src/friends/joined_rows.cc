#include "friends/joined_rows.h"

#include <algorithm>
#include <ranges>

#include "search/pipeline/common_schema.h"

namespace corrow::dataset {

void JoinedRows::gather(std::span<const uint32_t> rows, std::span<const WantedColumn> columns) {
  std::vector<WantedColumn> stored;
  std::vector<std::pair<WantedColumn, Buffer>> retyped;
  std::map<size_t, PartReader::Target> added;
  for (const WantedColumn& wanted : columns) {
    const size_t column = wanted.column % sources_.size();
    const Source& source = sources_[column];
    if (wanted.column != column) {
      added[column].valid = reinterpret_cast<uint8_t*>(wanted.out);
    } else if (!source.stored) {
      added[column].values = wanted.out;
    } else if (source.stored_type == source.field.type) {
      stored.push_back({*source.stored, wanted.out});
    } else {
      Buffer& room = retyped.emplace_back(wanted, rows.size() * width(source.stored_type)).second;
      stored.push_back({*source.stored, room.as<char>().data()});
    }
  }
  std::vector<uint64_t> events;
  if (std::ranges::any_of(added, [&](const auto& each) { return !sources_[each.first].parts.empty(); })) {
    events.resize(rows.size());
    stored.push_back({kEventColumn, reinterpret_cast<char*>(events.data())});
  }
  if (!stored.empty()) stored_->gather(rows, stored);

  // Only positions, for which the nearest float will do.
  for (const auto& [wanted, values] : retyped) {
    const Source& source = sources_[wanted.column];
    const Buffer wide = convert_values(values.data(), rows.size(), source.stored_type, source.field.type,
                                       [](size_t, expr::Wide) {});
    std::copy_n(wide.data(), wide.size(), wanted.out);
  }
  struct Read {
    const Source* source;  // Any of one friend's.
    PartReader::Targets targets;
  };
  std::map<const Part*, Read> reads;
  for (auto& [column, target] : added) {
    const Source& source = sources_[column];
    target.field = &source.field;
    reads.try_emplace(source.parts.data(), &source).first->second.targets.emplace(source.field.name, target);
  }
  for (const auto& [source, targets] : reads | std::views::values) {
    PartReader& reader = reader_of(*source);
    reader.read(reader.find(events), rows.size(), targets);
  }
}

}  // namespace corrow::dataset

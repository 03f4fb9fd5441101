#include "friends/stored_values.h"

#include <algorithm>
#include <ranges>

#include "friends/friend.h"
#include "friends/part_reader.h"
#include "snapshots/added_types.h"
#include "snapshots/request.h"

namespace corrow::dataset {
namespace {

constexpr size_t kCellsInBatch = 1 << 20;

class OneBatch : public Download {
 public:
  explicit OneBatch(Table table) : batch_(Batch{std::move(table)}) {}
  std::optional<Batch> next() override { return std::exchange(batch_, std::nullopt); }

 private:
  std::optional<Batch> batch_;
};

// The `count` least numbers from `from` on that any of the parts has, ascending.
std::vector<uint64_t> least_events(PartReader& reader, std::span<const Part> parts, uint64_t from,
                                   size_t count) {
  std::vector<uint64_t> events;
  for (const Part& part : parts) {
    const uint64_t last = events.size() == count ? events.back() : UINT64_MAX;
    std::vector<uint64_t> own;
    for (const SegmentInfo& segment : part.segments) {
      if (segment.max_event < from || segment.min_event > last) continue;
      for (size_t block = 0; block < parts_for(segment.rows, kBlockRows) && own.size() < count; ++block) {
        const Buffer numbers = reader.events_of(segment, block);
        std::ranges::copy_if(numbers.as<uint64_t>(), std::back_inserter(own),
                             [&](uint64_t event) { return event >= from; });
      }
    }
    std::ranges::set_union(std::exchange(events, {}), own, std::back_inserter(events));
    events.resize(std::min(events.size(), count));
  }
  return events;
}

}  // namespace

std::unique_ptr<Download> stored_values(Context& context, Snapshots& snapshots, const Caller& /*caller*/,
                                        const Json& request) {
  const uint32_t run = number_of(request, "run");
  const Snapshot snapshot = snapshots.resolve(dataset_of(request), snapshot_of(request));
  const RunTable::Entry* entry = snapshot.table->find(run);
  Schema schema{{"event", Type::kUInt64}};
  std::vector<Part> parts;
  {
    const CatalogView view = context.catalog.view();
    if (entry == nullptr || !an_addition_in(view, *snapshot.table))
      fail(Fault::kInput, "the snapshot has no added columns for run {}", run);
    parts = parts_of(view, entry->id);
    for (const pb::Version::Field& field : version_of(view, entry->id)->addition().columns())
      schema.push_back({field.name(), AddedType{static_cast<Type>(field.type()), field.traits()}.settled()});
  }
  const std::span shown = before_pending(parts);
  OwnCache reads(context);
  PartReader reader(shown, reads.cache);
  const std::vector<uint64_t> events =
      least_events(reader, shown, request.at("from").get<uint64_t>(), kCellsInBatch / schema.size());
  Table table = Table::zeros(schema, events.size());
  std::ranges::copy(events, table.columns[0].values<uint64_t>().begin());
  PartReader::Targets targets;
  for (Column& column : table.columns | std::views::drop(1)) {
    column.valid.resize(table.rows);
    targets[column.field.name] = {&column.field, column.data.data(),
                                  reinterpret_cast<uint8_t*>(column.valid.data())};
  }
  reader.read(reader.find(events), table.rows, targets);
  return std::make_unique<OneBatch>(std::move(table));
}

}  // namespace corrow::dataset

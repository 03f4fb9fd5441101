#include "sim/detector.h"

#include <algorithm>

#include "base/error.h"
#include "sim/physics.h"

namespace corrow::sim {
namespace {

template <class T>
void append_column(Table& table, std::string_view name, std::span<const Event> events, auto value_of) {
  Bytes& data = table.find(name)->data;
  const size_t old_size = data.size();
  data.resize(old_size + events.size() * sizeof(T));
  std::ranges::transform(events, reinterpret_cast<T*>(data.data() + old_size), value_of);
}

// About one event in 250 fails a data-cleaning check, which may be any of the 64.
uint64_t cleaning_mask(const Event& event) {
  const uint64_t bits = Random(event.time).bits();
  return bits % 250 == 0 ? uint64_t{1} << (bits >> 58) : 0;
}

}  // namespace

Interval Detector::recorded(uint32_t run) const {
  const Nanos first = start + (int64_t{run} - 1) * run_seconds * kSecond;
  return {first, first + (run_seconds - gap_seconds) * kSecond};
}

bool Detector::is_on(Nanos time) const {
  return time >= start && (time - start) / kSecond % run_seconds < run_seconds - gap_seconds;
}

Schema Detector::schema() const {
  Schema schema = {{"time", Type::kInt64},     {"run", Type::kUInt32},   {"event", Type::kUInt64},
                   {"energy", Type::kFloat32}, {"x", Type::kFloat32},    {"y", Type::kFloat32},
                   {"z", Type::kFloat32},      {"flags", Type::kUInt32}, {"ux", Type::kFloat32},
                   {"uy", Type::kFloat32},     {"uz", Type::kFloat32}};
  if (user_columns) schema.insert(schema.end(), {{"module", Type::kUInt8}, {"cleaning", Type::kUInt64}});
  return schema;
}

RunGenerator::RunGenerator(Detector detector, uint32_t run)
    : detector_(std::move(detector)),
      run_(run),
      second_((detector_.recorded(run).start - detector_.start) / kSecond),
      end_second_((detector_.recorded(run).end - detector_.start) / kSecond) {
  if (run == 0) fail(Fault::kInput, "runs count from 1");
  if (end_second_ <= second_) fail(Fault::kInput, "the gap must be shorter than the run");
}

Table RunGenerator::next(int64_t seconds) {
  seconds = std::min(seconds, end_second_ - second_);
  Table table = Table::zeros(detector_.schema());
  const auto expected_rows = static_cast<size_t>(1.05 * steady_hz(detector_) * seconds);
  for (Column& column : table.columns) column.data.reserve(expected_rows * width(column.field.type));

  for (const int64_t end = second_ + seconds; second_ < end; ++second_) {
    const std::vector<Event> events = events_in(detector_, second_);
    append_column<Nanos>(table, "time", events, [](const Event& e) { return e.time; });
    append_column<uint32_t>(table, "run", events, [&](const Event&) { return run_; });
    append_column<uint64_t>(table, "event", events, [&](const Event&) { return next_event_++; });
    append_column<float>(table, "energy", events, [](const Event& e) { return e.energy; });
    append_column<float>(table, "x", events, [](const Event& e) { return e.at.x; });
    append_column<float>(table, "y", events, [](const Event& e) { return e.at.y; });
    append_column<float>(table, "z", events, [](const Event& e) { return e.at.z; });
    append_column<uint32_t>(table, "flags", events, [](const Event& e) { return e.flags; });
    append_column<float>(table, "ux", events, [](const Event& e) { return e.direction.x; });
    append_column<float>(table, "uy", events, [](const Event& e) { return e.direction.y; });
    append_column<float>(table, "uz", events, [](const Event& e) { return e.direction.z; });
    if (detector_.user_columns) {
      append_column<uint8_t>(table, "module", events,
                             [](const Event& e) { return (e.at.x > 0) + 2 * (e.at.y > 0); });
      append_column<uint64_t>(table, "cleaning", events, cleaning_mask);
    }
    table.rows += events.size();
  }
  return table;
}

}  // namespace corrow::sim

#include "sim/detector.h"

#include <algorithm>
#include <bit>
#include <set>

#include "base/error.h"
#include "sim/readout.h"

namespace corrow::sim {
namespace {

// Does nothing if the table has no such column.
template <class T>
void append_column(Table& table, std::string_view name, std::span<const Event> events, auto value_of) {
  Column* column = table.find(name);
  if (column == nullptr) return;
  Bytes& data = column->data;
  const size_t old_size = data.size();
  data.resize(old_size + events.size() * sizeof(T));
  std::ranges::transform(events, reinterpret_cast<T*>(data.data() + old_size), value_of);
}

// About one event in 250 fails a data-cleaning check, which may be any of the 64.
uint64_t cleaning_mask(const Event& event) {
  const uint64_t bits = Random(event.time).bits();
  return bits % 250 == 0 ? uint64_t{1} << (bits >> 58) : 0;
}

// Each module stands for a slice of the sphere, so that what happens at one place happens in one module.
uint8_t module_of(const Detector& detector, const Event& event) {
  if (detector.modules == 0) return (event.at.x > 0) + 2 * (event.at.y > 0);
  if (std::isnan(event.at.x)) return Random(event.time).fork(1).bits() % detector.modules;
  const double turn = 0.5 + std::atan2(event.at.y, event.at.x) / (2 * std::numbers::pi);
  return static_cast<unsigned>(turn * detector.modules) % detector.modules;
}

// Tubes that fired. They are counted even when the fit fails.
uint16_t hits_of(double hits_per_mev, const Event& event) {
  Random random = Random(event.time).fork(2);
  const double energy = std::isnan(event.energy) ? random.uniform(0.1, 0.5) : std::abs(event.energy);
  const double mean = energy * hits_per_mev;
  return static_cast<uint16_t>(std::clamp(mean + 0.5 * std::sqrt(mean) * random.normal(), 1.0, 18'000.0));
}

uint16_t outer_hits_of(const Event& event) {
  Random random = Random(event.time).fork(6);
  return static_cast<uint16_t>((event.flags & kMuon) != 0 ? random.log_uniform(40, 2000)
                                                          : random.exponential(1));
}

bool is_outer(const Event& event) { return (event.flags & kMuon) != 0 && std::isnan(event.energy); }

// The share of the light that comes late.
float shape_of(const Event& event) {
  if (is_outer(event)) return event.energy;
  return static_cast<float>((event.heavy ? 0.3 : 0.15) + 0.035 * Random(event.time).fork(3).normal());
}

// How soon the light peaks, in arbitrary units.
float rise_of(const Event& event) {
  if (is_outer(event)) return event.energy;
  return static_cast<float>((event.heavy ? 7 : 5) + 0.8 * Random(event.time).fork(4).normal());
}

uint64_t low_bits(size_t count) { return count == 0 ? 0 : ~uint64_t{0} >> (64 - count); }

void append_flags(Table& table, const Detector& detector, const Field& column,
                  std::span<const Event> events) {
  const bool first = column.name == "flags";
  const auto bits_of = [&](const Event& event) {
    uint64_t bits = first ? event.flags : 0;
    for (uint64_t left = event.quality; left != 0; left &= left - 1)
      if (const QualityFlag& flag = detector.quality_flags[std::countr_zero(left)]; flag.column == column)
        bits |= uint64_t{1} << flag.bit;
    return bits;
  };
  const uint64_t checks = bits_of({.quality = low_bits(detector.quality_flags.size())});
  // One event in eight is spared about half of the checks.
  const auto applied = [&](const Event& event) {
    Random random = Random(event.time).fork(7);
    return detector.applied_masks && random.chance(0.125) ? checks & random.bits() : checks;
  };
  const auto written = [&](const Event& event) {
    return detector.set_means_passed && !first ? applied(event) & ~bits_of(event) : bits_of(event);
  };
  visit_type(column.type, [&]<class T>(T) {
    if constexpr (std::unsigned_integral<T>) {
      append_column<T>(table, column.name, events, written);
      append_column<T>(table, column.name + "_applied", events, applied);
    }
  });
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
  Schema schema = {{"time", Type::kInt64}, {"run", Type::kUInt32}, {"event", Type::kUInt64}};
  if (has_energy) schema.push_back({"energy", Type::kFloat32});
  const auto add_vector = [&](const std::string& prefix) {
    for (const char axis : {'x', 'y', 'z'}) schema.push_back({prefix + axis, Type::kFloat32});
  };
  if (modules == 0) add_vector("");
  schema.push_back({"flags", Type::kUInt32});
  if (modules == 0) add_vector("u");
  if (modules > 0 || user_columns) schema.push_back({"module", Type::kUInt8});
  if (user_columns) schema.push_back({"cleaning", Type::kUInt64});
  if (hits_per_mev > 0) schema.push_back({"hits", Type::kUInt16});
  if (pulse_shape) schema.insert(schema.end(), {{"shape", Type::kFloat32}, {"rise", Type::kFloat32}});
  if (!flags_muons) schema.push_back({"outer_hits", Type::kUInt16});
  for (const QualityFlag& flag : quality_flags) {
    if (std::ranges::contains(schema, flag.column)) continue;
    schema.push_back(flag.column);
    if (applied_masks) schema.push_back({flag.column.name + "_applied", flag.column.type});
  }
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
  std::set<Field> flag_columns = {{"flags", Type::kUInt32}};
  for (const QualityFlag& flag : detector_.quality_flags) flag_columns.insert(flag.column);

  for (const int64_t end = second_ + seconds; second_ < end; ++second_) {
    std::vector<Event> events = events_in(detector_, second_);
    const Correction correction = correction_at(detector_, detector_.start + second_ * kSecond);
    const double hits_per_mev = detector_.hits_per_mev / correction.scale;
    append_column<uint8_t>(table, "module", events, [&](const Event& e) { return module_of(detector_, e); });
    append_column<uint16_t>(table, "hits", events, [&](const Event& e) { return hits_of(hits_per_mev, e); });
    append_column<uint16_t>(table, "outer_hits", events, outer_hits_of);
    append_column<float>(table, "shape", events, shape_of);
    append_column<float>(table, "rise", events, rise_of);

    for (Event& event : events) event = as_recorded(detector_, correction, event);
    append_column<Nanos>(table, "time", events, [](const Event& e) { return e.time; });
    append_column<uint32_t>(table, "run", events, [&](const Event&) { return run_; });
    append_column<uint64_t>(table, "event", events, [&](const Event&) { return next_event_++; });
    append_column<float>(table, "energy", events, [](const Event& e) { return e.energy; });
    append_column<float>(table, "x", events, [](const Event& e) { return e.at.x; });
    append_column<float>(table, "y", events, [](const Event& e) { return e.at.y; });
    append_column<float>(table, "z", events, [](const Event& e) { return e.at.z; });
    append_column<float>(table, "ux", events, [](const Event& e) { return e.direction.x; });
    append_column<float>(table, "uy", events, [](const Event& e) { return e.direction.y; });
    append_column<float>(table, "uz", events, [](const Event& e) { return e.direction.z; });
    append_column<uint64_t>(table, "cleaning", events, cleaning_mask);
    for (const Field& column : flag_columns) append_flags(table, detector_, column, events);
    table.rows += events.size();
  }
  return table;
}

}  // namespace corrow::sim

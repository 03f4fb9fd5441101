#include "search/pipeline/layer_source.h"

#include <algorithm>
#include <ranges>

#include "search/pipeline/kernels.h"

namespace corrow {
namespace {

void add_first_row(const uint32_t* __restrict rows, size_t count, uint64_t first, uint64_t* __restrict out) {
  for (size_t i = 0; i < count; ++i) out[i] = first + rows[i];
}

}  // namespace

size_t Aspect::width(const Plan& plan) const {
  if (kind == kValue) return corrow::width(plan.schema()[index].type);
  return kind == kGiven || kind == kFits || kind == kClass ? 1 : sizeof(int64_t);
}

LayerSource::LayerSource(const Plan& plan, const Timeline::Segment& segment,
                         std::shared_ptr<LayerReader> reader, SegmentCache& cache)
    : plan_(plan),
      segment_(segment),
      reader_(std::move(reader)),
      joined_(plan.timeline->joined
                  ? plan.timeline->joined->join(plan.timeline->runs[segment.run], *reader_, cache)
                  : nullptr),
      schema_(joined_ ? *plan.timeline->runs[segment.run].schema : reader_->index().schema) {}

size_t LayerSource::own_column(size_t column) {
  const std::string& name = plan_.schema()[column].name;
  if (column < schema_.size() && schema_[column].name == name) return column;
  const auto [known, is_new] = moved_columns_.try_emplace(column);
  if (is_new) known->second = std::ranges::find(schema_, name, &Field::name) - schema_.begin();
  return known->second;
}

Lent LayerSource::lend(Aspect aspect, uint32_t first, uint32_t count) {
  if (aspect.kind != Aspect::kValue) return nullptr;
  const size_t own = own_column(aspect.index);
  if (own == schema_.size() || schema_[own].type != plan_.schema()[aspect.index].type) return nullptr;
  return joined_ ? joined_->lend(own, first, count) : reader_->values(own, first, count);
}

void LayerSource::gather(Aspect aspect, std::span<const uint32_t> entries, void* out) {
  const std::span flags(static_cast<uint8_t*>(out), entries.size());
  if (aspect.kind == Aspect::kValue) {
    gather_values(aspect.index, entries, out, [](size_t, expr::Wide) {});
  } else if (aspect.kind == Aspect::kRow) {
    Buffer rows(entries.size() * sizeof(uint32_t));
    reader_->gather(kRowColumn, entries, rows.as<char>().data());
    add_first_row(rows.as<uint32_t>().data(), entries.size(), segment_.first_row,
                  static_cast<uint64_t*>(out));
  } else if (const size_t own = own_column(aspect.index); aspect.kind == Aspect::kFits) {
    std::ranges::fill(flags, 1);
    if (own == schema_.size() || schema_[own].type == plan_.schema()[aspect.index].type) return;
    Buffer values(entries.size() * Aspect{.index = aspect.index}.width(plan_));
    gather_values(aspect.index, entries, values.as<char>().data(),
                  [&](size_t index, expr::Wide) { flags[index] = 0; });
  } else if (own < schema_.size() && plan_.is_nullable(aspect.index)) {
    joined_->gather_given(own, entries, flags.data());
  } else {
    std::ranges::fill(flags, own < schema_.size());
  }
}

void LayerSource::gather_own(size_t own, std::span<const uint32_t> entries, void* out) {
  if (own == kRunColumn)
    std::fill_n(static_cast<uint32_t*>(out), entries.size(), plan_.timeline->runs[segment_.run].number);
  else if (joined_)
    joined_->gather(own, entries, out);
  else
    reader_->gather(own, entries, out);
}

void LayerSource::gather_values(size_t column, std::span<const uint32_t> entries, void* out,
                                const OnMisfit& on_misfit) {
  const size_t own = own_column(column);
  const Type type = plan_.schema()[column].type;
  if (own == schema_.size()) {
    visit_type(type, [&]<class T>(T absent) {
      if constexpr (std::is_floating_point_v<T>) absent = std::numeric_limits<T>::quiet_NaN();
      std::fill_n(static_cast<T*>(out), entries.size(), absent);
    });
  } else if (schema_[own].type == type) {
    gather_own(own, entries, out);
  } else {
    Buffer stored(entries.size() * width(schema_[own].type));
    gather_own(own, entries, stored.as<char>().data());
    convert_values(stored.data(), entries.size(), schema_[own].type, type, out, on_misfit);
  }
}

uint64_t LayerSource::row_of(uint32_t entry) {
  uint32_t row = 0;
  reader_->gather(kRowColumn, {&entry, 1}, &row);
  return segment_.first_row + row;
}

uint32_t LayerSource::entries_before_row(uint64_t row) {
  if (row <= segment_.first_row) return 0;
  if (row - segment_.first_row >= segment_.stored.rows) return layer().entries;
  if (has_all_rows()) return row - segment_.first_row;
  if (row == last_sought_.first) return last_sought_.second;
  // The times of the row's block leave a tile or two to bisect.
  const auto& block = reader_->index().layers[0].blocks[(row - segment_.first_row) / kBlockRows];
  const uint32_t first = entries_before(block.first_time);
  const auto entries = std::views::iota(
      first, std::max(first, block.last_time == kAllTime.end ? layer().entries
                                                             : entries_before(block.last_time + 1)));
  const auto found = std::ranges::lower_bound(entries, row, {}, std::bind_front(&LayerSource::row_of, this));
  last_sought_ = {row, first + (found - entries.begin())};
  return last_sought_.second;
}

void LayerSource::locate(std::span<const Nanos> times, uint32_t first, uint32_t end,
                         std::span<uint32_t> out) {
  if (reader_->is_packed(first)) {
    reader_->locate(first / kBlockRows, times, out.data());
    for (uint32_t& entry : out) entry = std::clamp(entry, first, end);
  } else {
    const Lent own = reader_->values(kTimeColumn, first, end - first);
    kernels::locate({static_cast<const Nanos*>(own.get()), end - first}, times, out.data());
    for (uint32_t& entry : out) entry += first;
  }
}

void LayerSource::refuse_misfit(size_t column, uint32_t entry) {
  const Field& common = plan_.schema()[column];
  Buffer room(width(common.type));
  gather_values(column, {&entry, 1}, room.as<char>().data(), [&](size_t, expr::Wide value) {
    fail(Fault::kInput,
         "column '{}' is {} in some runs and {} in others, which can't hold {}: "
         "search those runs apart, or reprocess them with one type",
         common.name, type_name(schema_[own_column(column)].type), type_name(common.type), value);
  });
  fail(Fault::kInternal, "a value that did not fit its type does now");
}

}  // namespace corrow

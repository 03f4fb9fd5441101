#pragma once

#include <optional>
#include <ranges>
#include <span>
#include <vector>

#include "search/pipeline/kernels.h"
#include "search/pipeline/reader.h"

namespace corrow {

using Indices = std::vector<uint32_t>;

inline Indices all_below(size_t count) {
  return {std::from_range, std::views::iota(uint32_t{0}, static_cast<uint32_t>(count))};
}

// Those below `count` to keep. It has no branch for each, which would be mispredicted.
template <class Keep>
Indices indices_where(size_t count, Keep keep) {
  Indices kept(count);
  size_t found = 0;
  for (uint32_t index = 0; index < count; ++index) {
    kept[found] = index;
    found += keep(index);
  }
  kept.resize(found);
  return kept;
}

// A list of events. It reads a column when that is first asked for, so only for the events that got far
// enough to need it. Copies share what has been read, and so do the lists that are taken from it. For one
// thread.
class Events {
 public:
  // Entries of layers, in event order.
  struct Found {
    struct Stretch {
      std::shared_ptr<LayerSource> source;
      size_t end;  // Among `entries`.
    };
    Indices entries;
    std::vector<Stretch> stretches;

    void add(const std::shared_ptr<LayerSource>& source, std::span<const uint32_t> more);
  };

  // The reader outlives the list.
  explicit Events(Reader& reader, Found found = {});
  // `rows` are the segment's, and ascend.
  Events(Reader& reader, const Timeline::Segment& segment, std::span<const uint32_t> rows);

  Reader& reader() const { return *reader_; }
  size_t size() const { return size_; }
  // In the snapshot.
  uint64_t row(size_t index) const;
  // In any order, and with repeats.
  Events take(std::span<const uint32_t> indices) const;
  Events part(size_t first, size_t count) const;
  // The same events, as if each lay this much later: that is what values() and times() then say.
  Events moved_by(std::vector<Nanos> moves) const;
  std::span<const Nanos> moves() const;

  // These stay valid as long as the list does. Buffer::kPadding bytes after each may be read.
  const void* values(size_t column) const;
  std::span<const Nanos> times() const { return {static_cast<const Nanos*>(values(kTimeColumn)), size()}; }
  std::span<const Nanos> stored_times() const { return {read<Nanos>({.index = kTimeColumn}), size()}; }

  // A byte for each, 0 where a friend has null or the run lacks the column.
  const uint8_t* valid(size_t column) const { return read<uint8_t>({Aspect::kGiven, column}); }
  // A byte for each, 0 where the plan's type can't hold the value. The second throws kInput for one of those.
  const uint8_t* fits(size_t column) const { return read<uint8_t>({Aspect::kFits, column}); }
  [[noreturn]] void refuse_misfit(size_t index, size_t column) const;
  // The column as the input of a program.
  expr::Values bind(size_t column) const;

  const uint8_t* in_class(size_t index) const;
  kernels::Positions positions() const { return widened(*reader_->plan().position_columns); }
  // Any three columns, as float64.
  kernels::Positions widened(std::span<const size_t, 3> columns) const;
  const int64_t* rows() const { return read<int64_t>({Aspect::kRow}); }
  // A column of integers, as int64. Only equal values become equal.
  const int64_t* keys(size_t column) const;

  // Appends the column's values. Returns a byte for each, 0 where the event or its run lacks the column; or
  // none, if no event can. Throws kInput for a value that the column's type can't hold.
  Bytes append_to(Bytes& out, size_t column) const;

 private:
  struct List;

  explicit Events(std::shared_ptr<List> list);
  const void* read(Aspect aspect) const;
  template <class T>
  const T* read(Aspect aspect) const {
    return static_cast<const T*>(read(aspect));
  }
  template <class Out>
  const Out* converted(Aspect aspect) const;

  Reader* reader_;
  size_t size_;
  std::shared_ptr<List> list_;
};

// Rows made of events in named parts, such as a prompt with its delayed event: what expressions are about.
class Tuples {
 public:
  Tuples(expr::Subject subject, Events events) : size_(events.size()) { add(subject, std::move(events)); }

  size_t size() const { return size_; }
  bool has(expr::Subject subject) const { return parts_[std::to_underlying(subject)].has_value(); }
  const Events& operator[](expr::Subject subject) const { return *parts_[std::to_underlying(subject)]; }
  void add(expr::Subject subject, Events events) { parts_[std::to_underlying(subject)] = std::move(events); }
  Tuples take(std::span<const uint32_t> indices) const;
  // Shifted pairs come in the prompt's place. These are the same in the delayed event's.
  Tuples in_delayed_place() const;

  // The inputs of `program` for these rows.
  std::vector<expr::Values> bind(const expr::Program& program) const;
  // The rows that pass `cut`.
  Indices select(const expr::Program& cut) const;
  Indices select(const Filter& cut, Filter::Source source = Filter::kMemory) const;
  // The nearest float64 for each row; NaN for null.
  std::vector<double> evaluate(const expr::Program& value) const;

  Table near;  // Has the plan's near schema once it is computed, and no columns before.

 private:
  explicit Tuples(size_t size) : size_(size) {}

  size_t size_;
  std::array<std::optional<Events>, expr::kSubjects> parts_;
};

// The index of the field or class called `name`, which exists.
template <class Named>
size_t index_of(const std::vector<Named>& all, std::string_view name) {
  return std::ranges::find(all, name, &Named::name) - all.begin();
}

}  // namespace corrow

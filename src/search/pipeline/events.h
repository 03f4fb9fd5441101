#pragma once

#include <list>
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

// A list of events. It holds only their places, and gathers a column when that is first asked for, so a
// column is read only for the events that got far enough to need it.
class Events {
 public:
  Events(Reader& reader, std::vector<Place> places) : reader_(&reader), places_(std::move(places)) {}

  Reader& reader() const { return *reader_; }
  size_t size() const { return places_.size(); }
  Place place(size_t index) const { return places_[index]; }
  uint64_t row(size_t index) const { return reader_->row(places_[index]); }
  // In a list in event order, the index of the first event after `row`, which is at most `end`.
  size_t first_after(uint64_t row, size_t end) const;
  Events take(std::span<const uint32_t> indices) const;
  Events part(size_t first, size_t count) const;
  // The same events, as if each lay this much later: that is what values() and times() then say.
  Events moved_by(std::vector<Nanos> moves) && {
    moves_ = std::move(moves);
    return std::move(*this);
  }
  std::span<const Nanos> moves() const { return moves_; }

  // These stay valid as long as the list does.
  const void* values(size_t column) const;
  std::span<const Nanos> times() const { return {static_cast<const Nanos*>(values(kTimeColumn)), size()}; }
  std::span<const Nanos> stored_times() const {
    return {static_cast<const Nanos*>(stored(kTimeColumn)), size()};
  }

  // A byte for each, 0 where a friend has null. Only for a column that Plan::is_nullable().
  const uint8_t* valid(size_t column) const;
  // The column as the input of a program.
  expr::Values bind(size_t column) const;

  const uint8_t* in_class(size_t index) const;
  kernels::Positions positions() const { return widened(*reader_->plan().position_columns); }
  // Any three columns, as float64.
  kernels::Positions widened(std::span<const size_t, 3> columns) const;
  const int64_t* rows() const;
  // A column of integers, as int64. Only equal values become equal.
  const int64_t* keys(size_t column) const;

  // Appends the column's values. Returns a byte for each, 0 where the event or its run lacks the column; or
  // none, if no event can. Throws kInput for a value that the column's type can't hold.
  Bytes append_to(Bytes& out, size_t column) const;
  // Reads these columns at once, which is quicker than asking for each.
  void load(std::span<const size_t> columns) const;

 private:
  enum class Kind { kColumn, kWidened, kClass, kMoved, kRows, kKeys };
  struct Gathered {
    Kind kind;
    size_t index;
    Buffer values;
  };

  template <class Make>
  const Buffer& remembered(Kind kind, size_t index, Make make) const;
  template <class Stored, class Out>
  void gather(size_t column, Out* out) const;
  void gather(size_t column, void* out) const;
  const void* stored(size_t column) const;

  Reader* reader_;
  std::vector<Place> places_;
  std::vector<Nanos> moves_;  // Empty if they are not moved.
  mutable std::list<Gathered> gathered_;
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

#include "search/pipeline/events.h"

#include <algorithm>

#include "search/pipeline/looks.h"

namespace corrow {
namespace {

constexpr size_t kManyEvents = 400;

}  // namespace

Events Events::take(std::span<const uint32_t> indices) const {
  std::vector<Place> places(indices.size());
  std::ranges::transform(indices, places.begin(), [this](uint32_t index) { return places_[index]; });
  Events taken(*reader_, std::move(places));
  if (!moves_.empty())
    taken.moves_.assign_range(indices |
                              std::views::transform([this](uint32_t index) { return moves_[index]; }));
  return taken;
}

Events Events::part(size_t first, size_t count) const {
  Events taken(*reader_, {std::from_range, std::span(places_).subspan(first, count)});
  if (!moves_.empty()) taken.moves_.assign_range(moves().subspan(first, count));
  return taken;
}

size_t Events::first_after(uint64_t row, size_t end) const {
  auto row_of = [this](Place place) { return reader_->row(place); };
  size_t first = end;
  for (size_t step = 2; first > 0 && row_of(places_[first - 1]) > row; step *= 2)
    first -= std::min(first, step);
  return std::ranges::upper_bound(places_.begin() + first, places_.begin() + end, row, {}, row_of) -
         places_.begin();
}

template <class Make>
const Buffer& Events::remembered(Kind kind, size_t index, Make make) const {
  for (const Gathered& known : gathered_)
    if (known.kind == kind && known.index == index) return known.values;
  return gathered_.emplace_back(kind, index, make()).values;
}

// NOLINTBEGIN(bugprone-signed-char-misuse): an int8 is a number.
template <class Stored, class Out>
void Events::gather(size_t column, Out* out) const {
  Reader::ColumnView<Stored> view(*reader_, column);
  constexpr size_t kGroup = 8;
  const std::span<const Place> places = places_;
  size_t done = 0;
  // In a long list most groups lie in one batch, and near each other.
  for (; places.size() >= kManyEvents && done + kGroup <= places.size(); done += kGroup) {
    const Place* group = &places[done];
    Place differing = 0;
    for (size_t i = 0; i < kGroup; ++i) differing |= group[i] ^ group[0];
    if (differing >= kBatchRows) {
      for (size_t i = 0; i < kGroup; ++i) out[done + i] = static_cast<Out>(view[group[i]]);
      continue;
    }
    const Stored* values = &view[group[0] / kBatchRows * kBatchRows];
#pragma GCC unroll 8
    for (size_t i = 0; i < kGroup; ++i) out[done + i] = static_cast<Out>(values[group[i] % kBatchRows]);
  }
  for (; done < places.size(); ++done) out[done] = static_cast<Out>(view[places[done]]);
}
// NOLINTEND(bugprone-signed-char-misuse)

void Events::gather(size_t column, void* out) const {
  visit_type(reader_->plan().schema()[column].type,
             [&]<class T>(T) { gather<T, T>(column, static_cast<T*>(out)); });
}

kernels::Positions Events::widened(std::span<const size_t, 3> columns) const {
  kernels::Positions positions{};
  std::ranges::transform(columns, positions.begin(), [this](size_t column) {
    auto make = [&] {
      Buffer values(size() * sizeof(double));
      visit_type(reader_->plan().schema()[column].type, [&]<class T>(T) {
        if constexpr (std::is_arithmetic_v<T>) gather<T, double>(column, values.as<double>().data());
      });
      return values;
    };
    return remembered(Kind::kWidened, column, make).as<double>().data();
  });
  return positions;
}

const int64_t* Events::rows() const {
  auto make = [&] {
    Buffer rows(size() * sizeof(int64_t));
    reader_->find_rows(places_, rows.as<int64_t>().data());
    return rows;
  };
  return remembered(Kind::kRows, 0, make).as<int64_t>().data();
}

const int64_t* Events::keys(size_t column) const {
  auto make = [&] {
    Buffer keys(size() * sizeof(int64_t));
    visit_type(reader_->plan().schema()[column].type, [&]<class T>(T) {
      if constexpr (std::is_integral_v<T>) gather<T, int64_t>(column, keys.as<int64_t>().data());
    });
    return keys;
  };
  return remembered(Kind::kKeys, column, make).as<int64_t>().data();
}

const void* Events::values(size_t column) const {
  if (moves_.empty() || column != kTimeColumn) return stored(column);
  auto make = [&] {
    Buffer moved(size() * sizeof(Nanos));
    std::ranges::transform(stored_times(), moves_, moved.as<Nanos>().begin(), std::plus());
    return moved;
  };
  return remembered(Kind::kMoved, column, make).data();
}

const void* Events::stored(size_t column) const {
  auto make = [&] {
    Buffer values(size() * width(reader_->plan().schema()[column].type));
    gather(column, values.as<char>().data());
    return values;
  };
  return remembered(Kind::kColumn, column, make).data();
}

const uint8_t* Events::valid(size_t column) const {
  auto make = [&] {
    Buffer flags(size());
    gather<uint8_t>(reader_->validity_of(column), flags.as<uint8_t>().data());
    return flags;
  };
  return remembered(Kind::kColumn, reader_->validity_of(column), make).as<uint8_t>().data();
}

expr::Values Events::bind(size_t column) const {
  const Plan& plan = reader_->plan();
  const bool has_nulls = plan.is_nullable(column) && !is_float(plan.schema()[column].type);
  return {.data = values(column), .valid = has_nulls ? valid(column) : nullptr};
}

const uint8_t* Events::in_class(size_t index) const {
  auto make = [&] {
    Buffer flags(size());
    std::ranges::copy(class_flags({*reader_, places_}, index), flags.as<uint8_t>().begin());
    return flags;
  };
  return remembered(Kind::kClass, index, make).as<uint8_t>().data();
}

Bytes Events::append_to(Bytes& out, size_t column) const {
  const size_t start = out.size();
  out.resize_and_overwrite(start + size() * width(reader_->plan().schema()[column].type),
                           [](char*, size_t end) { return end; });
  gather(column, out.data() + start);
  Bytes valid;
  if (reader_->plan().is_nullable(column)) {
    valid.resize(size());
    gather<uint8_t>(reader_->validity_of(column), reinterpret_cast<uint8_t*>(valid.data()));
    return valid;
  }
  if (reader_->plan().columns.variants.size() == 1) return valid;
  for (Place place : places_) {
    if (!reader_->fits(place, column)) reader_->refuse_misfit(place, column);
    valid.push_back(static_cast<char>(reader_->has_column(place / kBatchRows, column)));
  }
  return valid;
}

void Events::load(std::span<const size_t> columns) const {
  std::vector wanted(std::from_range, columns);
  for (const size_t column : columns)
    if (reader_->plan().is_nullable(column)) wanted.push_back(reader_->validity_of(column));
  for (size_t index = 0; index < size(); ++index)
    if (index == 0 || places_[index] / kBatchRows != places_[index - 1] / kBatchRows)
      reader_->load(places_[index] / kBatchRows, wanted);
}

Tuples Tuples::take(std::span<const uint32_t> indices) const {
  Tuples taken(indices.size());
  for (size_t part = 0; part < parts_.size(); ++part)
    if (parts_[part]) taken.parts_[part] = parts_[part]->take(indices);
  taken.near = near.take(indices);
  return taken;
}

Tuples Tuples::in_delayed_place() const {
  using enum expr::Subject;
  const Events& delayed = (*this)[kDelayed];
  Tuples moved(kDelayed, delayed.part(0, size_).moved_by({}));
  moved.add(kPrompt, (*this)[kPrompt].part(0, size_).moved_by(
                         {std::from_range, delayed.moves() | std::views::transform(std::negate())}));
  return moved;
}

std::vector<expr::Values> Tuples::bind(const expr::Program& program) const {
  std::vector<expr::Values> bound;
  bound.reserve(program.inputs().size());
  for (const expr::Input& input : program.inputs()) {
    if (input.source == expr::Source::kNear) {
      const Column& column = *near.find(input.name);
      bound.push_back(
          {.data = column.data.data(),
           .valid = column.valid.empty() ? nullptr : reinterpret_cast<const uint8_t*>(column.valid.data())});
      continue;
    }
    const Events& events = (*this)[input.subject];
    if (input.unshifted) {
      bound.push_back({events.stored_times().data()});
      continue;
    }
    const Plan& plan = events.reader().plan();
    bound.push_back(input.source == expr::Source::kClass
                        ? expr::Values{events.in_class(index_of(plan.classes, input.name))}
                        : events.bind(index_of(plan.schema(), input.name)));
  }
  return bound;
}

std::vector<double> Tuples::evaluate(const expr::Program& value) const {
  std::vector<double> values(size_);
  value.evaluate(bind(value), values);
  return values;
}

Indices Tuples::select(const expr::Program& cut) const {
  Indices passed;
  if (size_ > 0) cut.select(bind(cut), size_, passed);
  return passed;
}

}  // namespace corrow

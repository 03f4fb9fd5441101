#include "search/pipeline/events.h"

#include <absl/container/inlined_vector.h>
#include <hwy/contrib/sort/vqsort.h>

#include <algorithm>
#include <cstring>
#include <numeric>

#include "base/steps.h"
#include "index/tiles.h"
#include "search/pipeline/looks.h"

namespace corrow {
namespace {

// Once more than one in so many of a list's events need a column, it is read for all, and kept for the rest.
constexpr size_t kSharedShare = 2;

// Not cleared first, unlike a vector.
std::shared_ptr<uint64_t[]> room_for(size_t bytes) {
  return std::make_shared_for_overwrite<uint64_t[]>(parts_for(bytes + Buffer::kPadding, sizeof(uint64_t)));
}

void pick(const void* values, size_t width, std::span<const uint32_t> indices, void* out) {
  pick_values(width, static_cast<const char*>(values), 0, indices, static_cast<char*>(out));
}

template <class In, class Out>
void widen(const In* __restrict values, size_t count, Out* __restrict out) {
  for (size_t i = 0; i < count; ++i) out[i] = static_cast<Out>(+values[i]);
}

}  // namespace

// Either what a scan found, or some of the events of a parent.
struct Events::List {
  List(Reader& its_reader, Found its_own)
      : reader(its_reader), size(its_own.entries.size()), found(std::move(its_own)) {
    reader.held_events_ += size;
  }
  List(std::shared_ptr<List> its_parent, size_t count)
      : reader(its_parent->reader), size(count), parent(std::move(its_parent)) {}
  List(const List&) = delete;
  List& operator=(const List&) = delete;
  ~List() { reader.held_events_ -= found.entries.size(); }

  const Lent* find(Aspect aspect) const {
    const auto own = std::ranges::find(known, aspect, &Known::first);
    return own == known.end() ? nullptr : &own->second;
  }

  // Calls `make(out)` unless it is known.
  template <class Make>
  const Lent& remembered(Aspect aspect, Make make) {
    if (const Lent* own = find(aspect)) return *own;
    take_steps(size);
    auto room = room_for(size * aspect.width(reader.plan()));
    if (size > 0) make(static_cast<void*>(room.get()));
    return known.emplace_back(aspect, std::move(room)).second;
  }

  // For what a source can give.
  const Lent& all(Aspect aspect) {
    if (const Lent* own = find(aspect)) return *own;
    if (Lent lent = borrow(aspect)) return known.emplace_back(aspect, std::move(lent)).second;
    return remembered(aspect, [&](void* out) { fill_all(aspect, static_cast<char*>(out)); });
  }

  // Null unless they lie side by side somewhere.
  Lent borrow(Aspect aspect) {
    if (size == 0 || !indices.empty()) return nullptr;
    if (parent) {
      if (!parent->shares(aspect, size)) return nullptr;
      const Lent& whole = parent->all(aspect);
      return {whole, static_cast<const char*>(whole.get()) + first * aspect.width(reader.plan())};
    }
    const uint32_t low = found.entries.front(), high = found.entries.back();
    if (found.stretches.size() > 1 || high - low + 1 != size || low / kBlockRows != high / kBlockRows)
      return nullptr;
    return found.stretches[0].source->lend(aspect, low, size);
  }

  bool shares(Aspect aspect, size_t wanted) const { return wanted * kSharedShare > size || find(aspect); }

  void fill_all(Aspect aspect, char* out) {
    if (!parent) return gather(found, aspect, out);
    const size_t width = aspect.width(reader.plan());
    List* above = parent.get();
    while (!above->shares(aspect, size) && above->parent) above = above->parent.get();
    if (above->shares(aspect, size)) return pick(above->all(aspect).get(), width, indices_in(*above), out);
    if (own_entries.entries.empty()) find_own_entries(*above);
    if (places.empty()) return gather(own_entries, aspect, out);
    Buffer values(size * width);
    gather(own_entries, aspect, values.as<char>().data());
    pick(values.data(), width, places, out);
  }

  void gather(const Found& some, Aspect aspect, char* out) const {
    for (size_t start = 0; const auto& [source, end] : some.stretches) {
      source->gather(aspect, std::span(some.entries).subspan(start, end - start),
                     out + start * aspect.width(reader.plan()));
      start = end;
    }
  }

  // Until the next call.
  std::span<const uint32_t> indices_in(const List& above) {
    if (&above == parent.get() && !indices.empty()) return indices;
    if (std::exchange(mapped_to, &above) == &above) return mapped;
    mapped = indices.empty() ? all_below(size) : indices;
    for (const List* list = this; list != &above; list = list->parent.get()) {
      if (list->indices.empty())
        for (uint32_t& index : mapped) index += list->first;
      else if (list != this)
        for (uint32_t& index : mapped) index = list->indices[index];
    }
    return mapped;
  }

  // A source gives its entries in order.
  void find_own_entries(const List& root) {
    std::span<const uint32_t> wanted = indices_in(root);
    Indices sorted;
    if (!std::ranges::is_sorted(wanted)) {
      std::vector<uint64_t> keys(size);
      for (size_t at = 0; at < size; ++at) keys[at] = uint64_t{wanted[at]} << 32 | at;
      hwy::VQSort(keys.data(), size, hwy::SortAscending());
      sorted.resize(size), places.resize(size);
      for (uint32_t at = 0; at < size; ++at) {
        sorted[at] = keys[at] >> 32;
        places[static_cast<uint32_t>(keys[at])] = at;
      }
      wanted = sorted;
    }
    own_entries.entries.resize(size);
    pick(root.found.entries.data(), sizeof(uint32_t), wanted, own_entries.entries.data());
    for (size_t start = 0; const auto& [source, root_end] : root.found.stretches) {
      const size_t end = std::ranges::lower_bound(wanted, root_end) - wanted.begin();
      if (std::exchange(start, end) < end) own_entries.stretches.push_back({source, end});
    }
  }

  uint32_t in_parent(uint32_t index) const { return indices.empty() ? first + index : indices[index]; }

  std::pair<LayerSource*, uint32_t> entry_of(size_t index) const {
    if (parent) return parent->entry_of(in_parent(index));
    return {std::ranges::upper_bound(found.stretches, index, {}, &Found::Stretch::end)->source.get(),
            found.entries[index]};
  }

  using Known = std::pair<Aspect, Lent>;

  Reader& reader;
  const size_t size;
  const Found found;
  const std::shared_ptr<List> parent;
  Indices indices;  // In the parent; if there are none, those from `first` on.
  uint32_t first = 0;
  std::vector<Nanos> moves;  // Empty if they are not moved.
  absl::InlinedVector<Known, 8> known;

  // What one column's reading has worked out for the next.
  const List* mapped_to = nullptr;
  Indices mapped;     // The indices in that list.
  Found own_entries;  // In order.
  Indices places;     // Each event's among those; empty if they are the same.
};

void Events::Found::add(const std::shared_ptr<LayerSource>& source, std::span<const uint32_t> more) {
  if (more.empty()) return;
  if (const size_t size = entries.size() + more.size(); size > entries.capacity() && !entries.empty())
    entries.reserve(4 * size);
  entries.append_range(more);
  if (stretches.empty() || stretches.back().source != source) stretches.push_back({source});
  stretches.back().end = entries.size();
}

Events::Events(std::shared_ptr<List> list)
    : reader_(&list->reader), size_(list->size), list_(std::move(list)) {}

Events::Events(Reader& reader, Found found) : Events(std::make_shared<List>(reader, std::move(found))) {}

Events::Events(Reader& reader, const Timeline::Segment& segment, std::span<const uint32_t> rows)
    : Events(reader, {{std::from_range, rows}, {{reader.source(segment, 0), rows.size()}}}) {}

Events Events::take(std::span<const uint32_t> indices) const {
  auto taken = std::make_shared<List>(list_, indices.size());
  taken->indices.assign_range(indices);
  if (!moves().empty()) {
    taken->moves.resize(indices.size());
    pick(moves().data(), sizeof(Nanos), indices, taken->moves.data());
  }
  return Events(std::move(taken));
}

Events Events::part(size_t first, size_t count) const {
  if (count == size()) return *this;
  auto taken = std::make_shared<List>(list_, count);
  taken->first = first;
  if (!moves().empty()) taken->moves.assign_range(moves().subspan(first, count));
  return Events(std::move(taken));
}

Events Events::moved_by(std::vector<Nanos> moves) const {
  auto moved = std::make_shared<List>(list_, size());
  moved->moves = std::move(moves);
  return Events(std::move(moved));
}

std::span<const Nanos> Events::moves() const { return list_->moves; }

uint64_t Events::row(size_t index) const {
  const auto [source, entry] = list_->entry_of(index);
  return source->row_of(entry);
}

void Events::refuse_misfit(size_t index, size_t column) const {
  const auto [source, entry] = list_->entry_of(index);
  source->refuse_misfit(column, entry);
}

const void* Events::read(Aspect aspect) const { return list_->all(aspect).get(); }

template <class Out>
const Out* Events::converted(Aspect aspect) const {
  auto convert = [&](void* out) {
    visit_type(reader_->plan().schema()[aspect.index].type, [&]<class T>(T) {
      if constexpr (std::is_integral_v<T> || (std::is_floating_point_v<T> && std::is_floating_point_v<Out>))
        widen(read<T>({.index = aspect.index}), size(), static_cast<Out*>(out));
    });
  };
  return static_cast<const Out*>(list_->remembered(aspect, convert).get());
}

kernels::Positions Events::widened(std::span<const size_t, 3> columns) const {
  kernels::Positions positions{};
  std::ranges::transform(columns, positions.begin(),
                         [this](size_t column) { return converted<double>({Aspect::kWidened, column}); });
  return positions;
}

const int64_t* Events::keys(size_t column) const { return converted<int64_t>({Aspect::kKey, column}); }

const void* Events::values(size_t column) const {
  if (column != kTimeColumn || moves().empty()) return read({.index = column});
  auto move = [&](void* out) {
    std::ranges::transform(stored_times(), moves(), static_cast<Nanos*>(out), std::plus());
  };
  return list_->remembered({Aspect::kMoved}, move).get();
}

expr::Values Events::bind(size_t column) const {
  const Plan& plan = reader_->plan();
  const bool has_nulls = plan.is_nullable(column) && !is_float(plan.schema()[column].type);
  return {.data = values(column), .valid = has_nulls ? valid(column) : nullptr};
}

const uint8_t* Events::in_class(size_t index) const {
  auto judge = [&](void* out) {
    std::ranges::copy(class_flags(moves().empty() ? *this : moved_by({}), index), static_cast<uint8_t*>(out));
  };
  return static_cast<const uint8_t*>(list_->remembered({Aspect::kClass, index}, judge).get());
}

Bytes Events::append_to(Bytes& out, size_t column) const {
  const Plan& plan = reader_->plan();
  const Aspect aspect{.index = column};
  const size_t start = out.size(), bytes = size() * aspect.width(plan);
  if (const Lent* known = list_->find(aspect)) {
    out.append(static_cast<const char*>(known->get()), bytes);
  } else if (size() > 0) {
    out.resize_and_overwrite(start + bytes, [](char*, size_t end) { return end; });
    list_->fill_all(aspect, out.data() + start);
  }
  if (!plan.is_nullable(column)) {
    if (plan.columns.variants.size() == 1) return {};
    const std::span fitting(fits(column), size());
    if (const auto misfit = std::ranges::find(fitting, 0); misfit != fitting.end())
      refuse_misfit(misfit - fitting.begin(), column);
  }
  return {reinterpret_cast<const char*>(valid(column)), size()};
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
  Tuples moved(kDelayed, delayed.moved_by({}));
  moved.add(kPrompt, (*this)[kPrompt].moved_by(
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

Indices Tuples::select(const Filter& cut, Filter::Source source) const {
  Filter::Room room(size_);
  std::optional<Tuples> left;
  std::vector<expr::Values> inputs;
  auto bind_part = [&](const Filter::Part& part, Filter::Rows rows) -> std::span<const expr::Values> {
    if (rows.listed && (!left || left->size() > rows.count)) left = take({rows.listed, rows.count});
    return inputs = (left ? *left : *this).bind(part.program);
  };
  return {std::from_range, Filter::select(cut.route(source).steps, {.count = size_}, bind_part, room)};
}

}  // namespace corrow

#include "search/exact/reader.h"

#include <algorithm>
#include <cmath>
#include <limits>

#include "base/threads.h"
#include "search/exact/events.h"
#include "search/shortlists/list_columns.h"
#include "search/shortlists/role_lists.h"

namespace corrow {
namespace {

Buffer absent_values(Type type, size_t rows) {
  Buffer values(rows * width(type));
  visit_type(type, [&]<class T>(T zero) {
    if constexpr (std::is_floating_point_v<T>) zero = std::numeric_limits<T>::quiet_NaN();
    std::ranges::fill(values.as<T>(), zero);
  });
  return values;
}

bool covers(std::span<const Interval> all, std::span<const Interval> some) {
  auto at = all.begin();
  return std::ranges::all_of(some, [&](const Interval& wanted) {
    if (at != all.end() && at->end < wanted.end)
      at = std::ranges::lower_bound(at, all.end(), wanted.end, {}, &Interval::end);
    return at != all.end() && at->start <= wanted.start;
  });
}

}  // namespace

Reader::Using::~Using() {
  reader_.late_columns_.erase(std::exchange(reader_.listed_, nullptr)->list.get());
  reader_.list_columns_.clear();
}

Reader::Reader(const Plan& plan, const Timeline::Segment& home, PagePieces& pieces, const PageLimits& limits)
    : plan_(plan), home_(home), pieces_(pieces), limits_(limits), stride_(plan.schema().size() + 1) {}

Reader::~Reader() = default;

void Reader::pause_point() const {
  if (limits_.give_way) limits_.give_way();
  if (limits_.abandoned.stop_requested()) fail(Fault::kRetry, "the search was abandoned");
}

const Timeline::Segment& Reader::segment_at(uint64_t row) {
  if (!segment_ || row - segment_->first_row >= segment_->rows) {
    segment_ = &plan_.timeline->segments[plan_.timeline->segment_of(row)];
    footer_ = nullptr;
  }
  return *segment_;
}

std::shared_ptr<const Footer> Reader::footer(const Timeline::Segment& segment) {
  if (&segment != segment_) return cache().footer(segment.stored);
  if (!footer_) footer_ = cache().footer(segment.stored);
  return footer_;
}

uint32_t Reader::add(Block block) {
  blocks_.push_back(std::move(block));
  data_.resize(blocks_.size() * stride_);
  return blocks_.size() - 1;
}

uint32_t Reader::open(const Timeline::Segment& segment, const std::shared_ptr<const Footer>& footer,
                      const Band& band, size_t block, bool may_recur) {
  auto found = std::ranges::find_if(blocks_, [&](const Block& open) {
    return open.index == block && open.segment == &segment && open.band &&
           open.band - open.footer->bands.data() == &band - footer->bands.data();
  });
  if (found != blocks_.end()) return found - blocks_.begin();
  return add({&segment, segment.first_row, block, {}, &band, footer, may_recur});
}

uint32_t Reader::open(ListedEvents events, size_t first) {
  return add({events.of->segment, events.of->first_row, first, events});
}

LateColumns& Reader::late_columns(const Listed& listed) {
  std::shared_ptr<LateColumns>& late = late_columns_[listed.list.get()];
  if (late) return *late;
  late = listed.list->late_columns.load().lock();
  if (late) {
    cache().derived().note_use(*late);
  } else {
    listed.list->late_columns = late = std::make_shared<LateColumns>();
    cache().derived().keep(listed.segment->stored, late, {});
  }
  return *late;
}

const Buffer& Reader::column_of(ListedEvents events, size_t column) {
  const auto& [listed, list] = events;
  if (const auto& values = list->columns[column]) return *values;
  LateColumns& late = late_columns(*listed);
  if (const Buffer* values = late.find(*list, column)) return *values;
  const Duration before = thread_time();
  auto& stored = list_columns_[list];
  if (!stored) stored = std::make_unique<ListColumns>(*this, *list, listed->first_row);
  const Buffer& values = late.add(*list, column, stored->read(column));
  cache().derived().charge(late, thread_time() - before);
  return values;
}

std::optional<ListedEvents> Reader::witnesses_for(size_t role, std::span<const Interval> times) const {
  if (!listed_ || listed_->list->witnesses.empty()) return std::nullopt;
  for (size_t other : listed_->fit->witnesses[role])
    if (const Witnesses& each = listed_->list->witnesses[other]; covers(each.times, times))
      return {{listed_, &each.events}};
  return std::nullopt;
}

// Only the home segment's lists are this node's to make.
Reader::Source Reader::source_for(size_t role, const Timeline::Segment& segment, uint64_t row) {
  if (&segment != &home_ || !plan_.role_lists || plan_.is_member(role))
    return {std::nullopt, segment.first_row + segment.rows};
  auto known = role_sources_.upper_bound({role, row});
  // A scan goes through a segment's sources in order from its first row, so those before are known.
  if (known == role_sources_.end() || known->first.first != role) {
    Shortlists::Found found = (*plan_.role_lists)[role].obtain(*this, row);
    known = role_sources_.emplace(std::pair(role, found.end), std::move(found.listed)).first;
  }
  const auto& [key, listed] = *known;
  return {listed.transform([](const Listed& each) { return ListedEvents{&each, &each.list->prompts}; }),
          key.second};
}

void Reader::close_from(size_t block) {
  blocks_.resize(block);
  data_.resize(block * stride_);
}

bool Reader::has_column(uint32_t block, size_t column) const {
  return std::ranges::contains(*plan_.timeline->runs[blocks_[block].segment->run].schema,
                               plan_.schema()[column].name, &Field::name);
}

std::vector<expr::Values> Reader::bind(uint32_t block, const expr::Program& cut, const uint32_t* rows) {
  std::vector<expr::Values> inputs;
  inputs.reserve(cut.inputs().size());
  for (const expr::Input& input : cut.inputs())
    inputs.push_back({values<char>(block, index_of(plan_.schema(), input.name)), rows});
  return inputs;
}

const void* Reader::load(uint32_t block, size_t column) {
  Block& open = blocks_[block];
  const Schema& schema = plan_.schema();
  const void*& values = data_[block * stride_ + column];
  if (column == schema.size())
    return values = open.list.events ? &open.list.events->rows[open.index]
                                     : stored_values(open, open.footer->row_column());
  if (open.list.events)
    return values = column_of(open.list, column).data() + open.index * width(schema[column].type);
  const Schema& stored = open.footer->schema;
  return values = column < stored.size() && stored[column] == schema[column]
                      ? stored_values(open, column)
                      : converted_values(open, schema[column]);
}

const void* Reader::stored_values(Block& block, size_t stored_column) {
  const PieceId id{*block.footer, *block.band, block.index, stored_column};
  return block.pieces.emplace_back(pieces_.read(id, block.may_recur))->data();
}

const void* Reader::converted_values(Block& block, const Field& field) {
  const Schema& schema = block.footer->schema;
  const size_t rows = block.band->block_rows(block.index);
  const size_t column = index_of(schema, field.name);
  const void* values = column < schema.size() ? stored_values(block, column) : nullptr;
  if (values && schema[column].type == field.type) return values;
  Buffer made =
      values ? convert_values(values, rows, schema[column].type, field) : absent_values(field.type, rows);
  return block.pieces.emplace_back(std::make_shared<Buffer>(std::move(made)))->data();
}

}  // namespace corrow

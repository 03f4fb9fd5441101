#include "search/pipeline/pager.h"

#include <algorithm>

#include "search/pipeline/window.h"

namespace corrow {
namespace {

constexpr int kHalfBits = 32;
constexpr uint64_t kLargestHalf = (uint64_t{1} << kHalfBits) - 1;
constexpr size_t kFewestAtOnce = 1 << 10;

// The fewest that take more than `bytes`.
size_t rows_that_fill(const Schema& schema, size_t bytes) {
  size_t row_bytes = 0;
  for (const Field& field : schema) row_bytes += width(field.type);
  return bytes / row_bytes + 1;
}

}  // namespace

Pager::Pager(const Plan& plan, const Slice& slice, const PageLimits& limits, Sink& sink)
    : page{sink.schema ? Table::zeros(*sink.schema) : Table()},
      limits_(limits),
      sink_(sink),
      has_thirds_(gives_rows() && plan.search().every_third),
      has_one_row_each_(!has_thirds_ && !plan.search().window),
      most_rows_(sink.schema ? rows_that_fill(*sink.schema, limits.bytes) : SIZE_MAX),
      slice_(slice),
      end_{slice.end} {}

std::optional<uint64_t> Pager::resumed_at() const {
  const auto [prompt, delayed] = slice_.from;
  if (delayed == 0) return std::nullopt;
  return has_thirds_ ? prompt + (delayed >> kHalfBits) : delayed;
}

Cursor Pager::cursor_of(uint64_t prompt, uint64_t delayed, uint64_t thirds) const {
  if (!has_thirds_) return {prompt, delayed};
  return {prompt, std::min(delayed - std::min(delayed, prompt), kLargestHalf) << kHalfBits | thirds};
}

std::vector<Cursor> Pager::cursors_of(const Tuples& pairs, std::span<const uint64_t> thirds) const {
  using enum expr::Subject;
  const int64_t *prompts = pairs[kPrompt].rows(),
                *delayed = pairs.has(kDelayed) ? pairs[kDelayed].rows() : nullptr;
  std::vector<Cursor> cursors(pairs.size());
  for (size_t at = 0; at < cursors.size(); ++at) {
    const uint64_t third = thirds.empty() ? 0 : thirds[at];
    cursors[at] = cursor_of(prompts[at], delayed ? delayed[at] : 0, third);
    if (has_thirds_ && std::max(cursors[at].delayed >> kHalfBits, third) >= kLargestHalf)
      fail(Fault::kInput, R"(with pick = "all", a window can span at most {} events. Narrow it.)",
           kLargestHalf - 1);
  }
  return cursors;
}

size_t Pager::at_once(size_t most, size_t turn) const {
  return std::min(std::clamp(most_rows_, std::min(kFewestAtOnce, most), most) << std::min<size_t>(turn, 20),
                  most);
}

size_t Pager::fill(std::span<const Cursor> cursors, size_t room) {
  if (cursors.size() < room) return cursors.size();
  const Cursor last = cursors[room - 1];
  end_ = has_one_row_each_ ? Cursor{last.prompt + 1} : Cursor{last.prompt, last.delayed + 1};
  return std::ranges::upper_bound(cursors, last) - cursors.begin();
}

void Pager::add(const Tuples& results, std::vector<Cursor> cursors) {
  if (!gives_rows()) {
    page.count(kCountKey, results.size());
    return sink_.add(results, page);
  }
  cursors.erase(std::ranges::lower_bound(cursors, end_), cursors.end());
  if (cursors.empty()) return;
  in_order_ = in_order_ && (cursors_.empty() || cursors_.back() < cursors.front());
  // Rows that come in order after a full page lie beyond its end.
  cursors.resize(fill(cursors, most_rows_ - (in_order_ ? cursors_.size() : 0)));
  sink_.add(cursors.size() == results.size() ? results : results.take(all_below(cursors.size())), page);
  cursors_.append_range(cursors);
  if (cursors_.size() / 2 >= most_rows_) sort_rows();
}

void Pager::sort_rows() {
  if (in_order_) return;
  Indices order = indices_where(cursors_.size(), [&](uint32_t row) { return cursors_[row] < end_; });
  std::ranges::stable_sort(order, {}, [&](uint32_t row) { return cursors_[row]; });
  cursors_ = picked(cursors_, order);
  order.resize(fill(cursors_, most_rows_));
  cursors_.resize(order.size());
  page.rows = page.rows.take(order);
  in_order_ = true;
}

Page Pager::finish() && {
  if (gives_rows()) page.count(kCountKey, page.rows.rows);
  if (end_ < Cursor{slice_.end}) page.resume = end_;
  return std::move(page);
}

}  // namespace corrow

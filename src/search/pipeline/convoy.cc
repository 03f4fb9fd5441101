#include "search/pipeline/convoy.h"

#include <algorithm>

#include "search/pipeline/pager.h"

namespace corrow {

void Convoy::note(const Tuples& pairs) {
  for (size_t pair = 0; first_row_ + owners_.size() < page_.rows.rows; ++pair)
    owners_.push_back(pairs[expr::Subject::kPrompt].row(pair));
}

void Convoy::make_room(size_t most_bytes) {
  if (size_ > 1 && !owners_.empty() && page_.rows.bytes() > 2 * most_bytes)
    drop_rows_beyond(owners_.size() / 2);
}

void Convoy::thin_out(size_t anchor, size_t most_bytes, Spans& spans) {
  const auto now = Clock::now();
  if (!closes_) closes_ = now + kWorkPerLoad * (now - began_);
  if (in_first_chunk_ && now > *closes_) size_ = std::min(size_, anchor / stretches_ + 1);
  make_room(most_bytes);
  std::ranges::fill(std::span(spans.end).subspan(anchors()), 0);
}

// The first prompt keeps all its rows.
void Convoy::drop_rows_beyond(size_t most) {
  sort_rows();
  size_ = std::max<size_t>(prompts_.first_after(owners_[most], size_) - 1, 1);
  const size_t kept = std::ranges::upper_bound(owners_, prompts_.row(size_ - 1)) - owners_.begin();
  page_.count(kCountKey, static_cast<int64_t>(kept) - std::ssize(owners_));
  owners_.resize(kept);
  page_.rows = page_.rows.slice(0, first_row_ + kept);
}

void Convoy::sort_rows() {
  if (std::ranges::is_sorted(owners_)) return;
  Indices order = all_below(page_.rows.rows);
  std::ranges::stable_sort(order | std::views::drop(first_row_), {},
                           [&](uint32_t row) { return owners_[row - first_row_]; });
  page_.rows = page_.rows.take(order);
  std::ranges::sort(owners_);
}

}  // namespace corrow

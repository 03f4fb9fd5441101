#include "search/exact/page_pieces.h"

namespace corrow {
namespace {

// About what the usual vetoes read of a segment.
constexpr size_t kMostRecurringBytes = 32 << 20;

}  // namespace

std::shared_ptr<const Buffer> PagePieces::read(const PieceId& piece, bool may_recur) {
  const Address address = piece.address();
  if (const auto known = recurring_.find(address); known != recurring_.end()) return known->second;
  if (!session_) session_ = cache_.session();
  auto& [last_address, values] = last_[{&piece.band - piece.footer.bands.data(), piece.column}];
  if (!values || last_address != address) {
    values = cache_.piece(piece, session_.get());
    last_address = address;
  }
  if (!may_recur) return values;
  recurring_[order_.emplace_back(address)] = values;
  for (recurring_bytes_ += values->size(); recurring_bytes_ > kMostRecurringBytes; order_.pop_front())
    recurring_bytes_ -= recurring_.extract(order_.front()).mapped()->size();
  return values;
}

}  // namespace corrow

#include "search/exact/page_reads.h"

#include "index/segment_rows.h"

namespace corrow {
namespace {

constexpr size_t kMostRecent = 4;

}  // namespace

ByteSource* PageReads::session() {
  if (!session_) session_ = cache_.session();
  return session_.get();
}

const PageReads::Stored& PageReads::of(const Timeline::Segment& segment) {
  if (const auto known = std::ranges::find(recent_, &segment, &Stored::segment); known != recent_.end()) {
    recent_.splice(recent_.begin(), recent_, known);
    return *known;
  }
  std::shared_ptr<const Footer> footer = cache_.footer(segment.stored);
  const PieceReader fresh = [this, &of = *footer](const PiecePlace& piece) {
    return std::make_shared<const Buffer>(cache_.read(of, piece, session()));
  };
  const PieceReader kept = [this, fresh, &of = *footer](const PiecePlace& piece) {
    return of.in_tail(piece) ? fresh(piece) : cache_.piece(of, piece, session());
  };
  auto rows = &segment == &home_ ? row_source(*footer, fresh, kept) : row_source(*footer, kept);
  if (recent_.size() == kMostRecent) recent_.pop_back();
  return recent_.emplace_front(&segment, std::move(footer), std::move(rows));
}

Sketch* PageReads::sketch() {
  if (losses_ < 2 && !sketch_) sketch_.emplace(cache_, of(home_).footer, session(), losses_ == 0);
  return sketch_ ? &*sketch_ : nullptr;
}

}  // namespace corrow

#include "search/pipeline/page_reads.h"

#include "index/cached_rows.h"
#include "index/joined.h"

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
  const bool is_own = &segment == &home_ && cache_.is_stored_here(segment.stored);
  auto rows = cached_rows(cache_, *footer, is_own, [this] { return session(); });
  const Timeline::Run& run = timeline_.runs[segment.run];
  const Schema& schema = timeline_.joined ? *run.schema : footer->schema;
  if (timeline_.joined) rows = timeline_.joined->rows(run, segment.stored, std::move(rows), cache_);
  if (recent_.size() == kMostRecent) recent_.pop_back();
  return recent_.emplace_front(&segment, std::move(footer), schema, std::move(rows));
}

}  // namespace corrow

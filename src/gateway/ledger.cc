#include "gateway/ledger.h"

#include "base/error.h"

namespace corrow {

Ledger::Ledger(const std::vector<Slice>& slices, uint64_t last_row) : last_row_(last_row) {
  for (const Slice& slice : slices) {
    open_.emplace_hint(open_.end(), slice.from, Part{.end = slice.end});
    density_.emplace_hint(density_.end(), slice.end, kUnknown);
  }
}

Cursor Ledger::split(Cursor from, uint64_t rows) {
  Part& first = part(from);
  const Cursor rest{from.prompt + rows, 0};
  check(rows > 0 && rest.prompt < first.end && first.calls.empty(),
        "a part splits inside itself, and at rest");
  open_[rest] = first;
  first.end = rest.prompt;
  return rest;
}

std::vector<Cursor> Ledger::settle(const std::vector<Cursor>& asked, SliceReply reply, NodeId node) {
  auto table = std::make_shared<const Table>(std::move(reply.rows));
  const size_t row_bytes = table->rows > 0 ? table->bytes() / table->rows : 0;
  std::vector<Cursor> left;
  size_t first = 0;
  auto span = reply.spans.begin();
  for (Cursor from : asked) {
    const Cursor end{part(from).end, 0};
    open_.erase(from);
    check(span != reply.spans.end() && span->from == from, "a reply accounts for each slice");
    size_t bytes = 0;
    uint64_t covered = 0;
    for (; span != reply.spans.end() && span->from < end; ++span) {
      const Cursor to = span + 1 == reply.spans.end() ? end : std::min(end, span[1].from);
      check(span->from < to && (span->rows || to.delayed == 0), "a reply's spans tile its slices");
      if (!span->rows) {
        open_[span->from] = {.end = to.prompt, .last = node};
        left.push_back(span->from);
        continue;
      }
      if (*span->rows > 0) finished_[span->from] = {table, first, *span->rows, *span->rows * row_bytes};
      first += *span->rows;
      bytes += *span->rows * row_bytes;
      covered += std::max<uint64_t>(to.prompt - span->from.prompt, 1);
    }
    if (covered > 0) density_.upper_bound(from.prompt)->second = static_cast<double>(bytes) / covered;
    held_bytes_ += bytes;
    bytes_seen_ += bytes;
    rows_seen_ += covered;
  }
  check(span == reply.spans.end(), "a reply holds only what was asked");
  add(tally_, reply.tally);
  return left;
}

size_t Ledger::held_bytes(Cursor from, Cursor to) const {
  size_t bytes = 0;
  for (auto at = finished_.lower_bound(from); at != finished_.end() && at->first < to; ++at)
    bytes += at->second.bytes;
  return bytes;
}

double Ledger::density(Cursor from) const {
  const double near = density_.upper_bound(from.prompt)->second;
  return near != kUnknown ? near : static_cast<double>(bytes_seen_) / std::max<uint64_t>(rows_seen_, 1);
}

Table Ledger::take(const Schema& schema, size_t bytes) {
  std::vector<TableRange> ranges;
  size_t taken = 0;
  const Cursor limit = first_open();
  auto next = finished_.begin();
  for (; next != finished_.end() && next->first < limit && taken < bytes; ++next) {
    ranges.push_back({next->second.table.get(), next->second.first, next->second.rows});
    taken += next->second.bytes;
  }
  Table rows = concatenate(schema, ranges);
  finished_.erase(finished_.begin(), next);
  held_bytes_ -= taken;
  return rows;
}

}  // namespace corrow

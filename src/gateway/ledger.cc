#include "gateway/ledger.h"

#include "base/error.h"

namespace corrow {

Ledger::Ledger(const std::vector<Slice>& slices, uint64_t last_row, double guess)
    : last_row_(last_row), guess_(guess), density_(slices.size(), kUnknown) {
  for (const Slice& slice : slices) entries_.emplace_back(slice, entries_.size());
}

Ledger::Part Ledger::split(Part part, uint64_t rows) {
  const uint64_t middle = part->slice.from.prompt + rows;
  check(rows > 0 && middle < part->slice.end && part->calls.empty(),
        "a part splits inside itself, and at rest");
  const auto rest = entries_.insert(std::next(part), *part);
  rest->slice.from = {middle, 0};
  part->slice.end = middle;
  return rest;
}

std::vector<Ledger::Part> Ledger::settle(std::span<const Part> asked, SliceReply reply) {
  auto table = std::make_shared<const Table>(std::move(reply.rows));
  const size_t row_bytes = table->rows > 0 ? table->bytes() / table->rows : 0;
  std::vector<Part> left;
  size_t first = 0;
  auto span = reply.spans.begin();
  for (const Part part : asked) {
    const Cursor end{part->slice.end, 0};
    check(span != reply.spans.end() && span->from == part->slice.from, "a reply accounts for each slice");
    size_t bytes = 0;
    uint64_t covered = 0;
    for (; span != reply.spans.end() && span->from < end; ++span) {
      const Cursor to = span + 1 == reply.spans.end() ? end : std::min(end, span[1].from);
      check(span->from < to && (span->rows || to.delayed == 0), "a reply's spans tile its slices");
      const Slice slice{span->from, to.prompt};
      if (!span->rows) {
        left.push_back(entries_.insert(part, {.slice = slice, .origin = part->origin}));
        continue;
      }
      const size_t rows = *span->rows;
      if (rows > 0) {
        entries_.insert(
            part, {.slice = slice, .table = table, .first = first, .rows = rows, .bytes = rows * row_bytes});
      }
      first += rows;
      bytes += rows * row_bytes;
      covered += std::max<uint64_t>(to.prompt - span->from.prompt, 1);
    }
    if (covered > 0) density_[part->origin] = static_cast<double>(bytes) / covered;
    held_bytes_ += bytes;
    bytes_seen_ += bytes;
    rows_seen_ += covered;
    entries_.erase(part);
  }
  check(span == reply.spans.end(), "a reply holds only what was asked");
  add(tally_, reply.tally);
  return left;
}

double Ledger::density(Part part) const {
  const double near = density_[part->origin];
  if (near != kUnknown) return near;
  return rows_seen_ > 0 ? static_cast<double>(bytes_seen_) / rows_seen_ : guess_;
}

Table Ledger::take(const Schema& schema, size_t bytes) {
  std::vector<TableRange> ranges;
  size_t taken = 0;
  auto next = entries_.begin();
  for (; next != entries_.end() && next->table && taken < bytes; ++next) {
    ranges.push_back({next->table.get(), next->first, next->rows});
    taken += next->bytes;
  }
  Table rows = concatenate(schema, ranges);
  entries_.erase(entries_.begin(), next);
  held_bytes_ -= taken;
  return rows;
}

}  // namespace corrow

#include "gateway/ledger.h"

#include <utility>

#include "base/error.h"

namespace corrow {

Ledger::Part Ledger::insert(Entry entry) {
  const Cursor from = entry.slice.from;
  const auto [at, added] = entries_.emplace(from, std::move(entry));
  check(added, "a search's slices are disjoint");
  return {at};
}

Ledger::Part Ledger::open_bundle(std::vector<Slice> slices) {
  const Part part = open(slices.at(0));
  part->bundle = std::move(slices);
  return part;
}

std::vector<Ledger::Part> Ledger::unbundle(Part part) {
  const std::vector<Slice> slices = std::exchange(part->bundle, {});
  std::vector parts{part};
  for (const Slice& slice : slices | std::views::drop(1))
    parts.push_back(insert({.slice = slice, .origin = slice.end, .calls = part->calls}));
  return parts;
}

Ledger::Part Ledger::split(Part part, uint64_t rows) {
  const uint64_t middle = part->slice.from.prompt + rows;
  check(rows > 0 && middle < part->slice.end && part->calls.empty() && part->bundle.empty(),
        "a part splits inside itself, and at rest");
  Entry rest = part.at->second;
  rest.slice.from = {middle, 0};
  part->slice.end = middle;
  return insert(std::move(rest));
}

std::vector<Ledger::Part> Ledger::settle(std::span<const Part> asked, SliceReply reply) {
  auto table = std::make_shared<const Table>(std::move(reply.rows));
  const size_t row_bytes = table->rows > 0 ? table->bytes() / table->rows : 0;
  std::vector<Part> left;
  size_t first = 0;
  size_t left_out = 0;
  auto span = reply.spans.begin();
  for (const Part part : asked) {
    const Entry entry = std::move(entries_.extract(part.at).mapped());
    for (const Slice& whole : entry.slices()) {
      const Cursor end{whole.end, 0};
      if (span == reply.spans.end() || span->from >= end) {
        ++left_out;
        rows_seen_ += whole.end - whole.from.prompt;
        continue;
      }
      check(span->from == whole.from, "a reply accounts for each slice");
      const uint64_t origin = entry.bundle.empty() ? entry.origin : whole.end;
      size_t bytes = 0;
      uint64_t covered = 0;
      for (; span != reply.spans.end() && span->from < end; ++span) {
        const Cursor to = span + 1 == reply.spans.end() ? end : std::min(end, span[1].from);
        check(span->from < to && (span->rows || to.delayed == 0), "a reply's spans tile its slices");
        const Slice slice{span->from, to.prompt};
        if (!span->rows) {
          left.push_back(insert({.slice = slice, .origin = origin}));
          continue;
        }
        const size_t rows = *span->rows;
        if (rows > 0)
          insert({.slice = slice, .table = table, .first = first, .rows = rows, .bytes = rows * row_bytes});
        first += rows;
        bytes += rows * row_bytes;
        covered += std::max<uint64_t>(to.prompt - span->from.prompt, 1);
      }
      if (covered > 0) density_[origin] = static_cast<double>(bytes) / covered;
      held_bytes_ += bytes;
      bytes_seen_ += bytes;
      rows_seen_ += covered;
    }
  }
  check(left_out == reply.left_out, "a reply accounts for each slice");
  check(span == reply.spans.end(), "a reply holds only what was asked");
  add(tally_, reply.tally);
  return left;
}

double Ledger::density(Part part) const {
  const auto near = density_.find(part->origin);
  return near != density_.end() ? near->second : density();
}

double Ledger::density() const {
  return rows_seen_ > 0 ? static_cast<double>(bytes_seen_) / rows_seen_ : guess_;
}

Table Ledger::take(const Schema& schema, size_t bytes) {
  std::vector<TableRange> ranges;
  size_t taken = 0;
  auto next = entries_.begin();
  for (; next != entries_.end() && next->second.table && taken < bytes; ++next) {
    const Entry& entry = next->second;
    ranges.push_back({entry.table.get(), entry.first, entry.rows});
    taken += entry.bytes;
  }
  Table rows = concatenate(schema, ranges);
  entries_.erase(entries_.begin(), next);
  held_bytes_ -= taken;
  return rows;
}

}  // namespace corrow

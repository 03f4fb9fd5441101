#include "search/pipeline/roster.h"

#include <bit>
#include <mutex>
#include <numeric>

#include "search/pipeline/role_digest.h"

namespace corrow {
namespace {

// Even in a burst, a shorter window holds too few rows.
constexpr Nanos kShortestWindow = 100'000'000;
// Windows that together span more than so many of their lengths share few events with the next batch's.
constexpr uint64_t kMostWindowsSpanned = 8;
constexpr size_t kRowsPerEvent = 8;  // At least. Any more would take the place of sketches.
// A smaller piece of another segment is quicker to read than to ask for.
constexpr uint64_t kLeastRowsToAsk = 8 * kBlockRows;
// For another thread that is listing the same. That may be waiting for this one's core.
constexpr Duration kLongestWait = 250ms;

void pad(Bytes& encoded) { encoded.resize(parts_for(encoded.size(), sizeof(uint64_t)) * sizeof(uint64_t)); }

Bytes list(Reader& reader, size_t role, RowRange piece) {
  const Plan& plan = reader.plan();
  const std::set<size_t>& columns = plan.roles[role].columns;
  const uint64_t first_row = reader.segment_at(piece.first).first_row;
  const size_t most = std::min<size_t>((piece.end - piece.first) / kRowsPerEvent, kWindowChunk);
  std::vector<Bytes> parts(1 + columns.size());
  uint64_t count = 0;
  for (Scan scan(reader, role, {kAllTime}, piece); !scan.done();) {
    const Reader::Scope scope(reader);
    const Events events = scan.next(kBlockRows);
    count += events.size();
    if (count > most) return {};
    for (size_t event = 0; event < events.size(); ++event)
      put(parts[0], static_cast<uint32_t>(events.row(event) - first_row));
    for (size_t part = 1; const size_t column : columns)
      parts[part++].append(static_cast<const char*>(events.values(column)),
                           events.size() * width(plan.schema()[column].type));
  }
  Bytes encoded;
  put(encoded, count);
  for (const Bytes& part : parts) pad(encoded += part);
  encoded.shrink_to_fit();
  return encoded;
}

// As a page in the piece's own segment would.
Bytes list_as_its_home(Reader& outer, size_t role, RowRange piece) {
  PageReads reads(outer.cache(), *outer.plan().timeline, outer.segment_at(piece.first));
  Reader reader(outer, reads);
  return list(reader, role, piece);
}

Bytes obtain(Reader& reader, const RosterWanted& wanted) {
  const RowRange piece{wanted.first_row, wanted.end_row};
  if (piece.end - piece.first < kLeastRowsToAsk) return list(reader, wanted.role, piece);
  const Timeline::Segment& segment = reader.segment_at(piece.first);
  if (const AskHome& ask = reader.limits().ask_home; ask && &segment != &reader.home())
    if (std::optional<Bytes> given = ask(segment.stored, wanted, [&] { reader.pause_point(); }))
      return *std::move(given);
  return list_as_its_home(reader, wanted.role, piece);
}

}  // namespace

std::shared_ptr<const Roster> Roster::of(Reader& reader, size_t role, RowRange piece) {
  const Digest digest = digest_of(reader.plan(), role, piece);
  const MemoryCache::Key key{reader.segment_at(piece.first).stored.footer,
                             digest[0] << 8 | SegmentCache::kRoster, digest[1]};
  auto make = [&] {
    const auto began = Clock::now() - reader.shared_work;
    Roster made(key, obtain(reader, {digest, role, piece.first, piece.end}));
    reader.shared_work = Clock::now() - began;
    return made;
  };
  // Listing has pause points, so no thread may wait for it in the cache, where there is no end to the wait.
  struct Turn {
    std::unique_ptr<std::timed_mutex> mutex = std::make_unique<std::timed_mutex>();
    size_t bytes() const { return sizeof(std::timed_mutex); }
  };
  MemoryCache& memory = reader.cache().memory();
  const auto turn =
      memory.get({key.object, digest[0] << 8 | SegmentCache::kTurn, key.detail}, [] { return Turn(); });
  const std::unique_lock lock(*turn->mutex, kLongestWait);
  return lock ? memory.get(key, make) : std::make_shared<const Roster>(make());
}

std::optional<size_t> Roster::size() const {
  return encoded_.empty() ? std::nullopt : std::optional(WireReader(encoded_).get<uint64_t>());
}

Events Roster::open(Reader& reader, size_t role, RowRange piece) const {
  const Plan& plan = reader.plan();
  const std::set<size_t>& columns = plan.roles[role].columns;
  WireReader parts(encoded_);
  const auto count = parts.get<uint64_t>();
  auto next_part = [&](size_t each) {
    return parts.bytes(parts_for(count * each, sizeof(uint64_t)) * sizeof(uint64_t)).data();
  };
  const std::span rows(reinterpret_cast<const uint32_t*>(next_part(sizeof(uint32_t))), count);
  const uint32_t first_batch = reader.open_batches();
  for (const auto some : rows | std::views::chunk(kBatchRows)) {
    reader.open(reader.segment_at(piece.first), {some.begin(), some.end()}, columns);
    reader.hold(some.size());
  }
  for (const size_t column : columns) {
    const size_t each = width(plan.schema()[column].type);
    const char* const values = next_part(each);
    for (size_t first = 0; first < count; first += kBatchRows)
      reader.lend(first_batch + first / kBatchRows, column, values + first * each);
  }
  std::vector<Place> places(count);
  std::ranges::iota(places, first_batch * kBatchRows);
  Events events(reader, std::move(places));
  events.kept_as = &key_;
  return events;
}

std::vector<RowRange> pieces_to_list(Reader& reader, std::span<const Interval> times, Nanos length) {
  std::vector<RowRange> pieces;
  if (!reader.plan().request.skims || reader.plan().search().events || length < kShortestWindow || times.empty() ||
      time_between(times.front().start, times.back().end) / kMostWindowsSpanned >
          static_cast<uint64_t>(length))
    return pieces;
  const auto& segments = reader.plan().timeline->segments;
  auto is_before = [&](const Timeline::Segment& each) { return each.stored.last_time < times.front().start; };
  for (auto segment = std::ranges::partition_point(segments, is_before);
       segment != segments.end() && segment->stored.first_time < times.back().end; ++segment) {
    std::shared_ptr<const Footer> footer;
    // Halves some blocks, which lie in these times, until a window is as long.
    auto add = [&](this auto self, size_t first, size_t blocks, Offsets span) -> void {
      const uint64_t end = std::min<uint64_t>((first + blocks) * kBlockRows, segment->rows);
      if (end < (first + 1) * kBlockRows || reaching(times, span.low, span.high).empty()) return;
      if (time_between(span.low, span.high) <= static_cast<uint64_t>(length))
        return pieces.push_back({segment->first_row + first * kBlockRows, segment->first_row + end});
      if (blocks == 1) return;
      if (!footer) footer = reader.cache().footer(segment->stored);
      const size_t middle = first + blocks / 2;
      if (middle >= footer->blocks.size()) return self(first, blocks / 2, span);
      self(first, blocks / 2, {span.low, footer->blocks[middle - 1].last_time});
      self(middle, blocks / 2, {footer->blocks[middle].first_time, span.high});
    };
    add(0, std::bit_ceil(parts_for(segment->stored.rows, kBlockRows)),
        {segment->stored.first_time, segment->stored.last_time});
  }
  return pieces;
}

Bytes roster_for_peer(const Plan& plan, const RosterWanted& wanted, const PageLimits& limits,
                      SegmentCache& cache) {
  const RowRange piece{wanted.first_row, wanted.end_row};
  check(piece.first < plan.timeline->rows(), "a roster's rows lie within its snapshot");
  if (wanted.role >= plan.roles.size() || digest_of(plan, wanted.role, piece) != wanted.digest)
    fail(Fault::kRetry, "this node has other segments or another plan");
  PageReads reads(cache, *plan.timeline, plan.timeline->segments[plan.timeline->segment_of(piece.first)]);
  Reader reader(plan, reads, limits);
  return Roster::of(reader, wanted.role, piece)->encoded();
}

}  // namespace corrow

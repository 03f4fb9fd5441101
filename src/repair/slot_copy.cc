#include "repair/slot_copy.h"

#include <bit>
#include <deque>
#include <future>

#include "base/plain.h"
#include "store/erasure.h"

namespace corrow::cluster {
namespace {

constexpr size_t kObjectsAtOnce = 256;
// Long enough that the seeks and the sync cost little, and short enough that a fetch never waits long behind
// it.
constexpr uint32_t kStepBytes = 4 << 20;
// The holders read the next while one is on the wire, or being synced.
constexpr size_t kStepsAtOnce = 2;
// Read for a small step: some tens of milliseconds of a core.
constexpr uint32_t kSmallStepBytes = 2 << 20;
// A step comes down to blocks in two cuts.
constexpr size_t kPiecesInCut = 32;

}  // namespace

NumberSet SlotCopy::run(const NumberSet& objects, bool all_or_none) {
  const std::vector<uint32_t> numbers = numbers_in(objects);
  for (const auto some : std::span(numbers) | std::views::chunk(kObjectsAtOnce)) {
    const std::vector<Part> parts = measure(some);
    std::deque<std::future<Step>> ahead;
    for (auto next = parts.begin();
         (next != parts.end() || !ahead.empty()) && (failed_.empty() || !all_or_none);) {
      while (next != parts.end() && ahead.size() < (in_small_steps_() ? 1 : kStepsAtOnce)) {
        const uint32_t step = step_bytes();
        const auto first = next;
        for (size_t bytes = 0; next != parts.end() && bytes < step; ++next) bytes += next->range.length;
        ahead.push_back(
            std::async(std::launch::async, &SlotCopy::read, this, std::span(first, next), all_or_none));
      }
      write(ahead.front().get());
      ahead.pop_front();
    }
    if (all_or_none && !failed_.empty()) break;
  }
  return set_of(whole_);
}

VolumePtr SlotCopy::volume() const {
  VolumePtr volume = context_.map.volume(id_);
  if (!volume) fail(Fault::kRetry, "the volume is gone");
  return volume;
}

// A coded fragment is rebuilt from several times its bytes.
uint32_t SlotCopy::step_bytes() const {
  static_assert(kSmallStepBytes / kMostFragments >= FragmentFile::kBlock);
  return in_small_steps_() ? std::bit_floor(kSmallStepBytes / volume()->data_fragments()) : kStepBytes;
}

// Cuts into parts the fragments that are not here already, as some are after an interrupted copy.
std::vector<SlotCopy::Part> SlotCopy::measure(std::span<const uint32_t> objects) {
  pace_(0);
  const VolumePtr record = volume();
  std::vector<Want> wants;
  for (const uint32_t object : objects) {
    const FragmentId id{id_, object, fragment_in_slot(*record, slot_)};
    if (context_.store.verify(id, pace_)) {
      whole_.push_back(object);
    } else if (!contains(record->released(), object)) {
      wants.push_back({.range = {.id = id, .purpose = Range::kRepair}, .volume = record});
    }
  }
  reader_.gather(wants);

  const uint32_t step = step_bytes();
  std::vector<Part> parts;
  for (const Want& want : wants) {
    if (want.outcome == kUnreadable) failed_.insert(want.range.id.object);
    const auto length = static_cast<uint32_t>(want.outcome);
    // An empty fragment has one part, and an unreadable one has none.
    for (int64_t offset = 0; offset < (want.outcome == 0 ? 1 : want.outcome); offset += step) {
      Range range = want.range;
      range.offset = offset;
      range.length = std::min(step, length - range.offset);
      parts.push_back({range, length});
    }
  }
  return parts;
}

SlotCopy::Step SlotCopy::read(std::span<const Part> parts, bool all_or_none) const {
  const VolumePtr record = volume();
  Step step{parts};
  step.buffers.reserve(parts.size());
  for (const Part& part : parts)
    step.wants.push_back({part.range, record, step.buffers.emplace_back(part.range.length, 0)});
  reader_.gather(step.wants);
  std::set<uint32_t> hopeless;
  for (Want& want : step.wants) {
    const uint32_t object = want.range.id.object;
    if (want.outcome != kUnreadable || hopeless.contains(object) || read_in_pieces(want)) continue;
    if (all_or_none) break;
    hopeless.insert(object);
  }
  return step;
}

// One bad block fails a holder's whole range, so each holder may fail it though every block is sound on some.
bool SlotCopy::read_in_pieces(Want& want) const {
  const size_t blocks = (want.out.size() + FragmentFile::kBlock - 1) / FragmentFile::kBlock;
  if (blocks <= 1) return false;
  pace_(0);
  std::vector<Want> pieces;
  const size_t size = (blocks + kPiecesInCut - 1) / kPiecesInCut * FragmentFile::kBlock;
  for (size_t at = 0; at < want.out.size(); at += size) {
    Want& piece = pieces.emplace_back(want);
    piece.out = want.out.subspan(at, std::min(size, want.out.size() - at));
    piece.range.offset += at;
    piece.range.length = piece.out.size();
  }
  reader_.gather(pieces);
  for (Want& piece : pieces) {
    if (piece.outcome == kUnreadable && !read_in_pieces(piece)) return false;
  }
  want.outcome = pieces.front().outcome;
  return true;
}

void SlotCopy::write(const Step& step) {
  std::vector<FragmentPart> writes;
  size_t bytes = 0;
  for (const auto& [part, want] : std::views::zip(step.parts, step.wants)) {
    const Range& range = part.range;
    if (want.outcome == kUnreadable) failed_.insert(range.id.object);
    if (failed_.contains(range.id.object)) continue;
    writes.push_back({range.id, part.fragment_length, range.offset, bytes_of(want.out)});
    bytes += range.length;
  }
  context_.store.write(writes, Urgency::kBackground);
  for (const FragmentPart& part : writes) {
    if (part.offset + part.bytes.size() == part.length) whole_.push_back(part.id.object);
  }
  context_.counters["repair_bytes_written"] += bytes;
  pace_(bytes);
}

}  // namespace corrow::cluster

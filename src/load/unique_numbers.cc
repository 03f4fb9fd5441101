#include "load/unique_numbers.h"

#include <algorithm>
#include <numeric>
#include <ranges>

#include "index/buffer.h"
#include "index/word_codec.h"
#include "snapshots/events.h"
#include "writing/event_numbers.h"

namespace corrow::dataset {
namespace {

constexpr size_t kBlockNumbers = 8192;
constexpr size_t kHeldBytesForEachSortRow = 32;

}  // namespace

void UniqueNumbers::add(const Table& events) {
  const uint32_t run = runs_of(events)[0];
  std::span<const uint64_t> numbers = numbers_of(events);
  std::vector<uint64_t> sorted;
  if (std::ranges::adjacent_find(numbers, std::greater_equal()) != numbers.end()) {
    sorted.assign_range(numbers);
    sort_unique(run, sorted);
    numbers = sorted;
  }
  for (const auto block : numbers | std::views::chunk(kBlockNumbers)) blocks_[run].push_back(pack(block));
  if (held_.size() <= kHeldBytesForEachSortRow * context_.options.sort_rows) return;
  spilled_.push_back(scratch_.store_scratch(held_));
  held_.clear();
}

UniqueNumbers::Block UniqueNumbers::pack(std::span<const uint64_t> numbers) {
  const size_t offset = held_.size();
  if (numbers.back() - numbers.front() >= numbers.size()) encode_words(numbers, held_);
  const std::string_view packed = std::string_view(held_).substr(offset);
  return {.least = numbers.front(),
          .most = numbers.back(),
          .count = static_cast<uint32_t>(numbers.size()),
          .object = static_cast<uint32_t>(spilled_.size()),
          .offset = static_cast<uint32_t>(offset),
          .length = static_cast<uint32_t>(packed.size()),
          .checksum = checksum(packed)};
}

void UniqueNumbers::unpack(const Block& block, std::span<uint64_t> numbers) const {
  if (block.length == 0) return std::iota(numbers.begin(), numbers.end(), block.least);
  Buffer packed(block.length);
  if (block.object == spilled_.size()) {
    held_.copy(packed.as<char>().data(), block.length, block.offset);
  } else {
    const Address address{.volume = spilled_[block.object].volume,
                          .object = spilled_[block.object].number,
                          .offset = block.offset,
                          .length = block.length,
                          .checksum = block.checksum};
    context_.reader.read(address, packed.as<char>());
  }
  WireReader in({packed.data(), packed.size()});
  decode_words(in, numbers);
}

// Sweeps upwards. `open` has every number so far that a later block could hold too: after each pruning, at
// most one block from each call of add().
void UniqueNumbers::check_run(uint32_t run, std::vector<Block>& blocks) const {
  std::ranges::sort(blocks, {}, &Block::least);
  std::vector<uint64_t> open;
  size_t after_pruning = 0;
  for (size_t index = 0; index < blocks.size(); ++index) {
    const Block& block = blocks[index];
    const bool last = index + 1 == blocks.size();
    const bool meets_next = !last && blocks[index + 1].least <= block.most;
    if (open.empty() && !meets_next) continue;
    open.resize(open.size() + block.count);
    unpack(block, std::span(open).last(block.count));
    if (!last && open.size() < 2 * after_pruning) continue;
    sort_unique(run, open);
    if (!last) open.erase(open.begin(), std::ranges::lower_bound(open, blocks[index + 1].least));
    after_pruning = open.size();
  }
}

void UniqueNumbers::finish() {
  for (auto& [run, blocks] : blocks_) check_run(run, blocks);
}

}  // namespace corrow::dataset

#include "index/layer.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <numeric>
#include <optional>
#include <ranges>

#include "index/directory.h"
#include "index/old_formats.h"
#include "index/segment_cache.h"
#include "index/skim_lost.h"

namespace corrow {
namespace {

// A read costs as much as copying so many bytes between two tiles. See journal/columns.md.
constexpr size_t kWidestGap = 8 << 10;
// Reads that follow each other grow from the first length to the second, which stays in the processor's
// cache.
constexpr size_t kLeastGrowingRead = 4;
constexpr size_t kLongestRead = kChunkTiles;

// Each role of a search passes over the same rows, so a column's latest reads are held.
constexpr size_t kMostHeldTiles = 32 * kLongestRead;  // Of all columns.
constexpr size_t kMostHeldReads = 8;

size_t shortcuts_per_column(const Footer::Layer& layer) { return 1 + parts_for(layer.entries, kChunkRows); }

Lent lend(Buffer values) {
  auto owner = std::make_shared<const Buffer>(std::move(values));
  return {owner, owner->data()};
}

const char* bytes_in(const Lent& lent) { return static_cast<const char*>(lent.get()); }

// Some entries' values, or some tiles as they are stored.
struct Stretch {
  size_t first = 0;
  size_t end = 0;
  Lent bytes;

  bool has(size_t from, size_t to) const { return first <= from && to <= end; }
};

}  // namespace

SegmentIndex::SegmentIndex(Footer footer) : Footer(std::move(footer)), first_shortcuts_{0} {
  for (const Layer& layer : layers)
    first_shortcuts_.push_back(first_shortcuts_.back() + (schema.size() + 1) * shortcuts_per_column(layer));
  shortcuts_ = std::make_unique<MemoryCache::Shortcut[]>(first_shortcuts_.back());
}

size_t SegmentIndex::bytes() const {
  return sizeof(SegmentIndex) + schema.size() * sizeof(Field) + address.length + skims.bytes() +
         blocks.size() * sizeof(Layer::Block) + first_shortcuts_.back() * sizeof(MemoryCache::Shortcut);
}

class LayerReader::State {
 public:
  State(SegmentCache& cache, const SegmentIndex& index, size_t number)
      : cache_(cache), index_(index), number_(number), layer_(index.layers[number]) {}

  Lent values(size_t column, uint32_t first, uint32_t count) {
    check(first % kBlockRows + count <= kBlockRows && uint64_t{first} + count <= layer_.entries,
          "the entries asked for lie in one block");
    if (count == 0) return lend(Buffer(0));
    if (is_implied(column)) {
      Buffer rows(count * sizeof(uint32_t));
      std::ranges::iota(rows.as<uint32_t>(), first);
      return lend(std::move(rows));
    }
    Open& own = open(column);
    hold(own, first, first + count);
    return {own.values.bytes, bytes_in(own.values.bytes) + (first - own.values.first) * own.width};
  }

  void gather(size_t column, std::span<const uint32_t> entries, char* out) {
    if (entries.empty()) return;
    check(entries.back() < layer_.entries, "the entries asked for lie in the layer");
    if (is_implied(column)) return void(std::memcpy(out, entries.data(), entries.size_bytes()));
    for (Open& own = open(column); !entries.empty();) {
      const uint32_t next = entries.front();
      const bool is_held = own.values.has(next, next + 1) || index_.old || keeps();
      if (is_held) hold(own, next, next + 1);
      const size_t end = is_held ? own.values.end : (next / kTileRows + 1) * kTileRows;
      const std::span some(entries.begin(), std::ranges::lower_bound(entries, end));
      if (is_held)
        pick_values(own.width, bytes_in(own.values.bytes), own.values.first, some, out);
      else
        pick_in_passing(own, some, entries, out);
      out += some.size() * own.width;
      entries = entries.subspan(some.size());
    }
  }

  uint32_t entries_before(Nanos time) {
    const auto block = std::ranges::lower_bound(layer_.blocks, time, {}, &Footer::Layer::Block::last_time);
    uint32_t first = (block - layer_.blocks.begin()) * kBlockRows, step = kBlockRows;
    if (block == layer_.blocks.end()) return layer_.entries;
    if (time <= block->first_time) return first;
    if (!index_.old && !keeps()) {
      const std::span starts = directory(open(kTimeColumn)).first_times();
      first = (std::ranges::lower_bound(starts.subspan(1), time) - starts.begin() - 1) * kTileRows;
      return first + count_before(time, first, std::min(kTileRows, layer_.entries - first));
    }
    // The oldest segments' bounds are loose.
    for (uint32_t found = step; found == step && first < layer_.entries; first += found)
      found = count_before(time, first, std::min(step, layer_.entries - first));
    return first;
  }

 private:
  struct Open {
    size_t column;
    size_t width;
    std::shared_ptr<const Directory> directory;
    Stretch values;
    std::vector<Stretch> tiles;  // The latest last.
  };

  bool is_implied(size_t column) const { return number_ == 0 && column == index_.schema.size(); }
  size_t width_of(size_t column) const {
    return column == index_.schema.size() ? sizeof(uint32_t) : width(index_.schema[column].type);
  }
  bool keeps() {
    if (!keeps_)
      keeps_ =
          number_ > 0 || layer_.entries <= kChunkRows || !cache_.is_stored_here({.footer = index_.address});
    return *keeps_;
  }
  ByteSource* session() {
    if (!session_ && index_.address.offset > 0) session_ = cache_.session();
    return session_.get();
  }
  Buffer read(const PiecePlace& piece) {
    try {
      return cache_.read(index_, piece, session());
    } catch (const Error& error) {
      if (number_ == 0 || error.fault() == Fault::kInternal) throw;
      throw SkimLost(error);
    }
  }

  Open& open(size_t column) {
    const auto known = std::ranges::find(open_, column, &Open::column);
    return known != open_.end() ? *known : open_.emplace_back(column, width_of(column));
  }

  uint32_t count_before(Nanos time, uint32_t first, uint32_t count) {
    const Lent lent = values(kTimeColumn, first, count);
    const std::span times(static_cast<const Nanos*>(lent.get()), count);
    return std::ranges::lower_bound(times, time) - times.begin();
  }

  // The column's directory is its first part, and the chunks follow.
  template <class Make>
  auto kept(const Open& own, size_t part, Make make) {
    const size_t id = index_.first_shortcuts_[number_] + own.column * shortcuts_per_column(layer_) + part;
    return cache_.memory().get(index_.shortcuts_[id], {index_.address, SegmentCache::kColumnPart, id}, make);
  }

  const Directory& directory(Open& own) {
    if (!own.directory)
      own.directory = kept(own, 0, [&] {
        return Directory(index_, number_, own.column, read(layer_.columns[own.column]).view());
      });
    return *own.directory;
  }

  // Leaves these entries, which lie in one block, among `own.values`.
  void hold(Open& own, size_t first, size_t end) {
    if (own.values.has(first, end)) return;
    own.values = {};  // Its memory is likely to be used again at once.
    const size_t grain = keeps() ? kChunkRows : index_.old ? kBlockRows : kTileRows;
    first = first / grain * grain;
    end = std::min<size_t>(parts_for(end, grain) * grain, layer_.entries);
    if (keeps()) {
      const auto chunk = kept(own, 1 + first / grain, [&] { return read_chunk(own, first, end); });
      own.values = {first, end, {chunk, chunk->data()}};
    } else {
      own.values = {first, end,
                    index_.old ? lend(read_old(own, first, end)) : read_in_passing(own, first, end)};
    }
  }

  Buffer read_old(const Open& own, size_t first, size_t end) {
    if (!old_) old_.emplace(index_, [this](const PiecePlace& piece) { return read(piece); });
    Buffer values((end - first) * own.width);
    for (size_t row = first; row < end; row += kBlockRows)
      old_->decode(own.column, row / kBlockRows, &values.as<char>()[(row - first) * own.width]);
    return values;
  }

  Buffer read_chunk(Open& own, size_t first, size_t end) {
    if (index_.old) return read_old(own, first, end);
    Buffer values = [&] {
      if (const size_t chunk = first / kChunkRows; !is_one_piece(layer_.entries))
        return directory(own).decode_chunk(chunk, read(directory(own).place_of_chunk(chunk)));
      Buffer all = read(layer_.columns[own.column]);
      const Directory directory(index_, number_, own.column, all.view());
      return directory.decode_chunk(0, std::move(all));
    }();
    if (own.column == index_.schema.size()) {
      const std::span rows = values.as<uint32_t>().first(end - first);
      uint32_t faults = rows.back() >= index_.rows;
      for (size_t entry = 1; entry < rows.size(); ++entry) faults |= rows[entry - 1] >= rows[entry];
      require_well_formed(faults == 0, "a skim's rows are in order, and within the segment");
    }
    return values;
  }

  Lent read_in_passing(Open& own, size_t first_entry, size_t end_entry) {
    const size_t first = first_entry / kTileRows, end = parts_for(end_entry, kTileRows);
    const Lent stored = tiles(own, first, end);
    return own.directory->are_plain(first, end) ? stored
                                                : lend(own.directory->decode(first, end, bytes_in(stored)));
  }

  // `some` lie in one tile, and are the first of `all`. The tiles of the others come with it while they lie
  // near.
  void pick_in_passing(Open& own, std::span<const uint32_t> some, std::span<const uint32_t> all, char* out) {
    const Directory& places = directory(own);
    const size_t tile = some.front() / kTileRows;
    size_t end = tile + 1;
    const bool is_held = held(own, tile, end) != nullptr;
    for (auto next = all.begin() + std::ssize(some); !is_held && next != all.end();
         next = std::lower_bound(next, all.end(), end * kTileRows)) {
      const size_t other = *next / kTileRows;
      if (other >= tile + kLongestRead || places.place(other).offset - places.place(end).offset > kWidestGap)
        break;
      end = other + 1;
    }
    pick_from_tile(places.tile(tile), {bytes_in(tiles(own, tile, end)), places.place(tile).length}, some,
                   out);
  }

  static const Stretch* held(const Open& own, size_t first, size_t end) {
    for (const Stretch& read : own.tiles | std::views::reverse)
      if (read.has(first, end)) return &read;
    return nullptr;
  }

  // As they are stored.
  Lent tiles(Open& own, size_t first, size_t end) {
    const Stretch* known = held(own, first, end);
    const Stretch& read = known ? *known : read_tiles(own, first, end);
    return {read.bytes, bytes_in(read.bytes) +
                            (own.directory->place(first).offset - own.directory->place(read.first).offset)};
  }

  const Stretch& read_tiles(Open& own, size_t first, size_t end) {
    const Directory& places = directory(own);
    if (const Stretch* before = held(own, first, first);
        before && before->end - before->first >= kLeastGrowingRead)
      end =
          std::clamp(first + std::min(2 * (before->end - before->first), kLongestRead), end, places.tiles());
    auto oldest_kept = own.tiles.end();
    for (size_t count = end - first; oldest_kept != own.tiles.begin(); --oldest_kept) {
      count += oldest_kept[-1].end - oldest_kept[-1].first;
      if (count > kMostHeldTiles / std::max<size_t>(open_.size(), 4) ||
          std::cmp_equal(own.tiles.end() - oldest_kept, kMostHeldReads))
        break;
    }
    own.tiles.erase(own.tiles.begin(), oldest_kept);
    absl::InlinedVector<Address, 8> ranges;
    for (size_t tile = first; tile < end; ++tile)
      if (const PiecePlace place = places.place(tile); place.length > 0)
        ranges.push_back(index_.address_of(place));
    Buffer stored(ranges.empty() ? 0 : ranges.back().offset + ranges.back().length - ranges.front().offset);
    if (!ranges.empty()) cache_.read_together(ranges, stored.as<char>(), session());
    return own.tiles.emplace_back(first, end, lend(std::move(stored)));
  }

  SegmentCache& cache_;
  const SegmentIndex& index_;
  const size_t number_;
  const Footer::Layer& layer_;
  std::optional<bool> keeps_;
  std::unique_ptr<ByteSource> session_;
  absl::InlinedVector<Open, 8> open_;
  std::optional<OldReader> old_;
};

LayerReader::LayerReader(SegmentCache& cache, std::shared_ptr<const SegmentIndex> index, size_t layer)
    : index_(std::move(index)), number_(layer), state_(std::make_unique<State>(cache, *index_, layer)) {}

LayerReader::LayerReader(LayerReader&&) noexcept = default;
LayerReader::~LayerReader() = default;

Lent LayerReader::values(size_t column, uint32_t first, uint32_t count) {
  return state_->values(std::min(column, index_->schema.size()), first, count);
}

void LayerReader::gather(size_t column, std::span<const uint32_t> entries, void* out) {
  state_->gather(std::min(column, index_->schema.size()), entries, static_cast<char*>(out));
}

uint32_t LayerReader::entries_before(Nanos time) { return state_->entries_before(time); }

}  // namespace corrow

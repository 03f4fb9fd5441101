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
constexpr size_t kWidestGap = 4 << 10;
// Reads that follow each other grow from the first length to the second, which stays in the processor's
// cache.
constexpr size_t kLeastGrowingRead = 4;
constexpr size_t kLongestRead = kChunkTiles;

constexpr size_t kDenseEntries = 4;  // In each tile. Only then are scattered entries read ahead.

// Each role of a search passes over the same rows, so the reads near the latest are held.
constexpr size_t kMostHeldBytes = 8 << 20;
constexpr size_t kBytesOfRead = 512;  // Beside its tiles.

size_t shortcuts_per_column(const Footer::Layer& layer) { return 1 + parts_for(layer.entries, kChunkRows); }

Lent lend(Buffer values) {
  auto owner = std::make_shared<const Buffer>(std::move(values));
  return {owner, owner->data()};
}

const char* bytes_in(const Lent& lent) { return static_cast<const char*>(lent.get()); }

// Of entries that never fall. It is mostly few of them.
size_t count_below(std::span<const uint32_t> entries, size_t end) {
  size_t most = 1;
  while (most < entries.size() && entries[most] < end) most *= 4;
  return std::ranges::lower_bound(entries.first(std::min(most, entries.size())), end) - entries.begin();
}

// Some entries' values.
struct Stretch {
  size_t first = 0;
  size_t end = 0;
  Lent bytes;

  bool has(size_t from, size_t to) const { return first <= from && to <= end; }
};

// Some tiles as they are stored.
struct Read {
  size_t first;
  size_t end;
  Lent bytes;
  PiecePlace place;
  bool is_plain;

  const char* at(const PiecePlace& tile) const { return bytes_in(bytes) + (tile.offset - place.offset); }
  size_t distance_from(size_t tile) const { return tile < first ? first - tile : tile - std::min(tile, end); }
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
      size_t count = 0;
      if (own.values.has(next, next + 1) || index_.old || keeps()) {
        hold(own, next, next + 1);
        count = count_below(entries, own.values.end);
        pick_values(own.width, bytes_in(own.values.bytes), own.values.first, entries.first(count), out);
      } else {
        count = pick_in_passing(own, entries, out);
      }
      out += count * own.width;
      entries = entries.subspan(count);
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
    std::vector<Read> reads;  // Ascending and disjoint.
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
    const Directory& places = directory(own);
    const Read* read = &read_from(own, first, end, true);
    if (read->is_plain && end <= read->end) return {read->bytes, read->at(places.place(first))};
    Buffer values((end_entry - first_entry) * own.width);
    for (size_t tile = first; tile < end; ++tile) {
      if (tile == read->end) read = &read_from(own, tile, end, true);
      const PiecePlace place = places.place(tile);
      decode_tile(places.tile(tile), {read->at(place), place.length},
                  &values.as<char>()[(tile - first) * kTileRows * own.width]);
    }
    return lend(std::move(values));
  }

  // Picks the first of the entries, as far as one read goes, and returns how many.
  size_t pick_in_passing(Open& own, std::span<const uint32_t> entries, char* out) {
    const Directory& places = directory(own);
    const size_t first = entries.front() / kTileRows;
    size_t end = first + 1, count = 0;
    if (const auto next = first_read_beyond(own, first); next == own.reads.end() || next->first > first) {
      // The tiles of the others come with it while they lie near.
      for (; count < entries.size(); count += count_below(entries.subspan(count), end * kTileRows)) {
        const size_t tile = entries[count] / kTileRows;
        if (tile >= first + kLongestRead ||
            (tile > end && places.place(tile).offset - places.place(end).offset > kWidestGap))
          break;
        end = tile + 1;
      }
    }
    const Read& read =
        read_from(own, first, end, count == entries.size() && count >= kDenseEntries * (end - first));
    entries = entries.first(count_below(entries, read.end * kTileRows));
    if (read.is_plain) {
      pick_values(own.width, bytes_in(read.bytes), read.first * kTileRows, entries, out);
      return entries.size();
    }
    for (std::span rest = entries; !rest.empty(); rest = rest.subspan(count), out += count * own.width) {
      const size_t tile = rest.front() / kTileRows;
      const PiecePlace place = places.place(tile);
      count = count_below(rest, (tile + 1) * kTileRows);
      pick_from_tile(places.tile(tile), {read.at(place), place.length}, rest.first(count), out);
    }
    return entries.size();
  }

  static std::vector<Read>::iterator first_read_beyond(Open& own, size_t tile) {
    return std::ranges::upper_bound(own.reads, tile, {}, &Read::end);
  }

  // One that has the first of these tiles, until the next call. No tile that is held is read again.
  const Read& read_from(Open& own, size_t first, size_t end, bool reads_ahead) {
    auto next = first_read_beyond(own, first);
    if (next != own.reads.end() && next->first <= first) return *next;
    while (held_bytes_ > kMostHeldBytes) drop_reads_far_from(first), next = first_read_beyond(own, first);
    const Directory& places = *own.directory;
    if (reads_ahead && next != own.reads.begin() && next[-1].end == first &&
        first - next[-1].first >= kLeastGrowingRead)
      end = std::max(end, first + std::min(2 * (first - next[-1].first), kLongestRead));
    end = std::min(end, next == own.reads.end() ? places.tiles() : next->first);

    const PiecePlace last = places.place(end - 1);
    const uint32_t start = places.place(first).offset;
    const PiecePlace whole{start, last.offset + last.length - start};
    const Address address = index_.address_of(whole);
    absl::InlinedVector<Address, kLongestRead> ranges;
    for (size_t tile = first; tile < end; ++tile)
      if (const auto [offset, length, sum] = places.place(tile); length > 0)
        ranges.push_back({address.volume, address.object, address.fragment, offset, length, sum});
    Buffer stored(whole.length);
    if (!ranges.empty()) cache_.read_together(ranges, stored.as<char>(), session());
    held_bytes_ += whole.length + kBytesOfRead;
    return *own.reads.emplace(next, first, end, lend(std::move(stored)), whole, places.are_plain(first, end));
  }

  // The farthest quarter, by distance.
  void drop_reads_far_from(size_t tile) {
    size_t reach = 0;
    for (const Open& each : open_)
      if (!each.reads.empty())
        reach = std::max({reach, each.reads.front().distance_from(tile), each.reads.back().distance_from(tile)});
    for (Open& each : open_) {
      std::erase_if(each.reads, [&](const Read& read) {
        const bool goes = 4 * read.distance_from(tile) >= 3 * reach;
        held_bytes_ -= goes ? read.place.length + kBytesOfRead : 0;
        return goes;
      });
    }
  }

  SegmentCache& cache_;
  const SegmentIndex& index_;
  const size_t number_;
  const Footer::Layer& layer_;
  std::optional<bool> keeps_;
  std::unique_ptr<ByteSource> session_;
  absl::InlinedVector<Open, 8> open_;
  size_t held_bytes_ = 0;  // Of all columns' reads.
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

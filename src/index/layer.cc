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

// A read costs as much as copying so many bytes between two tiles. See journal/decisions/columns.md.
constexpr size_t kWidestGap = 4 << 10;
// In tiles. Reads that follow each other double up to this length. See journal/decisions/floor.md.
constexpr size_t kLongestGrownRead = 16;
constexpr size_t kLongestRead = kChunkTiles;

// Each role of a search passes over the same rows, so the latest reads are held, side by side in slabs.
constexpr size_t kMostHeldBytes = 8 << 20;
constexpr size_t kSlabBytes = 65 << 10;
constexpr size_t kLineBytes = 64;

constexpr size_t kBlockTiles = kBlockRows / kTileRows;
constexpr size_t kTilesWorthChunk = 16;
// More than one search reads of a chunk, or its own next block would look like a second use to the cache.
constexpr int32_t kTilesAfterRefusal = 512;

size_t parts_per_column(const Footer::Layer& layer) { return 1 + parts_for(layer.entries, kChunkRows); }

Lent lend(Buffer values) {
  auto owner = std::make_shared<const Buffer>(std::move(values));
  return {owner, owner->data()};
}

const char* bytes_in(const Lent& lent) { return static_cast<const char*>(lent.get()); }

// Of entries that never fall. It is mostly few of them. The bisection has no branch to mispredict.
size_t count_below(std::span<const uint32_t> entries, size_t end) {
  size_t most = 1, count = 0;
  while (most < entries.size() && entries[most] < end) most *= 8;
  for (size_t length = std::min(most, entries.size()); length > 0; length /= 2) {
    const size_t half = length - length / 2;
    count += half & -size_t{entries[count + half - 1] < end};
  }
  return count;
}

// About how many tiles hold those of these entries that lie in the first one's chunk.
size_t tiles_in_chunk(std::span<const uint32_t> entries) {
  const size_t count = count_below(entries, (size_t{entries.front()} / kChunkRows + 1) * kChunkRows);
  return std::min<size_t>(count / 4, (entries[count - 1] - entries.front()) / kTileRows) + 1;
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
  std::shared_ptr<const Buffer> slab;
  const char* bytes;
  uint32_t offset;  // In the segment.
  bool is_plain;

  bool has(size_t tile) const { return first <= tile && tile < end; }
  std::string_view of(const PiecePlace& tile) const { return {bytes + (tile.offset - offset), tile.length}; }
};

}  // namespace

SegmentIndex::SegmentIndex(Footer footer) : Footer(std::move(footer)), first_parts_{0} {
  for (const Layer& layer : layers)
    first_parts_.push_back(first_parts_.back() + (schema.size() + 1) * parts_per_column(layer));
  parts_ = std::make_unique<Part[]>(first_parts_.back());
}

size_t SegmentIndex::bytes() const {
  return sizeof(SegmentIndex) + schema.size() * sizeof(Field) + address.length + skims.bytes() +
         blocks.size() * sizeof(Layer::Block) + first_parts_.back() * sizeof(Part);
}

bool SegmentIndex::has_burst_in_chunk(size_t row) const {
  const size_t middle = row / kChunkRows * kChunkRows + kChunkRows / 2;
  return (std::ranges::upper_bound(skims.edges, middle, {}, &SkimRules::Edge::row) - skims.edges.begin()) %
             2 ==
         1;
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
    if (is_left_out(column)) {
      const Lent rows = values(index_.schema.size(), first, count);
      Buffer picked(count * width_of(column));
      gather_from_all_rows(column, {static_cast<const uint32_t*>(rows.get()), count},
                           picked.as<char>().data());
      return lend(std::move(picked));
    }
    Open& own = open(column);
    hold(own, first, first + count);
    return {own.values.bytes, bytes_in(own.values.bytes) + (first - own.values.first) * own.width};
  }

  void gather(size_t column, std::span<const uint32_t> entries, char* out) {
    if (entries.empty()) return;
    check(entries.back() < layer_.entries, "the entries asked for lie in the layer");
    if (is_implied(column)) return void(std::memcpy(out, entries.data(), entries.size_bytes()));
    if (is_left_out(column)) {
      std::vector<uint32_t> rows(entries.size());
      gather(index_.schema.size(), entries, reinterpret_cast<char*>(rows.data()));
      return gather_from_all_rows(column, rows, out);
    }
    for (Open& own = open(column); !entries.empty();) {
      const uint32_t next = entries.front();
      size_t count = 0;
      if (own.values.has(next, next + 1) || index_.old || keeps_plain(own, next, tiles_in_chunk(entries))) {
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
    if (is_packed(first)) return locate(block - layer_.blocks.begin(), {&time, 1}, &first), first;
    // The oldest segments' bounds are loose.
    for (uint32_t found = step; found == step && first < layer_.entries; first += found)
      found = count_before(time, first, std::min(step, layer_.entries - first));
    return first;
  }

  size_t bytes_since_forgetting() const { return bytes_since_forgetting_; }

  void forget_before(uint32_t entry) {
    bytes_since_forgetting_ = 0;
    for (Open& own : open_) {
      if (own.values.end <= entry) own.values = {};
      own.reads.erase(own.reads.begin(), first_read_beyond(own, entry / kTileRows));
    }
  }

  void forget_earlier_than(Nanos time) {
    if (slabs_.empty()) return;
    const auto block = std::ranges::lower_bound(layer_.blocks, time, {}, &Footer::Layer::Block::last_time);
    size_t entry = (block - layer_.blocks.begin()) * kBlockRows;
    if (const auto& places = open(kTimeColumn).directory) {
      const std::span starts = places->first_times();
      const size_t begun = std::ranges::lower_bound(starts, time) - starts.begin();
      entry = std::max(entry, (std::max<size_t>(begun, 1) - 1) * kTileRows);
    }
    forget_before(entry);
  }

  size_t held_bytes() const { return held_bytes_ + (all_rows_ ? all_rows_->held_bytes() : 0); }

  bool is_packed(size_t entry) { return !index_.old && !keeps_plain(open(kTimeColumn), entry, 1); }

  void locate(size_t block, std::span<const Nanos> times, uint32_t* out) {
    Open& own = open(kTimeColumn);
    const TileDirectory& places = directory(own);
    const std::span starts = places.first_times();
    // Each lies in the last tile that starts before it, or at that tile's end.
    const size_t last = std::min((block + 1) * kBlockTiles, starts.size()) - 1;
    for (size_t at = 0, tile = block * kBlockTiles; at < times.size(); ++at) {
      while (tile < last && starts[tile + 1] < times[at]) ++tile;
      out[at] = tile * kTileRows;
    }
    for (std::span rest(out, times.size()); !rest.empty();) {
      const size_t tile = rest.front() / kTileRows, count = count_below(rest, (tile + 1) * kTileRows);
      const std::string_view stored = read_for(own, rest).of(places.place(tile));
      locate_in_tile(places.tile(tile), stored, times.first(count), rest.data());
      rest = rest.subspan(count), times = times.subspan(count);
    }
  }

 private:
  struct Open {
    size_t column;
    size_t width;
    std::shared_ptr<const TileDirectory> directory;
    Stretch values;
    Read packed{};                    // Some that the cache keeps as they are stored.
    std::vector<Read> reads;          // Ascending and disjoint.
    std::shared_ptr<Buffer> decoded;  // It is used again, unless it is still lent.
    size_t streak_first = 0;          // The latest reads that followed each other had the tiles from this one
    size_t streak_end = 0;            // to before this one.
  };

  bool is_implied(size_t column) const { return number_ == 0 && column == index_.schema.size(); }
  bool is_left_out(size_t column) const { return number_ > 0 && layer_.columns[column].length == 0; }
  void gather_from_all_rows(size_t column, std::span<const uint32_t> rows, char* out) {
    require_well_formed(std::ranges::is_sorted(rows) && rows.back() < index_.rows,
                        "a skim's rows are in order, and within the segment");
    if (!all_rows_) all_rows_ = std::make_unique<State>(cache_, index_, 0);
    all_rows_->forget_before(rows.front());
    all_rows_->gather(column, rows, out);
  }
  size_t width_of(size_t column) const {
    return column == index_.schema.size() ? sizeof(uint32_t) : width(index_.schema[column].type);
  }
  // Whether to keep the entry's chunk, if so many of its tiles would otherwise be read. A long skim's is kept
  // once its tiles have cost about half as much as it would. So is a burst's, since no skim has its prompts.
  bool keeps(Open& own, size_t entry, size_t tiles) {
    if (layer_.entries <= kChunkRows || !is_here()) return true;
    if (number_ == 0 && !index_.has_burst_in_chunk(entry)) return false;
    const size_t id = id_of(own, 1 + entry / kChunkRows);
    SegmentIndex::Part& chunk = index_.parts_[id];
    if (!chunk.shortcut.value.load().expired()) return true;
    const int32_t read = chunk.tiles_read += static_cast<int32_t>(tiles);
    if (std::cmp_less(read, kTilesWorthChunk)) return false;
    if (cache_.memory().admits(key_of(id), kept_bytes(own, entry / kChunkRows))) return true;
    chunk.tiles_read = -kTilesAfterRefusal;
    return false;
  }
  // Whether to keep its plain values. A long layer's chunk is kept as it is stored, and if that is shorter
  // this leaves it in `own.packed`.
  bool keeps_plain(Open& own, size_t entry, size_t tiles) {
    if (own.packed.has(entry / kTileRows) || keeps_end(own, entry) || !keeps(own, entry, tiles)) return false;
    const size_t chunk = entry / kChunkRows;
    if (kept_bytes(own, chunk) == plain_bytes(own, chunk)) return true;
    const PiecePlace place = directory(own).place_of_chunk(chunk);
    auto stored = kept(own, 1 + chunk, [&] { return read(place); });
    own.packed = {chunk * kChunkTiles,
                  std::min((chunk + 1) * kChunkTiles, directory(own).tiles()),
                  stored,
                  stored->data(),
                  place.offset,
                  false};
    return false;
  }
  // Windows that reach into another node's segment mostly need only the first or last entries of a layer. If
  // this is one of those, they are kept by themselves, and left in `own.packed`.
  bool keeps_end(Open& own, size_t entry) {
    if (index_.old || layer_.blocks.size() < 3) return false;
    const size_t tail = (layer_.entries - kBlockRows / 2) / kBlockRows * kBlockRows;
    if ((entry >= kBlockRows && entry < tail) || is_here()) return false;
    const TileDirectory& places = directory(own);
    const size_t first = entry < tail ? 0 : tail / kTileRows,
                 end = entry < tail ? kBlockTiles : places.tiles();
    const PiecePlace place = places.place_of_tiles(first, end);
    const auto stored = cache_.memory().get({index_.address_of(place), SegmentCache::kColumnPart}, [&] {
      Buffer bytes(place.length);
      read_tiles(places, first, end, bytes.as<char>());
      return bytes;
    });
    own.packed = {first, end, stored, stored->data(), place.offset, places.are_plain(first, end)};
    return true;
  }
  bool is_here() {
    if (!is_here_) is_here_ = cache_.is_stored_here({.footer = index_.address});
    return *is_here_;
  }
  size_t plain_bytes(const Open& own, size_t chunk) const {
    return std::min<size_t>(kChunkRows, layer_.entries - chunk * kChunkRows) * own.width;
  }
  size_t kept_bytes(Open& own, size_t chunk) {
    return index_.old || layer_.entries <= kChunkRows ? plain_bytes(own, chunk)
                                                      : directory(own).place_of_chunk(chunk).length;
  }
  ByteSource* session() {
    if (!session_ && index_.address.offset > 0) session_ = cache_.session();
    return session_.get();
  }
  template <class Reading>
  std::invoke_result_t<Reading> guarded(Reading read) {
    try {
      return read();
    } catch (const Error& error) {
      if (number_ == 0 || error.fault() == Fault::kInternal) throw;
      throw SkimLost(error);
    }
  }
  Buffer read(const PiecePlace& piece) {
    return guarded([&] { return cache_.read(index_, piece, session()); });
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
  size_t id_of(const Open& own, size_t part) const {
    return index_.first_parts_[number_] + own.column * parts_per_column(layer_) + part;
  }
  MemoryCache::Key key_of(size_t id) const { return {index_.address, SegmentCache::kColumnPart, id}; }
  template <class Make>
  std::shared_ptr<const std::invoke_result_t<Make>> kept(const Open& own, size_t part, Make make) {
    const size_t id = id_of(own, part);
    return cache_.memory().get(index_.parts_[id].shortcut, key_of(id), [&] {
      index_.parts_[id].tiles_read = 0;
      return make();
    });
  }

  const TileDirectory& directory(Open& own) {
    if (!own.directory)
      own.directory = kept(own, 0, [&] {
        return TileDirectory(index_, number_, own.column, read(layer_.columns[own.column]).view());
      });
    return *own.directory;
  }

  // Leaves these entries, which lie in one block, among `own.values`.
  void hold(Open& own, size_t first, size_t end) {
    if (own.values.has(first, end)) return;
    own.values = {};  // Its memory is likely to be used again at once.
    const bool is_dense = 2 * (end - first) >= layer_.entries_in(first / kBlockRows);
    const bool is_kept =
        keeps_plain(own, first, is_dense ? kTilesWorthChunk : parts_for(end - first, kTileRows));
    const size_t grain = is_kept ? kChunkRows : index_.old ? kBlockRows : kTileRows;
    first = first / grain * grain;
    end = std::min<size_t>(parts_for(end, grain) * grain, layer_.entries);
    if (is_kept) {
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
      const TileDirectory directory(index_, number_, own.column, all.view());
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
    const TileDirectory& places = directory(own);
    const Read* read = &read_from(own, first, end);
    if (read->is_plain && end <= read->end) return {read->slab, read->of(places.place(first)).data()};
    if (const size_t bytes = (end_entry - first_entry) * own.width;
        own.decoded.use_count() != 1 || own.decoded->size() < bytes)
      own.decoded = std::make_shared<Buffer>(bytes);
    for (size_t tile = first; tile < end; ++tile) {
      if (tile == read->end) read = &read_from(own, tile, end);
      decode_tile(places.tile(tile), read->of(places.place(tile)),
                  &own.decoded->as<char>()[(tile - first) * kTileRows * own.width]);
    }
    return {own.decoded, own.decoded->data()};
  }

  // One that has the first of these entries' tiles. Those of the others come with it while they lie near.
  const Read& read_for(Open& own, std::span<const uint32_t> entries) {
    const TileDirectory& places = directory(own);
    const size_t first = entries.front() / kTileRows;
    if (own.packed.has(first)) return own.packed;
    if (const auto next = first_read_beyond(own, first); next != own.reads.end() && next->first <= first)
      return *next;
    size_t end = first + 1, count = 0;
    for (; count < entries.size(); count += count_below(entries.subspan(count), end * kTileRows)) {
      const size_t tile = entries[count] / kTileRows;
      if (tile >= first + kLongestRead ||
          (tile > end && places.place(tile).offset - places.place(end).offset > kWidestGap))
        break;
      end = tile + 1;
    }
    return read_from(own, first, end);
  }

  // Picks the first of the entries, as far as one read goes, and returns how many.
  size_t pick_in_passing(Open& own, std::span<const uint32_t> entries, char* out) {
    const Read& read = read_for(own, entries);
    entries = entries.first(count_below(entries, read.end * kTileRows));
    if (read.is_plain) {
      pick_values(own.width, read.bytes, read.first * kTileRows, entries, out);
      return entries.size();
    }
    for (std::span rest = entries; !rest.empty();) {
      const size_t tile = rest.front() / kTileRows, count = count_below(rest, (tile + 1) * kTileRows);
      pick_from_tile(own.directory->tile(tile), read.of(own.directory->place(tile)), rest.first(count), out);
      rest = rest.subspan(count), out += count * own.width;
    }
    return entries.size();
  }

  static std::vector<Read>::iterator first_read_beyond(Open& own, size_t tile) {
    return std::ranges::upper_bound(own.reads, tile, {}, &Read::end);
  }

  // One that has the first of these tiles, until the next call. No tile that is held is read again.
  const Read& read_from(Open& own, size_t first, size_t end) {
    if (own.packed.has(first)) return own.packed;
    const auto next = first_read_beyond(own, first);
    if (next != own.reads.end() && next->first <= first) return *next;
    const TileDirectory& places = *own.directory;
    if (first != own.streak_end) own.streak_first = first;
    end = std::max(end, first + std::min(first - own.streak_first, kLongestGrownRead));
    own.streak_end = end = std::min(end, next == own.reads.end() ? places.tiles() : next->first);

    const PiecePlace whole = places.place_of_tiles(first, end);
    const std::span room = room_for(whole.length);
    read_tiles(places, first, end, room);
    bytes_since_forgetting_ += whole.length;
    return *own.reads.emplace(first_read_beyond(own, first), first, end, slabs_.back(), room.data(),
                              whole.offset, places.are_plain(first, end));
  }

  void read_tiles(const TileDirectory& places, size_t first, size_t end, std::span<char> out) {
    const Address address = index_.address_of(places.place_of_tiles(first, end));
    absl::InlinedVector<Address, kLongestRead> ranges;
    for (size_t tile = first; tile < end; ++tile)
      if (const auto [offset, length, sum] = places.place(tile); length > 0)
        ranges.push_back({address.volume, address.object, address.fragment, offset, length, sum});
    if (!ranges.empty()) guarded([&] { cache_.read_together(ranges, out, session()); });
  }

  // In the last slab.
  std::span<char> room_for(size_t bytes) {
    const size_t taken = (bytes / kLineBytes + 1) * kLineBytes;
    if (room_.size() < taken) take_slab(taken);
    return std::exchange(room_, room_.subspan(taken)).first(bytes);
  }

  // The latest that is free is likeliest to be in the core's cache. A reader that reads little takes little.
  void take_slab(size_t least) {
    const auto free = std::ranges::find_last_if(
        slabs_, [&](const auto& slab) { return slab.use_count() == 1 && slab->size() >= least; });
    if (!free.empty()) {
      std::rotate(free.begin(), free.begin() + 1, free.end());
    } else {
      if (held_bytes_ > kMostHeldBytes) drop_oldest_slabs();
      slabs_.push_back(std::make_shared<Buffer>(std::max(least, std::min(held_bytes_, kSlabBytes))));
      held_bytes_ += slabs_.back()->size();
    }
    room_ = slabs_.back()->as<char>();
  }

  void drop_oldest_slabs() {
    const auto oldest = std::span(slabs_).first(parts_for(slabs_.size(), 8));
    for (const auto& slab : oldest) held_bytes_ -= slab->size();
    for (Open& each : open_)
      std::erase_if(each.reads, [&](const Read& read) { return std::ranges::contains(oldest, read.slab); });
    slabs_.erase(slabs_.begin(), slabs_.begin() + std::ssize(oldest));
  }

  SegmentCache& cache_;
  const SegmentIndex& index_;
  const size_t number_;
  const Footer::Layer& layer_;
  std::optional<bool> is_here_;
  std::unique_ptr<ByteSource> session_;
  absl::InlinedVector<Open, 8> open_;
  std::vector<std::shared_ptr<Buffer>> slabs_;  // The latest last.
  size_t held_bytes_ = 0;
  size_t bytes_since_forgetting_ = 0;
  std::span<char> room_;  // What is left of the last.
  std::optional<OldReader> old_;
  std::unique_ptr<State> all_rows_;  // For the columns that a skim leaves out.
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

size_t LayerReader::bytes_since_forgetting() const { return state_->bytes_since_forgetting(); }

void LayerReader::forget_before(uint32_t entry) { state_->forget_before(entry); }

void LayerReader::forget_earlier_than(Nanos time) { state_->forget_earlier_than(time); }

size_t LayerReader::held_bytes() const { return state_->held_bytes(); }

bool LayerReader::is_packed(uint32_t entry) { return state_->is_packed(entry); }

void LayerReader::locate(size_t block, std::span<const Nanos> times, uint32_t* out) {
  state_->locate(block, times, out);
}

}  // namespace corrow

#include "volumes/reader.h"

#include <algorithm>

#include "base/plain.h"
#include "catalog/restore.h"

namespace corrow::cluster {
namespace {

constexpr int kTries = 3;
constexpr Duration kLatestRetry = 5s;

bool is_in_stripes(const Want& want) { return want.outcome == kUnreadable && is_recoded(*want.volume); }

[[noreturn]] void fail_as_gone(FragmentId id) {
  fail(Fault::kRetry, "object {} of volume {:016x} is no longer stored", id.object, id.volume);
}

// A record is not read during its grace period either, so that the answer does not depend on the sweepers.
void refuse_if_freed(const Want& want) {
  if (tier_of(want.range.id.volume) == kRaw && contains(want.volume->released(), want.range.id.object))
    fail(Fault::kInput, "an address names a record that has expired, with all snapshots that held it");
}

[[noreturn]] void fail_as_unread(const Want& unread) {
  refuse_if_freed(unread);
  const FragmentId& lost = unread.range.id;
  if (contains(unread.volume->written_off(), lost.object)) {
    fail(
        Fault::kConflict,
        "object {} of volume {:016x} was lost with its disks, and is written off; leave its run out, or have "
        "that run reprocessed. For a friend's run, add all its values again in one call with 'replace', or "
        "delete the run first",
        lost.object, lost.volume);
  }
  fail(Fault::kRetry,
       "object {} of volume {:016x} is out of reach: too many of its holders are down or lack it",
       lost.object, lost.volume);
}

// Keeps this node's copy of the last object open. Any copy will do, since the caller has the checksum.
class Session : public ByteSource {
 public:
  Session(Reader& reader, ReadState& state) : reader_(reader), state_(state) {}

  void read(const Address& address, std::span<char> out) override {
    read({&address, 1}, out, [] {});
  }

  // The kernel reads ahead only of reads that touch. One that skips a little would cost a seek each time.
  void read_together(std::span<const Address> ranges, std::span<char> out) override {
    const uint32_t offset = ranges[0].offset;
    read(ranges, out, [this, offset] {
      if (ends_.has(offset, 0) || !ends_.has(offset, kLongestSkip) ||
          prefetches_.has(offset, kPrefetchBytes - 1))
        return;
      file_->prefetch(offset, kPrefetchBytes);
      prefetches_.add(offset);
    });
    ends_.add(offset + out.size());
  }

 private:
  // A spinning disk reads as much in the time of a seek. See journal/decisions/bulk.md.
  static constexpr uint32_t kPrefetchBytes = 1 << 20, kLongestSkip = kPrefetchBytes / 4;

  // The latest, which may be those of many columns.
  class Offsets {
   public:
    void add(uint32_t offset) { all_[count_++ % all_.size()] = offset; }
    // One that lies at most so far before.
    bool has(uint32_t offset, uint32_t distance) const {
      return std::ranges::any_of(all_ | std::views::take(count_),
                                 [&](uint32_t each) { return each <= offset && offset - each <= distance; });
    }

   private:
    std::array<uint32_t, 64> all_{};
    size_t count_ = 0;
  };

  void read(std::span<const Address> ranges, std::span<char> out, const std::function<void()>& on_miss) {
    const FragmentId id{ranges[0].volume, ranges[0].object, ranges[0].fragment};
    if (std::exchange(last_, id) != id) file_ = own_copy(id), ends_ = prefetches_ = {};
    if (file_ && state_.holder.read(*file_, ranges, out, on_miss)) return;
    file_.reset();
    reader_.read_together(ranges, out);
  }

  std::optional<FragmentFile> own_copy(FragmentId id) {
    try {
      return state_.context.store.open(id);
    } catch (const Error&) {
      return std::nullopt;
    }
  }

  Reader& reader_;
  ReadState& state_;
  FragmentId last_;
  std::optional<FragmentFile> file_;
  Offsets ends_;  // Of reads.
  Offsets prefetches_;
};

}  // namespace

const Want* Reader::find_volumes(std::span<Want> wants) {
  const CatalogView view = state_.context.catalog.view();
  std::map<uint64_t, VolumePtr> found;
  for (Want& want : wants) {
    const FragmentId& id = want.range.id;
    const auto [at, fresh] = found.try_emplace(id.volume);
    if (fresh) at->second = find_volume(view, id.volume);
    if (!at->second || !contains(at->second->committed(), id.object)) return &want;
    want.volume = at->second;
  }
  return nullptr;
}

bool Reader::gather(std::span<Want> wants, const ReadManner& manner) {
  const auto start = Clock::now();
  for (int tries = 1;; ++tries) {
    const Gather::Result result = Gather(state_, wants, manner).run();
    if (result == Gather::Result::kFilled) return true;
    if (result == Gather::Result::kCutOff || tries == kTries || Clock::now() - start > kLatestRetry)
      return false;
    state_.context.catalog.sync();
    if (find_volumes(wants) || std::ranges::any_of(wants, is_in_stripes)) return false;
  }
}

void Reader::require_volumes(std::span<Want> wants) {
  const Want* unknown = find_volumes(wants);
  if (unknown) {
    state_.context.catalog.sync();
    // Asked first, since the recovery may end in between.
    const bool recovering = pending_recovery(state_.context.catalog.view()) != nullptr;
    unknown = find_volumes(wants);
    if (unknown && recovering)
      fail(Fault::kRetry, "the catalog was restored from a backup, and is still recovering these records");
  }
  const auto beyond = std::ranges::find_if(wants, [](const Want& want) {
    return !want.volume || want.range.id.index >= want.volume->data_fragments();
  });
  if (beyond == wants.end()) return void(std::ranges::for_each(wants, refuse_if_freed));
  if (!unknown && beyond->volume->code_unknown()) fail_as_unread(*beyond);
  fail(Fault::kInput,
       "an address names nothing that this cluster stores: its record has expired, or it is not from this "
       "cluster's searches");
}

std::shared_ptr<const StripeMap> Reader::map_of(const Volume& recoded) {
  const Address address = from_record(recoded.recoding().map());
  if (std::lock_guard lock(maps_mutex_); const auto known = maps_.find(address)) return *known;
  Bytes bytes(address.length, 0);
  read(address, bytes);
  Stripes stripes;
  check(stripes.ParseFromString(bytes), "a map with a sound checksum can be parsed");
  const auto map = std::make_shared<const StripeMap>(stripes);
  std::lock_guard lock(maps_mutex_);
  maps_.insert(address, map, map->bytes());
  return map;
}

std::vector<Want> Reader::follow_recodings(std::vector<Want>& wants) {
  const auto moved = std::ranges::stable_partition(wants, std::not_fn(is_in_stripes));
  std::map<uint64_t, std::shared_ptr<const StripeMap>> maps;
  std::vector<Want> cut, pieces;
  for (const Want& want : moved) {
    const auto& [id, offset, length, sum, purpose] = want.range;
    auto& map = maps[id.volume];
    if (!map) map = map_of(*want.volume);
    const auto found = map->translate({id.volume, id.object, 0, offset, length});
    if (!found) fail_as_gone(id);
    if (found->size() != 1) cut.push_back(want);
    std::span<char> room = want.out;
    for (const Address& piece : *found) {
      const Range range{{piece.volume, piece.object, piece.fragment},
                        piece.offset,
                        piece.length,
                        sum,
                        found->size() == 1 ? Range::kRecord : Range::kRebuild};
      pieces.push_back({.range = range, .out = room.first(piece.length)});
      room = room.subspan(piece.length);
    }
  }
  if (find_volumes(pieces)) fail_as_gone(moved.front().range.id);
  wants.erase(moved.begin(), moved.end());
  wants.append_range(pieces);
  return cut;
}

void Reader::read_many(std::span<const Address> addresses, std::span<const std::span<char>> out,
                       const ReadManner& manner) {
  check(addresses.size() == out.size(), "each address has its room");
  std::vector<Want> wants;
  wants.reserve(addresses.size());
  for (const auto& [address, room] : std::views::zip(addresses, out)) {
    check(room.size() >= address.length, "each address has its room");
    const FragmentId id{address.volume, address.object, address.fragment};
    wants.push_back(
        {.range = {id, address.offset, address.length, address.checksum}, .out = room.first(address.length)});
  }
  require_volumes(wants);
  std::vector<Want> cut;
  bool filled = false;
  // A volume may be recoded while it is read.
  do {
    if (std::ranges::any_of(wants, is_in_stripes)) cut.append_range(follow_recodings(wants));
    filled = gather(wants, manner);
  } while (!filled && std::ranges::any_of(wants, is_in_stripes));
  if (filled) {
    for (const Want& want : cut) {
      if (checksum(bytes_of(want.out)) != want.range.checksum) fail_as_gone(want.range.id);
    }
    return;
  }
  fail_as_unread(*std::ranges::find(wants, kUnreadable, &Want::outcome));
}

std::shared_ptr<const StripeMap> Reader::map_with_losses(uint64_t id) {
  const VolumePtr recoded = state_.context.catalog.view().get<Volume>(recoded_key(id));
  if (!recoded || !corrow::is_written_off(state_.context.catalog.view(), {id})) return nullptr;
  const Stripes::Cell& map = recoded->recoding().map();
  if (corrow::is_written_off(state_.context.catalog.view(), {map.volume(), map.object()})) return nullptr;
  return map_of(*recoded);
}

std::vector<bool> Reader::are_written_off(std::span<const Address> records) {
  std::map<ObjectId, bool> objects;
  const auto is_lost = [&](const Address& address) {
    const auto [at, fresh] = objects.try_emplace({address.volume, address.object});
    if (fresh) at->second = corrow::is_written_off(state_.context.catalog.view(), at->first);
    return at->second;
  };
  std::map<uint64_t, std::shared_ptr<const StripeMap>> maps;
  std::vector<bool> lost;
  for (const Address& record : records) {
    const auto [map, fresh] = maps.try_emplace(record.volume);
    if (fresh) map->second = map_with_losses(record.volume);
    const auto pieces = map->second ? map->second->translate(record) : std::nullopt;
    lost.push_back(pieces ? std::ranges::any_of(*pieces, is_lost) : is_lost(record));
  }
  return lost;
}

bool Reader::is_written_off(ObjectId pack) {
  const auto map = map_with_losses(pack.volume);
  return are_written_off(std::array{map ? map->whole(pack) : Address{pack.volume, pack.number}}).front();
}

std::unique_ptr<ByteSource> Reader::session() { return std::make_unique<Session>(*this, state_); }

void Reader::read_together(std::span<const Address> ranges, std::span<char> out) {
  std::vector<std::span<char>> rooms;
  for (const Address& range : ranges) rooms.push_back(out.subspan(range.offset - ranges[0].offset));
  try {
    read_many(ranges, rooms, {});
  } catch (const Error& error) {
    if (error.fault() != Fault::kInput) throw;
    fail_as_gone({ranges[0].volume, ranges[0].object});
  }
}

}  // namespace corrow::cluster

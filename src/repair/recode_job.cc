#include "repair/recode_job.h"

#include <algorithm>

#include "catalog/restore.h"
#include "repair/courtesy.h"
#include "repair/throttle.h"
#include "volumes/label.h"
#include "volumes/stripe_map.h"

namespace corrow::cluster {
namespace {

// A record that lies across two cells takes two reads.
constexpr size_t kCellBytes = 4 << 20;
constexpr int kMostWrites = 5;

class RecodeJob {
 public:
  RecodeJob(Context context, Reader& reader, Writer& writer, uint64_t id, std::stop_token stop)
      : context_(context), reader_(reader), writer_(writer), id_(id), stop_(std::move(stop)) {}

  void run() {
    claim();
    uint64_t left = measure();
    const size_t count = context_.options.raw_data_fragments;
    stripes_.set_volume(id_);
    stripes_.set_data_fragments(count);
    while (left > 0) {
      const size_t size =
          std::min({kCellBytes, ObjectWriter::kMaxPackBytes / count, (left + count - 1) / count});
      std::vector<Bytes> cells;
      while (cells.size() < count && left > 0) left -= cells.emplace_back(read(std::min(size, left))).size();
      store_stripe(cells);
    }
    const Address map = store_map();
    edit([&](Transaction& transaction, Volume& volume) {
      *volume.mutable_recoding()->mutable_map() = to_record(map);
      put_recoded(transaction, id_, std::move(volume));
    });
    context_.counters["recoded_bytes"] += done_;
  }

 private:
  // After a restore the volume may have objects that the catalog has yet to hear of.
  bool may_go_on(Transaction& transaction, const VolumePtr& volume) const {
    const CatalogView& view = transaction.unguarded();
    return volume && can_recode(id_, *volume) && !pending_recovery(view) &&
           !disk_awaits_review(view, context_.self);
  }

  // The seal fixes the objects to recode, and the new attempt fences every earlier one.
  void claim() {
    context_.catalog.transact([&](Transaction& transaction) {
      const VolumePtr before = transaction.get<Volume>(volume_key(id_));
      if (!may_go_on(transaction, before))
        fail(Fault::kRetry, "volume {:016x} is not to be recoded now", id_);
      *stripes_.mutable_objects() = live_objects(*before);
      if (before->recoding().attempt() == attempt_) return;
      Volume volume = *before;
      release_stripes(transaction, volume);
      volume.set_sealed(true);
      volume.mutable_recoding()->set_attempt(attempt_);
      transaction.put(volume_key(id_), std::move(volume));
    });
  }

  // Does nothing once this attempt has ended, as when its last transaction is tried again.
  void edit(const std::function<void(Transaction&, Volume&)>& change) {
    context_.catalog.transact([&](Transaction& transaction) {
      const VolumePtr recoded = transaction.get<Volume>(recoded_key(id_));
      if (recoded && recoded->recoding().attempt() == attempt_) return;
      const VolumePtr stored = transaction.get<Volume>(volume_key(id_));
      if (!may_go_on(transaction, stored) || stored->recoding().attempt() != attempt_)
        fail(Fault::kRetry, "the recoding of volume {:016x} was called off", id_);
      Volume volume = *stored;
      change(transaction, volume);
    });
  }

  void gather(std::span<Want> wants) {
    const VolumePtr volume = context_.map.volume(id_);
    for (Want& want : wants) want.volume = volume;
    if (!volume || !reader_.gather(wants)) fail(Fault::kRetry, "some of volume {:016x} is out of reach", id_);
  }

  uint64_t measure() {
    std::vector<Want> wants;
    for (const uint32_t object : objects_ = numbers_in(stripes_.objects()))
      wants.push_back({.range = {.id = {id_, object}, .purpose = Range::kRepair}});
    gather(wants);
    uint64_t total = 0;
    for (const Want& want : wants) {
      stripes_.add_lengths(want.outcome);
      total += want.outcome;
    }
    return total;
  }

  // The next bytes of the objects, as they stand end to end.
  Bytes read(size_t size) {
    Bytes cell(size, 0);
    std::vector<Want> wants;
    for (std::span<char> room = cell; !room.empty();) {
      const auto length =
          static_cast<uint32_t>(std::min<size_t>(stripes_.lengths(next_) - offset_, room.size()));
      wants.push_back(
          {.range = {{id_, objects_[next_]}, offset_, length, 0, Range::kRepair}, .out = room.first(length)});
      room = room.subspan(length);
      offset_ += length;
      if (offset_ < stripes_.lengths(next_)) continue;
      ++next_;
      offset_ = 0;
    }
    gather(wants);
    done_ += size;
    throttle_.pay(size, stop_);
    courtesy_.give_way(stop_);
    return cell;
  }

  // Commits what `write` wrote, and notes it in the volume's record so that it is never forgotten.
  void store(const std::function<ObjectId()>& write) {
    for (int writes = 0; writes < kMostWrites; ++writes) {
      const ObjectId object = write();
      bool sealed = false;
      edit([&](Transaction& transaction, Volume& volume) {
        sealed = commit_object(transaction, object) == Commit::kSealed;
        if (sealed) return;
        note_in(*volume.mutable_recoding(), object);
        transaction.put(volume_key(id_), std::move(volume));
      });
      if (!sealed) return;
    }
    fail(Fault::kRetry, "storage kept moving while volume {:016x} was recoded", id_);
  }

  void store_stripe(const std::vector<Bytes>& cells) {
    ObjectWriter::Pack pack;
    store([&] {
      pack = writer_.write_pack(std::vector<std::string_view>(std::from_range, cells), "", {});
      const VolumePtr target = context_.map.volume(pack.object.volume);
      if (target && target->data_fragments() == 1) fail(Fault::kRetry, "too few nodes are well for the code");
      return pack.object;
    });
    for (const Address& address : pack.addresses) *stripes_.add_cells() = to_record(address);
  }

  Address store_map() {
    const Bytes bytes = stripes_.SerializeAsString();
    Bytes labelled;
    append_label(labelled, Bytes(kMapMark) + bytes);
    ObjectId object;
    store([&] { return object = writer_.write_segment(labelled, {}); });
    return address_of_map(object, bytes);
  }

  Context context_;
  Reader& reader_;
  Writer& writer_;
  const uint64_t id_;
  const std::stop_token stop_;
  const uint64_t attempt_ = random_id() | 1;
  Throttle throttle_{context_.options.repair_bytes_per_second};
  Courtesy courtesy_{context_.counters};
  Stripes stripes_;
  std::vector<uint32_t> objects_;
  int next_ = 0;  // Of `objects_`: the one that is being read, and how far.
  uint32_t offset_ = 0;
  uint64_t done_ = 0;
};

}  // namespace

bool can_recode(uint64_t id, const Volume& volume) {
  return tier_of(id) == kRaw && volume.data_fragments() == 1 && has_live_objects(volume) &&
         is_empty(volume.written_off());
}

void recode(Context context, Reader& reader, Writer& writer, uint64_t id, const std::stop_token& stop) {
  RecodeJob(context, reader, writer, id, stop).run();
}

}  // namespace corrow::cluster

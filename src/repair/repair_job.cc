#include "repair/repair_job.h"

#include <spdlog/spdlog.h>

#include "repair/slot_copy.h"
#include "volumes/fence.h"

namespace corrow::cluster {
namespace {

class JobRun {
 public:
  JobRun(Context context, Reader& reader, const Pacing& pacing, const Job& job, std::stop_token stop)
      : context_(context), reader_(reader), pacing_(pacing), job_(job), stop_(std::move(stop)) {}

  void mend() {
    const VolumePtr before = context_.map.volume(job_.volume);
    if (!before || before->slots(job_.slot).node() != context_.self) return;
    if (context_.store.size(job_.volume) == 0 && is_closed(context_.catalog.view(), *before))
      seek_room(*before);
    const NumberSet whole = copy(missing_objects(*before, before->slots(job_.slot)));
    bool lacking = false;
    edit_slot([&](Volume& volume, Slot& slot) {
      const NumberSet rest = missing_objects(volume, slot) - whole;
      lacking = !is_empty(rest);
      if (slot.node() != context_.self || is_empty(slot.missing() & whole)) return false;
      *slot.mutable_missing() = rest;
      if (!lacking) slot.clear_former();
      return true;
    });
    if (lacking && is_empty(whole)) fail(Fault::kRetry, "its lost objects are out of reach");
  }

  // The claim seals the volume, so the objects to copy are all that it will ever have. It also keeps the
  // sweeper from the copies until the swap has landed or never can.
  void take_over() {
    const VolumePtr before = context_.map.volume(job_.volume);
    if (!before || !may_claim(*context_.map.roster(), *before)) return;
    context_.store.require_room(job_.volume, before->slot_bytes());
    if (!claim()) return;
    const VolumePtr claimed = context_.map.volume(job_.volume);
    if (!claimed) return;
    const auto roster = context_.map.roster();
    const NumberSet stranded = roster->stranded(*claimed, claimed->slots(job_.slot));
    const NumberSet whole = copy(live_objects(*claimed) - stranded);
    join([&](Volume& volume) {
      Slot& slot = *volume.mutable_slots(job_.slot);
      if (!is_mine_to_take(slot)) return false;
      const NumberSet lacking = live_objects(volume) - whole;
      const bool gains = is_empty(lacking) || !is_empty(whole) || is_leaving(*roster, slot) ||
                         has_former_up(*roster, volume, slot);
      if (!gains || !is_empty(lacking - stranded)) fail(Fault::kRetry, "some objects are out of reach");
      slot = succession(*roster, volume, slot, lacking);
      return true;
    });
  }

  // The slot is added only once it is whole, so that the volume never counts as degraded. Until then the
  // volume's lock keeps the sweeper from the copies.
  void widen() {
    const VolumePtr before = context_.map.volume(job_.volume);
    if (!before || !is_needed(*context_.map.roster(), *before)) return;
    context_.store.require_room(job_.volume, before->slot_bytes());
    seal();
    const VolumePtr sealed = without_written_off(context_.map.volume(job_.volume));
    if (!sealed) return;
    const NumberSet whole = copy(live_objects(*sealed));
    const auto roster = context_.map.roster();
    join([&](Volume& volume) {
      if (!is_needed(*roster, volume)) return false;
      const NumberSet lacking = live_objects(volume) - whole;
      if (!is_empty(lacking - volume.written_off())) fail(Fault::kRetry, "some objects are out of reach");
      Slot& slot = *volume.add_slots();
      slot.set_node(context_.self);
      if (!is_empty(lacking)) *slot.mutable_missing() = lacking;
      return true;
    });
  }

  void seal() {
    edit([](Volume& volume) {
      const bool was_open = !volume.sealed();
      volume.set_sealed(true);
      return was_open;
    });
  }

  void give_up() {
    edit_slot([&](Volume&, Slot& slot) {
      if (!is_mine_to_take(slot)) return false;
      slot.clear_heir();
      return true;
    });
  }

 private:
  void edit(const std::function<bool(Volume&)>& change) {
    give_way();
    context_.catalog.transact(
        [&](Transaction& transaction) { edit_volume(transaction, job_.volume, change); });
  }
  void edit_slot(const std::function<bool(Volume&, Slot&)>& change) {
    edit([&](Volume& volume) { return change(volume, *volume.mutable_slots(job_.slot)); });
  }

  // For a change that makes this node a holder. One that is draining may have been taken for empty already.
  void join(const std::function<bool(Volume&)>& change) {
    context_.catalog.transact([&](Transaction& transaction) {
      if (transaction.get<Member>(member_key(context_.self))->draining())
        fail(Fault::kRetry, "this node is draining");
      edit_volume(transaction, job_.volume, change);
    });
  }

  // A disk with too little is still worth trying: once it is full, the slot goes to another node.
  void seek_room(const Volume& volume) {
    try {
      context_.store.require_room(job_.volume, volume.slot_bytes());
    } catch (const Error& error) {
      spdlog::debug("volume {:016x} may not fit: {}", job_.volume, error.what());
    }
  }

  // A stranded object must not keep the rest from being repaired, nor lose a node that may return with it.
  Slot succession(const Roster& roster, const Volume& volume, const Slot& before,
                  const NumberSet& lacking) const {
    Slot after;
    after.set_node(context_.self);
    if (is_empty(lacking)) return after;
    const bool second_time = needs_former(volume, before);
    if (second_time && !roster[before.former()].up &&
        !is_empty(lacking - before.missing() - volume.written_off()))
      fail(Fault::kRetry, "two absent nodes may each have a last fragment");
    *after.mutable_missing() = lacking;
    after.set_former(second_time ? before.former() : before.node());
    return after;
  }

  bool is_mine_to_take(const Slot& slot) const { return slot.has_heir() && slot.heir() == context_.self; }

  bool has_part_in(const Volume& volume) const {
    return slot_of(volume, context_.self) || slot_inherited_by(volume, context_.self);
  }

  // A holder that comes back whole keeps its slot.
  bool is_needed(const Roster& roster, const Volume& volume) const {
    if (job_.kind == Job::kWiden) return volume.slots_size() == job_.slot && !has_part_in(volume);
    const Slot& slot = volume.slots(job_.slot);
    return slot.node() == job_.holder &&
           (job_.kind == Job::kRebalance || is_leaving(roster, slot) || !roster.is_whole(volume, slot));
  }

  // Another slot may have moved since a rebalancing was chosen.
  bool may_claim(const Roster& roster, const Volume& volume) const {
    const auto crowding = std::bind_front(&Roster::crowding, &roster, std::cref(volume), job_.slot);
    return !has_able_heir(roster, volume.slots(job_.slot)) && is_needed(roster, volume) &&
           !has_part_in(volume) &&
           (job_.kind != Job::kRebalance || crowding(context_.self) <= crowding(job_.holder));
  }

  bool claim() {
    const auto roster = context_.map.roster();
    bool claimed = false;
    edit_slot([&](Volume& volume, Slot& slot) {
      claimed = is_mine_to_take(slot);
      if (!may_claim(*roster, volume)) return false;
      volume.set_sealed(true);
      slot.set_heir(context_.self);
      return claimed = true;
    });
    return claimed;
  }

  // Another holder may have failed since the job began.
  bool is_pressing_now() const {
    const VolumePtr volume = without_written_off(context_.map.volume(job_.volume));
    return volume && is_pressing(*context_.map.roster(), *volume);
  }

  void give_way() {
    if (!is_pressing_now()) pacing_.courtesy.give_way(stop_);
  }

  NumberSet copy(const NumberSet& objects) {
    const bool as_heir = job_.kind == Job::kTakeOver || job_.kind == Job::kRebalance;
    const auto pace = [this, as_heir](size_t bytes) {
      pacing_.throttle.pay(bytes, stop_);
      if (bytes > 0) give_way();
      const VolumePtr volume = context_.map.volume(job_.volume);
      if (!volume || !is_needed(*context_.map.roster(), *volume) ||
          (as_heir && !is_mine_to_take(volume->slots(job_.slot)))) {
        fail(Fault::kRetry, "it is no longer needed");
      }
    };
    const auto in_small_steps = [this] { return pacing_.takes_small_steps && !is_pressing_now(); };
    return SlotCopy(context_, reader_, job_.volume, job_.slot, pace, in_small_steps)
        .run(objects, job_.kind != Job::kMend);
  }

  Context context_;
  Reader& reader_;
  const Pacing pacing_;
  const Job job_;
  const std::stop_token stop_;
};

}  // namespace

void run_job(Context context, Reader& reader, const Pacing& pacing, const Job& job,
             const std::stop_token& stop) {
  JobRun run(context, reader, pacing, job, stop);
  switch (job.kind) {
    case Job::kMend:
      return run.mend();
    case Job::kTakeOver:
    case Job::kRebalance:
      return run.take_over();
    case Job::kWiden:
      return run.widen();
    case Job::kSeal:
      return run.seal();
    case Job::kGiveUp:
      return run.give_up();
  }
}

}  // namespace corrow::cluster

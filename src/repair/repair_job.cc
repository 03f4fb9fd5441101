#include "repair/repair_job.h"

#include "repair/slot_copy.h"

namespace corrow::cluster {
namespace {

class JobRun {
 public:
  JobRun(Context context, Reader& reader, Throttle& throttle, const Job& job, std::stop_token stop)
      : context_(context), reader_(reader), throttle_(throttle), job_(job), stop_(std::move(stop)) {}

  void mend() {
    const VolumePtr before = context_.map.volume(job_.volume);
    if (!before || before->slots(job_.slot).node() != context_.self) return;
    const NumberSet whole = copy(missing_objects(*before, before->slots(job_.slot)));
    bool lacking = false;
    edit([&](Volume& volume, Slot& slot) {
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
    if (const VolumePtr volume = context_.map.volume(job_.volume))
      context_.store.require_room(job_.volume, volume->slot_bytes());
    if (!claim()) return;
    const VolumePtr claimed = context_.map.volume(job_.volume);
    if (!claimed) return;
    const auto roster = context_.map.roster();
    const NumberSet stranded = roster->stranded(*claimed, claimed->slots(job_.slot));
    const NumberSet whole = copy(live_objects(*claimed) - stranded);
    edit([&](Volume& volume, Slot& slot) {
      if (!is_mine_to_take(slot)) return false;
      const NumberSet lacking = live_objects(volume) - whole;
      const bool gains = is_empty(lacking) || !is_empty(whole) || is_leaving(*roster, slot);
      if (!gains || !is_empty(lacking - stranded)) fail(Fault::kRetry, "some objects are out of reach");
      slot = succession(volume, slot, lacking);
      return true;
    });
  }

  void give_up() {
    edit([&](Volume&, Slot& slot) {
      if (!is_mine_to_take(slot)) return false;
      slot.clear_heir();
      return true;
    });
  }

 private:
  void edit(const std::function<bool(Volume&, Slot&)>& change) {
    context_.catalog.transact([&](Transaction& transaction) {
      edit_volume(transaction, job_.volume,
                  [&](Volume& volume) { return change(volume, *volume.mutable_slots(job_.slot)); });
    });
  }

  // A stranded object must not keep the rest from being repaired, nor lose a node that may return with it.
  Slot succession(const Volume& volume, const Slot& before, const NumberSet& lacking) const {
    Slot after;
    after.set_node(context_.self);
    if (is_empty(lacking)) return after;
    const bool second_time = needs_former(volume, before);
    if (second_time && !is_empty(lacking - before.missing() - volume.written_off()))
      fail(Fault::kRetry, "two absent nodes may each have a last fragment");
    *after.mutable_missing() = lacking;
    after.set_former(second_time ? before.former() : before.node());
    return after;
  }

  bool is_mine_to_take(const Slot& slot) const { return slot.has_heir() && slot.heir() == context_.self; }

  // A holder that comes back whole keeps its slot.
  bool is_needed(const Roster& roster, const Volume& volume) const {
    const Slot& slot = volume.slots(job_.slot);
    return slot.node() == job_.holder &&
           (job_.kind == Job::kRebalance || is_leaving(roster, slot) || !roster.is_whole(volume, slot));
  }

  bool claim() {
    const auto roster = context_.map.roster();
    bool claimed = false;
    edit([&](Volume& volume, Slot& slot) {
      claimed = is_mine_to_take(slot);
      if (has_able_heir(*roster, slot) || !is_needed(*roster, volume) || slot_of(volume, context_.self) ||
          slot_inherited_by(volume, context_.self)) {
        return false;
      }
      volume.set_sealed(true);
      slot.set_heir(context_.self);
      return claimed = true;
    });
    return claimed;
  }

  NumberSet copy(const NumberSet& objects) {
    const auto pace = [this](size_t bytes) {
      throttle_.pay(bytes, stop_);
      const VolumePtr volume = context_.map.volume(job_.volume);
      if (!volume || !is_needed(*context_.map.roster(), *volume) ||
          (job_.kind != Job::kMend && !is_mine_to_take(volume->slots(job_.slot)))) {
        fail(Fault::kRetry, "it is no longer needed");
      }
    };
    return SlotCopy(context_, reader_, job_.volume, job_.slot, pace).run(objects, job_.kind != Job::kMend);
  }

  Context context_;
  Reader& reader_;
  Throttle& throttle_;
  const Job job_;
  const std::stop_token stop_;
};

}  // namespace

void run_job(Context context, Reader& reader, Throttle& throttle, const Job& job,
             const std::stop_token& stop) {
  JobRun run(context, reader, throttle, job, stop);
  switch (job.kind) {
    case Job::kMend:
      return run.mend();
    case Job::kTakeOver:
    case Job::kRebalance:
      return run.take_over();
    case Job::kGiveUp:
      return run.give_up();
  }
}

}  // namespace corrow::cluster

#include "cluster/membership.h"

#include "base/threads.h"
#include "catalog/node_keys.h"
#include "catalog/restore.h"
#include "cluster/address_check.h"
#include "cluster/power_cut.h"
#include "membership/upgrade.h"

namespace corrow::cluster {
namespace {

// However long a node may be silent, the catalog soon hears of the disks, and the node of a drain.
constexpr Duration kLongestTick = 1250ms;
constexpr Duration kPatienceAtStart = 1s;

// What a member's record should say of its disks.
struct DiskNews {
  explicit DiskNews(const Disks& store) : disks(store.report()), trouble(store.trouble()) {}

  // False if the record is near enough as it is. Each change makes every node review its repairs, and some
  // file systems' capacities drift.
  bool update(Member& member) const {
    const uint64_t capacity =
        Disks::space_of({std::from_range, disks | std::views::filter(&Disks::Report::for_raw)}).capacity;
    const auto [less, more] = std::minmax({capacity, member.raw_capacity()});
    const auto is_same = [](const Disks::Report& disk, const Disk& known) {
      return disk.folder == known.folder() && name_of(disk.state) == known.state();
    };
    if (member.unwritable() == trouble.has_value() && more - less <= more / 32 &&
        std::ranges::equal(disks, member.disks(), is_same))
      return false;
    member.set_unwritable(trouble.has_value());
    member.set_disk_trouble(trouble.value_or(""));
    member.set_raw_capacity(capacity);
    member.clear_disks();
    for (const Disks::Report& disk : disks) {
      Disk& known = *member.add_disks();
      known.set_folder(disk.folder);
      known.set_state(std::string(name_of(disk.state)));
      known.set_trouble(disk.trouble);
    }
    return true;
  }

  std::vector<Disks::Report> disks;
  std::optional<std::string> trouble;
};

}  // namespace

Membership::Membership(Context context) : context_(context), liveness_(context) {
  answer_as_incarnation(context_);
  notice_power_cut(context_);
  require_vacancy(context_);
  if (address_leads_here(context_, kPatienceAtStart) == false)
    fail(Fault::kRetry, "{}", unreached(context_.options.self));
  context_.catalog.set_precondition(nullptr);  // That of an earlier try to start.
  enrol();
  context_.catalog.set_precondition(
      [self = context.self, own = context.incarnation](Transaction& transaction) {
        const auto member = transaction.get<Member>(member_key(self));
        if (!member || member->incarnation() != own)
          fail(Fault::kRetry, "another process is now node {}, or it has been removed", self);
      });
}

void Membership::enrol() {
  const NodeAddress& self = context_.options.self;
  const bool holds_data = !context_.store.volumes().empty();
  const DiskNews news(context_.store);
  context_.catalog.transact([&](Transaction& transaction) {
    require_not_retired(transaction, self.id);
    const auto before = transaction.get<Member>(member_key(self.id));
    // After a restore it may have joined since the backup. Its files then wait for the review.
    if (!before && holds_data && !disk_awaits_review(transaction.unguarded(), self.id)) {
      // A catalog made anew would have all of it swept.
      fail(Fault::kInput,
           "{} or another of its disks holds data, but the catalog has never heard of node {}; restore the "
           "catalog, or empty the "
           "directory to give the data up",
           context_.options.directory, self.id);
    }
    // So might a disk that it can't see. But a restored catalog forgets nodes, and reviews a late disk.
    const bool is_new = !before && !holds_data && !pending_recovery(transaction.unguarded());
    for (const Disks::Report& disk : news.disks) {
      if (is_new && !disk.device && (disk.for_raw || disk.for_index))
        fail(Fault::kRetry, "a new node needs all its disks; {}: {}", disk.folder, disk.trouble);
    }
    if (before && before->incarnation() == context_.incarnation) return;
    Member member = member_at(self);
    enrol_release(transaction, member, /*is_new=*/!before);
    member.set_incarnation(context_.incarnation);
    member.set_cores(context_.options.cores);
    news.update(member);
    member.set_draining(before && before->draining() && !before->removed());
    transaction.put(member_key(self.id), std::move(member));
  });
}

void Membership::come_up() {
  liveness_.come_up();
  const Duration tick = std::min(context_.options.down_after / 8, kLongestTick);
  upkeep_ = run_periodically("membership", tick, [this](const std::stop_token&) {
    if (!holds_node(context_.catalog.view(), context_.self, context_.incarnation))
      return context_.options.replaced();
    context_.options.note_draining((*context_.map.roster())[context_.self].draining);
    report_disks();
  });
}

void Membership::report_disks() {
  const DiskNews news(context_.store);
  context_.counters["disk_free_bytes"] = static_cast<int64_t>(Disks::space_of(news.disks).available);
  const std::string key = member_key(context_.self);
  if (Member known = *context_.catalog.view().get<Member>(key); !news.update(known)) return;
  context_.catalog.transact([&](Transaction& transaction) {
    if (Member member = *transaction.get<Member>(key); news.update(member))
      transaction.put(key, std::move(member));
  });
}

}  // namespace corrow::cluster

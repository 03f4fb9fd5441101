#include "repair/repairer.h"

#include <spdlog/spdlog.h>

#include "membership/hold.h"
#include "repair/reshape.h"
#include "volumes/placement.h"

namespace corrow::cluster {
namespace {

// After a failed job; long enough for the next choices of successor to have their turn.
constexpr Duration kRest = 5s;
constexpr Duration kInUseFor = 10s;  // After a search.
// A look at the balance reads every volume, so a large cluster takes fewer.
constexpr double kFillingGrowth = 1.02;
constexpr Duration kRebalancePauseForEachVolume = 1ms;

// Of the room that the node has on those disks, apart from the reserve and from others' files.
double free_share(const std::vector<Disks::Report>& disks, bool Disks::Report::* use) {
  const std::vector used(std::from_range, disks | std::views::filter(use));
  const auto free = static_cast<double>(FragmentStore::room_in(Disks::space_of(used)));
  const double stored =
      std::ranges::fold_left(used | std::views::transform(&Disks::Report::stored), 0.0, std::plus());
  return free / std::max(free + stored, 1.0);
}

}  // namespace

Repairer::Repairer(Context context, Reader& reader, VolumeLocks& locks)
    : context_(context), reader_(reader), locks_(locks) {
  subscription_ = context_.catalog.subscribe(std::string(kVolumePrefix), [this](const std::string& key) {
    std::lock_guard lock(mutex_);
    to_review_.insert(volume_id(key));
  });
}

// Looks at every volume only after a node has changed.
VolumeList Repairer::find_unsettled(const std::shared_ptr<const Roster>& roster) {
  VolumeList unsettled;
  const auto consider = [&](uint64_t id, const VolumePtr& stored) {
    const VolumePtr volume = without_written_off(stored);
    if (volume && is_unsettled(*roster, *volume)) unsettled.emplace_back(id, volume);
  };
  std::unique_lock lock(mutex_);
  const std::set<uint64_t> ids = std::exchange(to_review_, {});
  lock.unlock();
  if (std::exchange(reviewed_roster_, roster) != roster) {
    context_.map.volumes()(consider);
    lock.lock();
    resting_.clear();  // The node that a job lacked may be back.
  } else {
    for (const uint64_t id : ids) consider(id, context_.map.volume(id));
    lock.lock();
  }
  to_review_.insert_range(unsettled | std::views::keys);
  return unsettled;
}

std::optional<Job> Repairer::find_rebalance(const Roster& roster) {
  if (std::lock_guard lock(mutex_); working_ > 0 || Clock::now() < next_rebalance_) return std::nullopt;
  const VolumeWalk volumes = context_.map.volumes();
  const int copies = 1 + static_cast<int>(code_for(roster, context_.options).parity);
  const std::vector<Disks::Report> disks = context_.store.report();
  const std::array free_shares = {free_share(disks, &Disks::Report::for_index),
                                  free_share(disks, &Disks::Report::for_raw)};
  if (const auto job = choose_reshaping(roster, volumes, context_.self, free_shares, copies)) return job;
  const Balance balance = weigh(roster, volumes);
  // A cluster that is filling fast is uneven by chance, and evens out by itself.
  const bool filling = balance.bytes > kFillingGrowth * std::exchange(bytes_at_last_look_, balance.bytes);
  const std::optional<Job> job = filling ? std::nullopt : rebalancer_.choose(roster, balance, volumes);
  if (!job) {
    std::lock_guard lock(mutex_);
    next_rebalance_ = Clock::now() + std::max<Duration>(context_.options.rebalance_pause,
                                                        kRebalancePauseForEachVolume * balance.volumes);
  }
  return job;
}

std::optional<NodeId> Repairer::find_held() {
  const auto held = held_node(context_.catalog.view());
  if (!held) return std::nullopt;
  if (hold_seen_.first != held->until) hold_seen_ = {held->until, Clock::now()};
  return Clock::now() < hold_seen_.second + held->length ? std::optional(held->node) : std::nullopt;
}

std::vector<Job> Repairer::find_jobs() {
  const auto roster = context_.map.roster();
  const auto unsettled = find_unsettled(roster);
  std::vector<Job> jobs = planner_.plan(*roster, unsettled, Clock::now(), find_held());
  const int64_t awaited = std::ssize(planner_.awaited());
  if (context_.counters["repair_nodes_awaited"].exchange(awaited) == 0 && awaited > 0)
    spdlog::warn("{} nodes went down together; repair waits longer for them to return", awaited);
  const bool all_repaired = std::ranges::all_of(unsettled | std::views::values, [&](const VolumePtr& volume) {
    return std::ranges::all_of(volume->slots(), [&](const Slot& slot) {
      return (*roster)[slot.node()].up &&
             is_empty(missing_objects(*volume, slot) - roster->stranded(*volume, slot));
    });
  });
  if (jobs.empty() && all_repaired) {
    if (const auto job = find_rebalance(*roster)) jobs.push_back(*job);
  }
  return jobs;
}

void Repairer::tick(const std::stop_token& stop) {
  const auto start = Clock::now();
  if (start < next_review_) return;
  std::vector<Job> jobs = find_jobs();
  // After a whole rack is lost a review is real work, so reviews get at most a tenth of the time.
  next_review_ = start + 10 * (Clock::now() - start);
  context_.counters["repair_jobs_left"] = std::ssize(jobs);

  std::lock_guard lock(mutex_);
  if (const int64_t calls = context_.counters["slice_calls"]; std::exchange(slice_calls_, calls) != calls)
    searched_until_ = start + kInUseFor;
  std::erase_if(resting_, [](const auto& rest) { return rest.second < Clock::now(); });
  std::erase_if(jobs,
                [&](const Job& job) { return job.kind != Job::kGiveUp && resting_.contains(job.volume); });
  queue_.assign_range(jobs);
  for (size_t next = 0; next < jobs.size() && working_ < workers_for(jobs[next]); ++next) {
    ++working_;
    workers_.post([this, stop] { work(stop); });
  }
}

// What is under way when a search comes must leave it cores.
unsigned Repairer::workers_for(const Job& job) const {
  const bool is_gentle = !job.is_pressing && Clock::now() < searched_until_.load();
  return is_gentle ? std::clamp(context_.options.cores / 2, 1U, kWorkers) : kWorkers;
}

// With the lock on its volume. After nullopt the caller no longer counts as a worker.
std::optional<std::pair<Job, std::shared_ptr<void>>> Repairer::next_job() {
  std::lock_guard lock(mutex_);
  while (!queue_.empty() && working_ <= workers_for(queue_.front())) {
    const Job job = queue_.front();
    queue_.pop_front();
    if (auto held = locks_.try_lock(job.volume)) return std::pair(job, std::move(held));
  }
  --working_;
  return std::nullopt;
}

void Repairer::work(const std::stop_token& stop) {
  Courtesy courtesy(context_.counters);
  while (const auto next = next_job()) {
    const Job& job = next->first;
    if (stop.stop_requested()) continue;
    try {
      run_job(context_, reader_, {throttle_, courtesy, workers_for(job) < kWorkers}, job, stop);
    } catch (const std::exception& error) {
      if (stop.stop_requested()) continue;
      spdlog::info("left off repair of volume {:016x}: {}", job.volume, error.what());
      std::lock_guard lock(mutex_);
      resting_[job.volume] = Clock::now() + kRest;
      next_rebalance_ = Clock::now() + context_.options.rebalance_pause;
    }
  }
}

}  // namespace corrow::cluster

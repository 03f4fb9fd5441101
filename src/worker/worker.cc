#include "worker/worker.h"

#include <algorithm>

#include "base/plain.h"
#include "worker/slice_job.h"

namespace corrow {

Worker::Worker(Datasets& datasets, SegmentCache& cache, const DiskPace& disk, const Warming& warming,
               Transport& transport, Seal seal, unsigned cores, std::shared_ptr<RequestMemory> memory,
               Counters& counters)
    : datasets_(datasets),
      cache_(cache),
      warming_(warming),
      seal_(seal),
      slice_calls_(counters["slice_calls"]),
      running_(counters["slice_calls_running"]),
      disk_(disk),
      memory_(std::move(memory)),
      budget_(cores),
      scheduler_(cores, backlog_) {
  transport.serve(std::string(kSliceMethod), std::bind_front(&Worker::work, this));
  transport.serve(std::string(kEffortMethod), std::bind_front(&Worker::tell_effort, this));
}

Bytes Worker::work(const Bytes& request, const std::stop_token& abandoned) {
  ++slice_calls_;
  ++running_;
  const std::shared_ptr<void> ended(nullptr, [this](void*) { --running_; });
  SliceCall call = decode_call(request);
  if (!call.has_size) call.rank.size = forecast_.size(call.query.user, call.query.shape);
  const Admission::Ticket counted = (is_dear(call.rank.size) ? line_ : backlog_).admit(call.query.user);
  const auto effort = new_effort(call);
  auto progress = [&] {
    return Forecast::Progress{effort->size, (call.work_before + effort->spent()) / scheduler_.cores()};
  };
  Forecast::Ticket foreseen = forecast_.take(Clock::now(), progress, call.query.user);
  auto timeline = datasets_.resolve(call.query.dataset, call.query.snapshot);
  if (const DiskWork disk = effort->disk_work(); disk.slowness > call.most_slowness)
    return encode(handed_back(call, disk));
  const std::vector<Slice> asked = call.slices;
  const std::vector<Slice> declined =
      call.may_decline ? warming_.take_cold(call.slices, *timeline) : std::vector<Slice>();
  SliceReply reply =
      run_slices(call, std::move(timeline), plans_, cache_, scheduler_, budget_, memory_, effort, abandoned);
  reply.declined = !declined.empty();
  for (const Slice& slice : declined) reply.spans.push_back({slice.from});
  std::ranges::inplace_merge(reply.spans, reply.spans.end() - std::ssize(declined), {}, &Span::from);
  if (call.may_leave_out) leave_out_empty(reply, asked);
  // A small share is mostly the work of any call.
  if (call.share >= 0.5 && reply.work > 0s && declined.empty() && !abandoned.stop_requested()) {
    forecast_.learn(call.query.user, call.query.shape, duration_cast<Duration>(reply.size / call.share),
                    is_finished(reply));
  }
  foreseen.reset();
  reply.pace = pace();
  reply.busy = effort->is_amid_work(scheduler_.cores(), most_stretch());
  reply.disk = effort->disk_work();
  seal_.apply(reply.rows);
  return encode(std::move(reply));
}

std::shared_ptr<Effort> Worker::new_effort(const SliceCall& call) {
  std::lock_guard lock(mutex_);
  const auto entry = calls_.emplace(std::piecewise_construct, std::tuple(call.id), std::tie(disk_, call));
  entry->second.effort.size = call.rank.size;
  return {&entry->second.effort, [this, entry](Effort*) {
            std::lock_guard lock(mutex_);
            calls_.erase(entry);
          }};
}

Bytes Worker::tell_effort(const Bytes& request, const std::stop_token&) {
  uint64_t call = 0;
  request.copy(room_in(std::span(&call, 1)).data(), sizeof call);
  const Pace own = pace();
  std::lock_guard lock(mutex_);
  const auto found = calls_.find(call);
  if (found == calls_.end()) return encode(EffortReply{.pace = own});
  const auto& [effort, rank] = found->second;
  const bool is_in_line = is_dear(effort.size) && !effort.has_thread() && scheduler_.serves_others(rank);
  return encode(EffortReply{effort.spent(),
                            is_in_line || effort.is_amid_work(scheduler_.cores(), most_stretch()),
                            effort.disk_work(), own, effort.size, is_in_line});
}

}  // namespace corrow

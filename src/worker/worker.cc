#include "worker/worker.h"

#include <algorithm>

#include "base/plain.h"
#include "worker/slice_job.h"

namespace corrow {
namespace {

// A search counts as younger by this many times the work that it is expected to need.
constexpr int kYieldsToLess = 4;

}  // namespace

Worker::Worker(Datasets& datasets, SegmentCache& cache, const DiskPace& pace, const Warming& warming,
               Transport& transport, Seal seal, unsigned cores, Counters& counters)
    : datasets_(datasets),
      cache_(cache),
      warming_(warming),
      seal_(seal),
      slice_calls_(counters["slice_calls"]),
      pace_(pace),
      forecast_(cores, std::bind_front(&Worker::stretch, this)),
      budget_(cores),
      scheduler_(cores, backlog_) {
  transport.serve(std::string(kSliceMethod), std::bind_front(&Worker::work, this));
  transport.serve(std::string(kEffortMethod), std::bind_front(&Worker::tell_effort, this));
}

Bytes Worker::work(const Bytes& request, const std::stop_token& abandoned) {
  ++slice_calls_;
  SliceCall call = decode_call(request);
  tolls_.merge(call.query.tolls);
  const Admission::Ticket counted = backlog_.admit(call.query.user);
  const auto effort = new_effort(call);
  const Duration before = call.long_running ? kShortWork : call.work_before;
  const Forecast::Ticket foreseen =
      forecast_.take(call.query.shape, call.began, [&] { return before + effort->spent(); });
  // Less work goes first, but only by so much that none waits for ever.
  call.began += kYieldsToLess * std::min(forecast_.work(call.query.shape), kShortWork);
  auto timeline = datasets_.resolve(call.query.dataset, call.query.snapshot);
  const auto occupied = call.long_running ? nullptr : tolls_.occupy();
  if (const DiskWork disk = effort->disk_work(); disk.slowness > call.most_slowness)
    return encode(handed_back(call, disk));
  const std::vector<Slice> asked = call.slices;
  const std::vector<Slice> declined =
      call.may_decline ? warming_.take_cold(call.slices, *timeline) : std::vector<Slice>();
  SliceReply reply = run_slices(call, std::move(timeline), cache_, scheduler_, budget_, effort, abandoned);
  reply.declined = !declined.empty();
  for (const Slice& slice : declined) reply.spans.push_back({slice.from});
  std::ranges::inplace_merge(reply.spans, reply.spans.end() - std::ssize(declined), {}, &Span::from);
  if (call.may_leave_out) leave_out_empty(reply, asked);
  if (!call.long_running && declined.empty() && !abandoned.stop_requested())
    forecast_.learn(call.query.shape, reply.work);
  reply.busy = effort->is_amid_work(cores(), stretch());
  reply.backlog = backlog_.count();
  reply.disk = effort->disk_work();
  // If its memory is short, so is that of its spares, and they would have to read what it sheds.
  if (warming_.has_all()) reply.toll = tolls_.own();
  seal_.apply(reply.rows);
  return encode(std::move(reply));
}

bool Worker::is_busy() const {
  const float own_stretch = stretch();
  std::lock_guard lock(mutex_);
  return std::ranges::any_of(
      efforts_, [&](const auto& each) { return each.second.is_amid_work(cores(), own_stretch); });
}

std::shared_ptr<Effort> Worker::new_effort(const SliceCall& call) {
  std::lock_guard lock(mutex_);
  const auto entry =
      efforts_.emplace(std::piecewise_construct, std::tuple(call.id), std::tie(pace_, call.stretch));
  return {&entry->second, [this, entry](Effort*) {
            std::lock_guard lock(mutex_);
            efforts_.erase(entry);
          }};
}

Bytes Worker::tell_effort(const Bytes& request, const std::stop_token&) {
  uint64_t call = 0;
  request.copy(room_in(std::span(&call, 1)).data(), sizeof call);
  const float own_stretch = stretch();
  std::lock_guard lock(mutex_);
  const auto found = efforts_.find(call);
  if (found == efforts_.end()) return encode(EffortReply());
  const Effort& effort = found->second;
  return encode(EffortReply{effort.spent(), effort.is_amid_work(cores(), own_stretch),
                            static_cast<uint32_t>(backlog_.count()), effort.disk_work()});
}

}  // namespace corrow

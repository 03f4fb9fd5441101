#include "worker/worker.h"

#include "worker/slice_job.h"

namespace corrow {

Worker::Worker(Datasets& datasets, SegmentCache& cache, Transport& transport, Seal seal, unsigned cores,
               Counters& counters)
    : datasets_(datasets),
      cache_(cache),
      seal_(seal),
      slice_calls_(counters["slice_calls"]),
      scheduler_(cores, backlog_) {
  transport.serve(std::string(kSliceMethod), std::bind_front(&Worker::work, this));
}

Bytes Worker::work(const Bytes& request, const std::stop_token& abandoned) {
  ++slice_calls_;
  const SliceCall call = decode_call(request);
  const Admission::Ticket counted = backlog_.admit(call.query.user);
  auto timeline = datasets_.resolve(call.query.dataset, call.query.snapshot);
  SliceReply reply = run_slices(call, std::move(timeline), cache_, scheduler_, abandoned);
  seal_.apply(reply.rows);
  return encode(std::move(reply));
}

}  // namespace corrow

#include "gateway/inquiries.h"

#include <atomic>
#include <future>

#include "base/threads.h"
#include "gateway/cost.h"
#include "index/joined.h"
#include "live_time/inquiry.h"

namespace corrow {
namespace {

// The work has a thread of its own, since a client that hears nothing for a while asks other nodes.
class InquiryDownload : public Download {
 public:
  InquiryDownload(Json request, std::shared_ptr<const Timeline> timeline, Admission::Ticket ticket,
                  std::shared_ptr<Meter::Share> share,
                  std::function<std::unique_ptr<Download>(const Json&)> start)
      : request_(std::move(request)),
        timeline_(std::move(timeline)),
        ticket_(std::move(ticket)),
        share_(std::move(share)),
        start_(std::move(start)) {}

  ~InquiryDownload() override { share_->meter()->cancel(); }

  std::optional<Batch> next() override {
    if (done_) return std::nullopt;
    Batch batch{.note = {{"snapshot", timeline_->snapshot}, {"cursor", "0.0"}}};
    if (timeline_->joined) batch.note["friends"] = timeline_->joined->friends();
    if (!std::exchange(started_, true)) {
      batch.note["id"] = ticket_->id;
      return batch;
    }
    if (!report_.valid()) report_ = std::async(std::launch::async, &InquiryDownload::work, this);
    done_ = report_.wait_for(kHeartbeat) == std::future_status::ready;
    if (done_ || is_stalled_) batch.note[done_ ? "done" : "stalled"] = true;
    std::lock_guard lock(mutex_);
    batch.note.update({{"step", step_}, {"progress", done_ ? 1 : progress_}, {"cost", cost_.json()}});
    if (done_) batch.note["report"] = report_.get();  // Last, since an object that grows copies all it holds.
    return batch;
  }

 private:
  Json work() {
    const Meter::Work work(*share_);
    Json report = inquire(std::move(request_), timeline_, std::bind_front(&InquiryDownload::ask, this));
    look_at_meter();
    return report;
  }

  Json ask(const Json& request, const std::function<void(const Table&)>& on_rows) {
    look_at_meter();
    const Meter::Work searching(*share_->meter());  // A search has shares of its own.
    const Cost before = cost_;
    const Duration own_before = thread_time();
    const int step = step_ + 1;
    for (const std::unique_ptr<Download> search = start_(request);;) {
      Batch batch = search->next().value();
      is_stalled_ = batch.note.contains("stalled");
      const Meter::Work keeping(*share_);
      if (on_rows) on_rows(batch.table);
      std::lock_guard lock(mutex_);
      step_ = step;
      progress_ = batch.note.value("progress", 0.0);
      cost_ = before + Cost::in(batch.note);
      cost_.cpu_seconds += (thread_time() - own_before) / 1.0s;
      if (batch.note.contains("done")) return batch.note["report"];  // A copy, which is measured.
    }
  }

  Json request_;
  const std::shared_ptr<const Timeline> timeline_;
  const Admission::Ticket ticket_;
  const std::shared_ptr<Meter::Share> share_;
  const std::function<std::unique_ptr<Download>(const Json&)> start_;
  bool started_ = false;
  bool done_ = false;
  std::atomic<bool> is_stalled_ = false;
  std::mutex mutex_;  // For the next three, which the work's thread alone changes.
  int step_ = 0;      // The searches begun. How many there will be is not known.
  double progress_ = 0;
  Cost cost_;
  std::future<Json> report_;  // Comes last, since its thread uses the others.
};

}  // namespace

std::unique_ptr<Download> inquiry_download(Json request, std::shared_ptr<const Timeline> timeline,
                                           Admission::Ticket ticket, std::shared_ptr<Meter::Share> share,
                                           std::function<std::unique_ptr<Download>(const Json&)> start) {
  return std::make_unique<InquiryDownload>(std::move(request), std::move(timeline), std::move(ticket),
                                           std::move(share), std::move(start));
}

}  // namespace corrow

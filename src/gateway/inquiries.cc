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
                  std::function<std::unique_ptr<Download>(Json)> start,
                  std::function<Admission::Ticket(size_t)> admit)
      : request_(std::move(request)),
        timeline_(std::move(timeline)),
        ticket_(std::move(ticket)),
        start_(std::move(start)),
        admit_(std::move(admit)) {}

  ~InquiryDownload() override { abandoned_.request_stop(); }

  std::optional<Batch> next() override {
    if (done_) return std::nullopt;
    Batch batch{.note = {{"snapshot", timeline_->snapshot}, {"cursor", "0.0"}}};
    if (timeline_->joined) batch.note["friends"] = timeline_->joined->friends();
    if (!std::exchange(started_, true)) {
      batch.note["id"] = ticket_->id;
      return batch;
    }
    if (!report_.valid()) report_ = std::async(std::launch::async, &InquiryDownload::work, this);
    if (report_.wait_for(kHeartbeat) == std::future_status::ready) {
      batch.note["done"] = done_ = true;
      batch.note["report"] = report_.get();
    } else if (is_stalled_) {
      batch.note["stalled"] = true;
    }
    std::lock_guard lock(mutex_);
    batch.note.update({{"step", step_}, {"progress", done_ ? 1 : progress_}, {"cost", cost_.json()}});
    return batch;
  }

 private:
  Json work() {
    return inquire(request_, timeline_, std::bind_front(&InquiryDownload::ask, this), [this](size_t rows) {
      end_if_unwanted();
      room_.reset();
      room_ = admit_(rows);
    });
  }

  Json ask(const Json& request, const std::function<void(const Table&)>& on_rows) {
    const Cost before = cost_;
    const Duration own_before = thread_time();
    const int step = step_ + 1;
    for (const std::unique_ptr<Download> search = start_(request);;) {
      end_if_unwanted();
      Batch batch = search->next().value();
      is_stalled_ = batch.note.contains("stalled");
      if (on_rows) on_rows(batch.table);
      std::lock_guard lock(mutex_);
      step_ = step;
      progress_ = batch.note.value("progress", 0.0);
      cost_ = before + Cost::in(batch.note);
      cost_.cpu_seconds += (thread_time() - own_before) / 1.0s;
      if (batch.note.contains("done")) return std::move(batch.note["report"]);
    }
  }

  void end_if_unwanted() const {
    end_if(abandoned_.get_token());
    if (ticket_->cancel.stop_requested()) fail(Fault::kConflict, "the search was cancelled");
  }

  const Json request_;
  const std::shared_ptr<const Timeline> timeline_;
  const Admission::Ticket ticket_;
  const std::function<std::unique_ptr<Download>(Json)> start_;
  const std::function<Admission::Ticket(size_t)> admit_;
  Admission::Ticket room_;
  bool started_ = false;
  bool done_ = false;
  std::atomic<bool> is_stalled_ = false;
  std::mutex mutex_;  // For the next three, which the work's thread alone changes.
  int step_ = 0;      // The searches begun. How many there will be is not known.
  double progress_ = 0;
  Cost cost_;
  std::stop_source abandoned_;
  std::future<Json> report_;  // Comes last, since its thread uses the others.
};

}  // namespace

std::unique_ptr<Download> inquiry_download(Json request, std::shared_ptr<const Timeline> timeline,
                                           Admission::Ticket ticket,
                                           std::function<std::unique_ptr<Download>(Json)> start,
                                           std::function<Admission::Ticket(size_t)> admit) {
  return std::make_unique<InquiryDownload>(std::move(request), std::move(timeline), std::move(ticket),
                                           std::move(start), std::move(admit));
}

}  // namespace corrow

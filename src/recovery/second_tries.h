#pragma once

#include "snapshots/context.h"

namespace corrow::dataset {

// Tells the appends that may have been stored before, here or by another node. Their labels can't show a
// recovery which try was committed. Safe to use from many threads.
class SecondTries {
 public:
  // Lives for as long as the append is under way.
  struct Watch {
    bool is_suspect = false;
    std::shared_ptr<void> break_in;
  };

  explicit SecondTries(Context& context) : context_(context) {}

  // Throws kInput.
  Watch watch(const Json& request);

 private:
  // The batches that this process has been sent, from the watermark on.
  struct Sent {
    std::set<std::optional<Nanos>> starts;
    std::set<std::optional<Nanos>> ends;
    std::weak_ptr<void> break_in;  // Lives while one is under way that did not follow on from the others.
  };

  Context& context_;
  std::mutex mutex_;
  std::map<std::string, Sent> datasets_;  // Those with a live run.
};

}  // namespace corrow::dataset

#pragma once

#include <functional>
#include <future>
#include <optional>

#include "base/types.h"

namespace corrow {

// A value that other nodes may be slow to give, for a caller that prefers the last one to a wait.
// For one thread at a time.
template <class Value>
class Recent {
 public:
  // Starts `find`, unless an earlier one is still running. If that takes longer than `patience`, this returns
  // the value before. Only the first call waits for as long as it takes.
  Value get(Duration patience, std::function<Value()> find) {
    if (finding_.valid()) take(0s);
    if (!finding_.valid()) finding_ = std::async(std::launch::async, std::move(find));
    if (!last_) finding_.wait();
    take(patience);
    return last_.value();
  }

 private:
  void take(Duration patience) {
    if (finding_.wait_for(patience) == std::future_status::ready) last_ = finding_.get();
  }

  std::optional<Value> last_;
  std::future<Value> finding_;
};

}  // namespace corrow

#pragma once

#include <algorithm>
#include <functional>
#include <memory>

#include "base/threads.h"

namespace corrow {

// Calls work(0) to work(count - 1) on this thread and, given `helpers`, on those of its threads that come
// free in time. So it may be called from a task of that pool. Throws what one of the calls threw.
inline void for_each_index(ThreadPool* helpers, size_t count, const std::function<void(size_t)>& work) {
  struct Shared {
    std::vector<std::packaged_task<void()>> calls;
    std::atomic<size_t> next = 0;
  };
  const auto shared = std::make_shared<Shared>();
  std::vector<std::future<void>> results;
  results.reserve(count);
  for (size_t index = 0; index < count; ++index)
    results.push_back(shared->calls.emplace_back([&work, index] { work(index); }).get_future());
  const auto take_calls = [shared, count] {
    for (size_t index = shared->next++; index < count; index = shared->next++) shared->calls[index]();
  };
  const size_t threads = helpers != nullptr ? std::min<size_t>(count, core_count()) : 1;
  for (size_t thread = 1; thread < threads; ++thread) helpers->post(take_calls);
  take_calls();
  for (const std::future<void>& result : results) result.wait();
  for (std::future<void>& result : results) result.get();
}

// The same, for a few different steps.
inline void run_all(ThreadPool* helpers, const std::vector<std::function<void()>>& steps) {
  for_each_index(helpers, steps.size(), [&](size_t index) { steps[index](); });
}

}  // namespace corrow

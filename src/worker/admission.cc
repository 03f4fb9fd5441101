#include "worker/admission.h"

#include <algorithm>
#include <ranges>

namespace corrow {

Admission::Ticket Admission::admit(const std::string& user, size_t weight) {
  weight = std::max<size_t>(1, std::min(weight, limits_.each_user));
  std::lock_guard lock(mutex_);
  size_t own = 0;
  for (auto [call, end] = calls_.equal_range(user); call != end; ++call) own += call->second.weight;
  if (own + weight > limits_.each_user)
    fail(Fault::kRetry, "user '{}' already has {} {} running through this node", user, own, kind_);
  if (weight_ + weight > limits_.all)
    fail(Fault::kRetry, "this node is already running {} {}", weight_, kind_);
  auto entry =
      calls_.emplace(user, Call{std::format("{:016x}", random_id()), user, Clock::now(), {}, weight});
  weight_ += weight;
  return {&entry->second, [this, entry](const Call*) {
            std::lock_guard lock(mutex_);
            weight_ -= entry->second.weight;
            calls_.erase(entry);
          }};
}

size_t Admission::count() const {
  std::lock_guard lock(mutex_);
  return calls_.size();
}

size_t Admission::count(const std::string& user) const {
  std::lock_guard lock(mutex_);
  return calls_.count(user);
}

size_t Admission::count_up_to(size_t each_user) const {
  std::lock_guard lock(mutex_);
  size_t total = 0;
  for (auto user = calls_.begin(); user != calls_.end(); user = calls_.upper_bound(user->first)) {
    total += std::min(calls_.count(user->first), each_user);
  }
  return total;
}

std::vector<Admission::Call> Admission::calls() const {
  std::lock_guard lock(mutex_);
  return calls_ | std::views::values | std::ranges::to<std::vector>();
}

}  // namespace corrow

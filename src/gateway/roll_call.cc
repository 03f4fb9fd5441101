#include "gateway/roll_call.h"

#include "base/broadcast.h"
#include "base/json.h"

namespace corrow {
namespace {

constexpr std::string_view kPresent = "present";
constexpr std::string_view kMissing = "missing";
constexpr size_t kCallers = 3;  // Any two may fail.
constexpr Duration kPeriod = 1s;
constexpr Duration kTimeout = 1s;
constexpr Duration kWantedFor = 15min;

}  // namespace

RollCall::RollCall(Transport& transport, const Directory& directory)
    : transport_(transport), directory_(directory) {
  transport.serve(std::string(kPresent), [](const Bytes&, const std::stop_token&) { return Bytes(); });
  transport.serve(std::string(kMissing), [this](const Bytes&, const std::stop_token&) {
    std::lock_guard lock(mutex_);
    wanted_until_ = Clock::now() + kWantedFor;
    return Json(missing_).dump();
  });
  caller_ = run_periodically("roll call", kPeriod, [this](const std::stop_token&) { call_roll(); });
}

void RollCall::call_roll() {
  std::unique_lock lock(mutex_);
  std::set<NodeId> missing;
  if (Clock::now() < wanted_until_) {
    lock.unlock();
    missing.insert_range(directory_.all() | std::views::transform(&NodeAddress::id));
    for (const auto& [node, reply] : broadcast(transport_, directory_, kPresent, {})) missing.erase(node);
    lock.lock();
  }
  missing_ = std::move(missing);
}

// The first answer counts, so that a paused caller delays nobody.
std::set<NodeId> RollCall::silent(std::span<const NodeId> serving) {
  const std::set<NodeId> callers(std::from_range, serving | std::views::take(kCallers));
  struct Answer {
    std::once_flag given;
    std::promise<std::set<NodeId>> silent;
    std::set<NodeId> otherwise;

    void give(std::set<NodeId> nodes) {
      std::call_once(given, [&] { silent.set_value(std::move(nodes)); });
    }
    ~Answer() { give(otherwise); }
  };
  auto answer = std::make_shared<Answer>();
  answer->otherwise = callers;
  auto first = answer->silent.get_future();
  for (const NodeId node : callers) {
    transport_.call(node, kMissing, {}, kTimeout, {}, [answer](const Reply& reply) mutable {
      if (reply) answer->give(Json::parse(*reply));
      answer.reset();
    });
  }
  answer.reset();
  return first.get();
}

}  // namespace corrow

#pragma once

#include "simulation/machines.h"

namespace corrow {

// Follows the one failure rule of docs/protocol.md: ask another node, from where it had got to. Throws any
// error that is not retryable, and kRetry after a minute without an answer. For one thread.
class SimulatedClient {
 public:
  SimulatedClient(const Machines& machines, uint64_t seed) : machines_(machines), random_(seed) {}

  Json action(const std::string& name, const Json& request);
  Json upload(const std::string& name, const Json& request, const Batch& batch);
  // It also leaves healthy gateways in mid-stream, at random.
  Table search(Json request);
  std::vector<Bytes> fetch(std::span<const Address> addresses);

 private:
  void retry(const std::function<void(const Api&, const Caller&)>& attempt);

  const Machines& machines_;
  std::mt19937_64 random_;
};

}  // namespace corrow

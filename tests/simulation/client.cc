#include "simulation/client.h"

#include "base/hex.h"

namespace corrow {

void SimulatedClient::retry(const std::function<void(const Api&, const Caller&)>& attempt) {
  const auto deadline = Clock::now() + 60s;
  while (true) {
    std::shared_ptr<Life> life = machines_.life(random_() % Machines::kCount);
    try {
      if (!life) fail(Fault::kRetry, "the node is down");
      attempt(life->api,
              {.user = "analyst", .role = Role::kAdmin, .gone = [&] { return life->dead.load(); }});
      if (life->dead) fail(Fault::kRetry, "the node died before it could answer");
      return;
    } catch (const Error& error) {
      const bool retryable = error.fault() == Fault::kRetry || error.fault() == Fault::kMissing || life->dead;
      if (!retryable || Clock::now() > deadline) throw;
    }
    std::this_thread::sleep_for(2ms);
  }
}

Json SimulatedClient::action(const std::string& name, const Json& request) {
  Json answer;
  retry([&](const Api& api, const Caller& caller) { answer = api.actions.at(name).run(caller, request); });
  return answer;
}

Json SimulatedClient::upload(const std::string& name, const Json& request, const Batch& batch) {
  Json answer;
  retry([&](const Api& api, const Caller& caller) {
    std::optional<Batch> unsent = batch;
    answer = api.uploads.at(name).run(caller, request, [&] { return std::exchange(unsent, std::nullopt); });
  });
  return answer;
}

Table SimulatedClient::search(Json request) {
  std::optional<Table> rows;
  retry([&](const Api& api, const Caller& caller) {
    std::unique_ptr<Download> download = api.downloads.at("search").run(caller, request);
    while (true) {
      Batch batch = download->next().value();
      rows ? rows->append(batch.table) : void(rows = batch.table);
      request["snapshot"] = batch.note["snapshot"];
      request["cursor"] = batch.note["cursor"];
      if (batch.note.contains("done")) return;
      if (batch.table.rows > 0 && random_() % 4 == 0) fail(Fault::kRetry, "the connection broke");
    }
  });
  return *rows;
}

std::vector<Bytes> SimulatedClient::fetch(std::span<const Address> addresses) {
  std::vector<Bytes> records;
  retry([&](const Api& api, const Caller& caller) {
    const auto rest = std::as_bytes(addresses.subspan(records.size()));
    const Json request = {{"addresses", to_hex({reinterpret_cast<const char*>(rest.data()), rest.size()})}};
    std::unique_ptr<Download> download = api.downloads.at("fetch").run(caller, request);
    while (std::optional<Batch> batch = download->next()) {
      for (const auto& record : batch->raw->records) records.emplace_back(record.value());
    }
  });
  return records;
}

}  // namespace corrow

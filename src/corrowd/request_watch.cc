#include "corrowd/request_watch.h"

#include <cmath>

#include "base/fault_kind.h"
#include "base/overloaded.h"
#include "base/threads.h"
#include "corrowd/abridged.h"
#include "gateway/cost.h"

namespace corrow {
namespace {

// Call only inside a catch block.
std::string_view outcome_of_error(const Caller& caller) {
  try {
    throw;
  } catch (const Overloaded&) {
    return "overloaded";
  } catch (const Json::exception&) {
    return "input";
  } catch (...) {
    const Fault fault = current_error().fault();
    return fault == Fault::kRetry && caller.gone() ? "abandoned" : kind_of(fault);
  }
}

size_t bytes_of_batch(const Batch& batch) {
  size_t bytes = batch.table.bytes();
  if (!batch.raw) return bytes;
  for (const auto& record : batch.raw->records) bytes += record.value_or("").size();
  return bytes;
}

double to_microseconds(double seconds) { return std::round(seconds * 1e6) / 1e6; }

}  // namespace

// For one thread at a time, but for describe().
class RequestWatch::Request {
 public:
  Request(RequestWatch& watch, std::string operation, const Caller& caller, const Json& request)
      : watch_(watch), operation_(std::move(operation)), caller_(caller) {
    if (operation_ != "append") request_ = abridged_request(request);
    const auto dataset = request.find("dataset");
    if (dataset != request.end() && dataset->is_string())
      dataset_ = abridged_text(dataset->get_ref<const std::string&>());
    std::lock_guard lock(watch_.mutex_);
    place_ = watch_.running_.insert(watch_.running_.end(), this);
  }
  ~Request() {
    end("abandoned");
    std::lock_guard lock(watch_.mutex_);
    watch_.running_.erase(place_);
  }

  // Charges the request with the processor time of `work`, and ends it if that throws.
  auto run(const auto& work) {
    const Duration before = thread_time();
    const auto charge = [&] { own_cpu_ = own_cpu_.load() + (thread_time() - before); };
    try {
      auto result = work();
      charge();
      return result;
    } catch (...) {
      charge();
      end(outcome_of_error(caller_), abridged_text(current_error().what()));
      throw;
    }
  }

  void see(const Batch& batch) {
    bytes_ += bytes_of_batch(batch);
    if (!batch.note.is_object()) return;
    std::lock_guard lock(mutex_);
    if (batch.note.contains("cost")) cost_ = Cost::in(batch.note);
    if (id_.empty()) id_ = batch.note.value("id", "");
    progress_ = batch.note.value("progress", progress_);
  }

  // Only the first call counts.
  void end(std::string_view outcome, const Json& error = {}) {
    if (std::exchange(has_ended_, true)) return;
    const double seconds = (Clock::now() - began_) / 1.0s;
    const Nanos now = std::chrono::system_clock::now().time_since_epoch() / 1ns;
    watch_.metrics_.count(operation_, outcome, seconds);
    if (operation_ == "append") return;
    if (operation_ == "backup" && outcome == "ok") watch_.metrics_.note_backup(now);
    using enum RequestLog::Kind;
    const RequestLog::Kind kind =
        operation_ == "search" ? kSearch : (operation_ == "fetch" ? kFetch : kAction);
    Json entry = Json::object();
    entry.get_ref<Json::object_t&>().reserve(kKeysOfEntry);  // Growing would copy all that it holds.
    entry["time"] = now;
    entry["user"] = caller_.user;
    entry["account"] = caller_.account;
    entry["node"] = watch_.self_;
    entry["operation"] = operation_;
    entry["dataset"] = dataset_;
    entry["outcome"] = outcome;
    entry["seconds"] = to_microseconds(seconds);
    entry["cpu_seconds"] = cpu_seconds();
    entry["bytes"] = bytes_;
    entry["slowest_node"] = cost_.slowest_node ? Json(*cost_.slowest_node) : Json();
    entry["slowest_seconds"] = cost_.slowest_node ? Json(to_microseconds(cost_.slowest_seconds)) : Json();
    entry["error"] = error;
    entry["request"] = request_;
    watch_.log_.add(kind, entry);
  }

  void describe(Json& searches) const {
    std::lock_guard lock(mutex_);
    if (id_.empty()) return;
    searches[id_] = {{"dataset", dataset_},
                     {"request", request_},
                     {"progress", progress_},
                     {"cpu_seconds", cpu_seconds()}};
  }

 private:
  static constexpr size_t kKeysOfEntry = 14;

  double cpu_seconds() const { return to_microseconds(cost_.cpu_seconds + own_cpu_.load() / 1.0s); }

  const Clock::time_point began_ = Clock::now();
  RequestWatch& watch_;
  const std::string operation_;
  const Caller caller_;
  Json request_;
  std::string dataset_ = "main";
  std::list<const Request*>::iterator place_;
  size_t bytes_ = 0;
  bool has_ended_ = false;
  std::atomic<Duration> own_cpu_{};
  mutable std::mutex mutex_;  // Held to change the rest.
  std::string id_;            // Of a search.
  double progress_ = 0;
  Cost cost_;
};

class RequestWatch::Followed : public Download {
 public:
  Followed(std::unique_ptr<Request> request, std::unique_ptr<Download> download)
      : request_(std::move(request)), download_(std::move(download)) {}

  std::optional<Batch> next() override {
    std::optional<Batch> batch = request_->run([this] { return download_->next(); });
    if (batch) request_->see(*batch);
    // Before the client hears of the end, so that it then finds the entry.
    if (!batch || (batch->note.is_object() && batch->note.value("done", false))) request_->end("ok");
    return batch;
  }

 private:
  const std::unique_ptr<Request> request_;
  const std::unique_ptr<Download> download_;
};

void RequestWatch::follow(Api& api) {
  const auto follow_to_answer = [this](const std::string& name, auto& operation) {
    operation.run = [this, name, inner = std::move(operation.run)](const Caller& caller, const Json& json,
                                                                   const auto&... upload) {
      Request request(*this, name, caller, json);
      Json answer = request.run([&] { return inner(caller, json, upload...); });
      request.end("ok");
      return answer;
    };
  };
  for (auto& [name, operation] : api.actions) {
    if ((operation.needs == Role::kAdmin && name != "users") || name == "cancel")
      follow_to_answer(name, operation);
  }
  if (const auto append = api.uploads.find("append"); append != api.uploads.end())
    follow_to_answer(append->first, append->second);
  for (auto& [name, operation] : api.downloads) {
    operation.run = [this, name, inner = std::move(operation.run)](const Caller& caller, const Json& json) {
      auto request = std::make_unique<Request>(*this, name, caller, json);
      auto download = request->run([&] { return inner(caller, json); });
      return std::make_unique<Followed>(std::move(request), std::move(download));
    };
  }
}

Json RequestWatch::searches() const {
  Json searches = Json::object();
  std::lock_guard lock(mutex_);
  for (const Request* request : running_) request->describe(searches);
  return searches;
}

void hide_others_searches(Json& status, const Caller& caller) {
  if (caller.role == Role::kAdmin || !status.contains("searches")) return;
  for (Json& search : status["searches"]) {
    if (search["user"] != caller.user) search["dataset"] = search["request"] = nullptr;
  }
}

}  // namespace corrow

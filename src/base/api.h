#pragma once

#include <array>
#include <functional>
#include <map>
#include <stop_token>

#include "base/decimals.h"
#include "base/json.h"
#include "base/table.h"

namespace corrow {

// Each role includes those before it.
enum class Role { kRead, kWrite, kAdmin };
inline std::string_view role_name(Role role) {
  return std::array{"read", "write", "admin"}.at(std::to_underlying(role));
}

class Meter;

struct Caller {
  std::string user;
  Role role = Role::kRead;
  // Whether the client has hung up. It may be asked until the operation, or its download, has ended.
  std::function<bool()> gone = [] { return false; };
  // Shows a client that waits for an upload's answer that the work is getting on. Any thread may call it.
  std::function<void()> working = [] {};
  // An action calls this once before it builds an answer that grows with the data, with the memory that it
  // and its text will take. It waits for room, or throws kRetry.
  std::function<void(size_t bytes)> make_room = [](size_t) {};
  std::vector<std::string> datasets;  // Patterns for the user's own: see base/rights.h.
  uint64_t quota = 0;                 // In bytes, for those together; 0 for none.
  std::string account;                // Tells the user from a later one of the same name.
  // Whether no restriction hides that dataset or published name from them now. It takes a view of the
  // catalog.
  std::function<bool(const std::string& dataset)> may_read = [](const std::string&) { return false; };
  // The request's own, from its arrival at the client port. Use meter_of().
  std::shared_ptr<Meter> meter;
  // A download whose batches have no columns may send one with this note before it exists, as a sign of life.
  std::function<void(const Json& note)> announce = [](const Json&) {};
};

// A new one with memory of its own, if the request did not come through a port.
std::shared_ptr<Meter> meter_of(const Caller& caller);

// Rows travelling between a client and a gateway. Raw records are the column `raw` on the wire.
struct Batch {
  Table table;
  std::optional<RawColumn> raw;
  Json note;  // Travels as the batch's metadata, unless null.
  Decimals decimals;
  std::vector<std::string> timestamps;  // The uploaded columns whose type gave their unit of time.
};

// The client's next batch; nullopt once it has ended its upload on purpose. Throws kRetry if it was cut off.
using Upload = std::function<std::optional<Batch>()>;

// A download that has nothing to send for this long sends an empty batch, as a sign of life.
inline constexpr Duration kHeartbeat = 250ms;

// Batches for a client, pulled as it reads. There is at least one, and all have the same schema.
class Download {
 public:
  virtual ~Download() = default;
  virtual std::optional<Batch> next() = 0;
};

// The operations of docs/protocol.md, by name, free of any wire format. Each part of the system adds its
// own at start-up. An operation may block, runs on many threads at once, and reports failure by Error;
// a JSON type or key error that escapes from it is reported as bad input.
struct Api {
  template <class Signature>
  struct Operation {
    Role needs;
    std::function<Signature> run;
    bool or_owner = false;  // A user with a lesser role may do it in a dataset of their own.
    // Unless this is set, it is refused if the request's `dataset` is hidden from the caller. If it is, the
    // operation itself must leave out whatever is hidden.
    bool hides_itself = false;
  };
  template <class Signature>
  using Operations = std::map<std::string, Operation<Signature>, std::less<>>;

  Operations<Json(const Caller&, const Json& request)> actions;
  Operations<Json(const Caller&, const Json& request, const Upload&)> uploads;
  Operations<std::unique_ptr<Download>(const Caller&, const Json& request)> downloads;
};

}  // namespace corrow

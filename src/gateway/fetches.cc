#include "gateway/fetches.h"

#include <atomic>
#include <cstring>

#include "base/hex.h"
#include "base/meter.h"
#include "base/threads.h"
#include "gateway/cost.h"

namespace corrow {
namespace {

constexpr size_t kMaxAddresses = 65536;
// Batches are smaller and fewer while the node has no memory to spare.
constexpr size_t kBatchBytes = 4 << 20, kLeastBatchBytes = 256 << 10;
constexpr size_t kBatchesAhead = 4;
// One waits to be sent, one is being sent, and that is also encrypted.
constexpr size_t kBatchesBehind = 3;
// Sooner than a client would ask a second gateway, which would read every record again.
constexpr Duration kQueuedNotice = 50ms;
constexpr Duration kQueuedFor = 300ms;

std::vector<Address> parse_addresses(const Json& request, const Seal& seal) {
  const std::optional<Bytes> bytes = from_hex(request.at("addresses").get_ref<const std::string&>());
  if (!bytes || bytes->size() % sizeof(Address) != 0) {
    fail(Fault::kInput, "addresses: each address is {} hexadecimal digits", 2 * sizeof(Address));
  }
  std::vector<Address> addresses(bytes->size() / sizeof(Address));
  if (addresses.size() > kMaxAddresses) {
    fail(Fault::kInput, "addresses: one request may have at most {}; ask in several", kMaxAddresses);
  }
  std::ranges::copy(*bytes, reinterpret_cast<char*>(addresses.data()));
  for (size_t i = 0; i < addresses.size(); ++i) {
    if (!seal.holds(addresses[i])) {
      fail(Fault::kInput, "address {} was not issued by this cluster, or has been altered", i);
    }
  }
  return addresses;
}

size_t length_of(std::span<const Address> addresses) {
  size_t bytes = 0;
  for (const Address& address : addresses) bytes += address.length;
  return bytes;
}

// A small last batch of a large fetch would pass for a small read, which is hedged sooner.
size_t even_batch_bytes(std::span<const Address> addresses) {
  const size_t bytes = length_of(addresses);
  return std::max(kBatchBytes, bytes / std::max<size_t>(1, bytes / kBatchBytes) + 1);
}

Batch empty_batch() { return {.table = Table::zeros({{"address", Type::kAddress}}), .raw = RawColumn()}; }

Batch read_batch(ObjectReader& reader, std::vector<Address> addresses, ReadManner manner) {
  const Duration cpu_before = thread_time();
  Cost cost;
  manner.waited = [&cost](NodeId node, Duration time) { cost.waited_for(node, time / 1.0s); };
  Batch batch = empty_batch();
  batch.table.rows = addresses.size();
  batch.table.columns[0].data.assign(reinterpret_cast<const char*>(addresses.data()),
                                     addresses.size() * sizeof(Address));
  auto buffer = std::make_shared_for_overwrite<char[]>(length_of(addresses));
  std::vector<std::span<char>> places;
  char* next = buffer.get();
  for (Address& address : addresses) {
    address.seal = 0;
    places.emplace_back(next, address.length);
    batch.raw->records.emplace_back(std::string_view(next, address.length));
    next += address.length;
  }
  reader.read_many(addresses, places, manner);
  batch.raw->owner = std::move(buffer);
  cost.cpu_seconds = (thread_time() - cpu_before) / 1.0s;
  batch.note = {{"cost", cost.json()}};
  return batch;
}

class Fetch : public Download {
 public:
  using Guard = std::function<void(std::span<const Address>)>;

  Fetch(std::vector<Address> addresses, bool bulk, ObjectReader& reader, ThreadPool& threads, Guard guard,
        Admission::Ticket ticket, std::shared_ptr<Meter> meter)
      : addresses_(std::move(addresses)),
        batch_bytes_(even_batch_bytes(addresses_)),
        manner_{bulk, [queued = queued_] { *queued = Clock::now(); }},
        reader_(reader),
        threads_(threads),
        guard_(std::move(guard)),
        ticket_(std::move(ticket)),
        meter_(std::move(meter)) {
    listed_.resize(addresses_.size() * sizeof(Address));
  }

  std::optional<Batch> next() override {
    // The first batch goes out before any work, to show the client that this node is alive.
    if (!std::exchange(started_, true)) return empty_batch();
    if (behind_.size() == kBatchesBehind) behind_.pop_front();
    while (ahead_.size() < kBatchesAhead && asked_ < addresses_.size() && read_ahead()) {
    }
    if (ahead_.empty()) return std::nullopt;
    for (const auto start = Clock::now();
         ahead_.front().batch.wait_for(kQueuedNotice) != std::future_status::ready;) {
      Batch sign = empty_batch();
      if (Clock::now() - queued_->load() < kQueuedFor) sign.note = {{"queued", true}};
      if (!sign.note.is_null() || Clock::now() - start >= kHeartbeat) return sign;
    }
    guard_(ahead_.front().addresses);  // Again, since a slow client may come long after the read.
    Batch batch = ahead_.front().batch.get();
    behind_.push_back(std::move(ahead_.front().share));
    ahead_.pop_front();
    cost_ = cost_ + Cost::in(batch.note);
    batch.note["cost"] = cost_.json();
    return batch;
  }

 private:
  struct Ahead {
    std::span<const Address> addresses;
    std::shared_ptr<Meter::Share> share;
    std::future<Batch> batch;
  };

  // The next records, as far as the one that fills so many bytes.
  std::span<const Address> next_records(size_t bytes) const {
    size_t end = asked_;
    for (size_t taken = 0; end < addresses_.size() && taken < bytes;) taken += addresses_[end++].length;
    return std::span(addresses_).subspan(asked_, end - asked_);
  }

  // False if it is not needed yet, and there is no memory to spare for it.
  bool read_ahead() {
    std::span own = next_records(batch_bytes_);
    const auto share = std::make_shared<Meter::Share>(meter_);
    if (const size_t spare = share->resize(0, length_of(own)); spare < length_of(own)) {
      if (!ahead_.empty()) return false;
      own = next_records(std::max(spare, kLeastBatchBytes));
      share->resize(length_of(own) - spare, spare);
    }
    asked_ += own.size();
    ahead_.emplace_back(own, share,
                        threads_.submit([&reader = reader_, guard = guard_, share, manner = manner_,
                                         addresses = std::vector(std::from_range, own)]() mutable {
                          guard(addresses);
                          return read_batch(reader, std::move(addresses), manner);
                        }));
    return true;
  }

  const std::vector<Address> addresses_;
  const size_t batch_bytes_;
  // When a read last waited for a busy disk.
  const std::shared_ptr<std::atomic<Clock::time_point>> queued_ =
      std::make_shared<std::atomic<Clock::time_point>>();
  const ReadManner manner_;
  ObjectReader& reader_;
  ThreadPool& threads_;
  const Guard guard_;
  const Admission::Ticket ticket_;
  const std::shared_ptr<Meter> meter_;
  Meter::Share listed_{meter_};
  size_t asked_ = 0;
  Cost cost_;
  std::deque<Ahead> ahead_;
  std::deque<std::shared_ptr<Meter::Share>> behind_;
  bool started_ = false;
};

}  // namespace

// Only a hint, since any node serves any record. Those of a recoded volume lie all over.
Json Fetches::holders(const Json& request) const {
  const auto roster = roster_();
  Json holders = Json::array();
  for (const Address& address : parse_addresses(request, seal_)) {
    Json& nodes = holders.emplace_back(Json::array());
    const cluster::VolumePtr volume = cluster::find_volume(catalog_.view(), address.volume);
    if (!volume || cluster::is_recoded(*volume)) continue;
    for (int slot = 0; slot < volume->slots_size(); ++slot) {
      const NodeId node = cluster::source_of(volume->slots(slot), address.object);
      if (cluster::fragment_in_slot(*volume, slot) != address.fragment || !(*roster)[node].up) continue;
      if (const auto found = directory_.find(node))
        nodes.push_back(std::format("{}:{}", found->host, found->client_port));
    }
  }
  return {{"holders", std::move(holders)}};
}

void Fetches::add_operations(Api& api) {
  api.actions["holders"] = {Role::kRead,
                            [this](const Caller&, const Json& request) { return holders(request); }};
  api.actions["holders"].hides_itself = true;
  api.downloads["fetch"] = {Role::kRead, [this](const Caller& caller, const Json& request) {
                              const bool bulk = request.value("bulk", false);
                              return std::make_unique<Fetch>(
                                  parse_addresses(request, seal_), bulk, reader_, threads_,
                                  std::bind_front(std::cref(guard_), std::ref(threads_), caller),
                                  (bulk ? bulk_admission_ : admission_).admit(caller.user), meter_of(caller));
                            }};
  api.downloads["fetch"].hides_itself = true;
}

}  // namespace corrow

#pragma once

#include <atomic>
#include <memory>
#include <stop_token>

#include "base/request_memory.h"
#include "base/steps.h"

namespace corrow {

// One request's account on one node, from its arrival to its last batch: whose it is, whether it is still
// wanted, and the memory that it holds. Safe to use from many threads. See journal/decisions/the-meter.md.
class Meter {
 public:
  // A client's request waits for memory, and then fails with kRetry. A call from another node runs on the
  // scheduler's threads, which must not wait, so it throws this at once.
  struct NoRoom : Error {
    explicit NoRoom(size_t its_bytes) : Error(Fault::kRetry, "the node has no memory"), bytes(its_bytes) {}
    size_t bytes;  // That the call needed in all.
  };
  enum class From : uint8_t { kClient, kNode };

  // `gone` says whether the caller has hung up. Any thread that works for the request may ask it.
  Meter(std::shared_ptr<RequestMemory> memory, std::string user, std::function<bool()> gone,
        From from = From::kClient);
  Meter(const Meter&) = delete;
  Meter& operator=(const Meter&) = delete;
  ~Meter();

  // Call it before other threads have the meter.
  void cancel_by(std::stop_source source) { stop_ = std::move(source); }
  void cancel() { stop_.request_stop(); }
  // Throws kConflict after a cancel, and kRetry if the caller has gone.
  void require_wanted();

  // Throws kInput if no request may have so much.
  void require_within_limit(size_t bytes) const;
  // Waits until the request has this much, or else all that one may have, and keeps it for its shares.
  void reserve(size_t bytes);

  // Some of the request's memory. For one thread at a time.
  class Share {
   public:
    explicit Share(std::shared_ptr<Meter> meter) : meter_(std::move(meter)) {}
    Share(const Share&) = delete;
    Share& operator=(const Share&) = delete;
    ~Share();

    const std::shared_ptr<Meter>& meter() const { return meter_; }
    size_t bytes() const { return needed_ + spare_; }
    // Call it before allocating. Returns how many of the `spare` bytes it has taken beside those `needed`.
    // Throws kInput beyond the limit of one request.
    size_t resize(size_t needed, size_t spare = 0);

   private:
    friend class Meter;

    // For what is allocated already. Freeing what other threads allocated earns no credit.
    void add(int64_t more);

    const std::shared_ptr<Meter> meter_;
    size_t needed_ = 0;
    size_t spare_ = 0;
  };

  // While it lives, its thread works for a request, and each look_at_meter() ends the work if that is no
  // longer wanted. The innermost applies.
  class Work {
   public:
    // For the node's own work, which other requests may wait for or use. Nothing ends it.
    Work() : Work(nullptr, nullptr, nullptr) {}
    // For work that passes memory to and from other threads, and so must resize its shares itself.
    explicit Work(Meter& meter) : Work(&meter, nullptr, nullptr) {}
    // What the thread allocates, less what it frees, is added to `share`. Each look also calls `on_look`.
    explicit Work(Share& share, std::function<void()> on_look = nullptr)
        : Work(share.meter().get(), &share, std::move(on_look)) {}
    Work(const Work&) = delete;
    Work& operator=(const Work&) = delete;
    ~Work();

   private:
    friend void look_at_meter();

    Work(Meter* meter, Share* share, std::function<void()> on_look);
    void measure();
    void look();

    Meter* const meter_;
    Share* const share_;
    const std::function<void()> on_look_;
    Work* const outer_;
    int64_t measured_at_;
  };

  // `allocated` gives the bytes that the calling thread has allocated, less those that it has freed. Without
  // one, a Work measures nothing.
  static void measure_by(int64_t (*allocated)());

 private:
  // Makes the account cover the shares and the reserve. Unless it `may_fail`, it only gives back.
  void settle(bool may_fail);

  const std::shared_ptr<RequestMemory> memory_;
  const std::function<bool()> gone_;
  std::stop_source stop_;
  std::atomic<Clock::time_point> asked_if_gone_;
  std::atomic<size_t> in_shares_ = 0;
  std::atomic<size_t> reserved_ = 0;
  std::atomic<size_t> drawn_ = 0;  // As in `account_`.
  std::mutex drawing_;
  RequestMemory::Account account_;
};

}  // namespace corrow

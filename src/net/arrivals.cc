#include "net/arrivals.h"

#include <algorithm>
#include <ranges>

#include "base/threads.h"

namespace corrow {
namespace {

constexpr Duration kLookEvery = 5ms;  // A connection brings at most 10 MB meanwhile.
constexpr Duration kKeepSocketFor = 1s;
constexpr int64_t kSmall = 1 << 20;    // Never refused.
constexpr int64_t kPartForOthers = 8;  // One large message leaves them this part of all.

}  // namespace

Arrivals::Arrivals(size_t bytes, uint16_t port, std::function<size_t()> borrowed)
    : total_(static_cast<int64_t>(bytes)),
      port_(port),
      borrowed_(std::move(borrowed)),
      thread_(std::bind_front(&Arrivals::watch, this)) {}

Arrivals::Message::Message(Arrivals& arrivals, const std::string& peer, Refuse refuse) : arrivals_(arrivals) {
  const std::lock_guard lock(arrivals.mutex_);
  connection_ = arrivals.connections_.try_emplace(peer).first;
  std::list<Read>& reads = connection_->second.reads;
  read_ = reads.insert(reads.end(), {std::move(refuse)});
  arrivals.begun_.notify_one();
}

Arrivals::Message::~Message() {
  const std::lock_guard lock(arrivals_.mutex_);
  if (bytes_) {
    arrivals_.whole_ -= static_cast<int64_t>(*bytes_);
    return;
  }
  // What had come of it is gone, and must not count against the connection's other calls.
  if (!read_->refused && read_->start && connection_->second.undelivered - *read_->start > kSmall)
    for (Read& other : connection_->second.reads) other.start.reset();
  end_read();
}

void Arrivals::Message::is_whole(size_t bytes) {
  const std::lock_guard lock(arrivals_.mutex_);
  bytes_ = bytes;
  arrivals_.whole_ += static_cast<int64_t>(bytes);
  connection_->second.delivered += static_cast<int64_t>(bytes);
  end_read();
}

void Arrivals::Message::end_read() {
  connection_->second.reads.erase(read_);
  connection_->second.last_read = Clock::now();
}

void Arrivals::watch(const std::stop_token& stop) {
  const auto is_reading = [this] {
    return std::ranges::any_of(connections_, [](const auto& entry) { return !entry.second.reads.empty(); });
  };
  while (sleep_for(kLookEvery, stop)) {
    std::unique_lock lock(mutex_);
    std::erase_if(connections_, [now = Clock::now()](const auto& entry) {
      return entry.second.reads.empty() && now - entry.second.last_read > kKeepSocketFor;
    });
    if (!is_reading()) {
      begun_.wait_for(lock, stop, kKeepSocketFor, is_reading);
      continue;  // Most messages are whole by the next look.
    }
    find_sockets(lock);
    make_room();
  }
}

// It goes through all the process's files, so calls don't wait for it.
void Arrivals::find_sockets(std::unique_lock<std::mutex>& lock) {
  std::vector<std::string> peers;
  for (const auto& [peer, connection] : connections_)
    if (!connection.socket && !connection.reads.empty()) peers.push_back(peer);
  for (const std::string& peer : peers) {
    lock.unlock();
    auto socket = std::make_shared<const ClientSocket>(peer, port_);
    lock.lock();
    if (const auto found = connections_.find(peer); found != connections_.end())
      found->second.socket = std::move(socket);
  }
}

void Arrivals::make_room() {
  std::vector<std::pair<int64_t, Connection*>> arriving;
  for (Connection& connection : connections_ | std::views::values) {
    if (!connection.socket || connection.reads.empty()) continue;
    const std::optional<uint64_t> received = connection.socket->bytes_received();
    if (!received) {
      connection.socket.reset();  // The client may use its port again.
      continue;
    }
    connection.undelivered = static_cast<int64_t>(*received) - connection.delivered;
    int64_t bytes = 0;
    for (Read& read : connection.reads) {
      if (!read.start) read.start = connection.undelivered;
      if (!read.refused) bytes = std::max(bytes, connection.undelivered - *read.start);
    }
    if (bytes > kSmall) arriving.emplace_back(bytes, &connection);
  }
  if (arriving.empty()) return;

  // The furthest goes first, so that one always gets through, and then the smallest.
  const int64_t for_others = total_ / kPartForOthers;
  int64_t room = std::max(total_ - whole_ - static_cast<int64_t>(borrowed_()), for_others);
  std::ranges::sort(arriving);
  if (arriving.back().first <= room - for_others) std::ranges::rotate(arriving, arriving.end() - 1);
  for (const auto [bytes, connection] : arriving) {
    int64_t kept = bytes;
    if (bytes > room) {
      // Calls that share a connection get equal parts of it, and one of those may fit.
      const int64_t part = bytes / std::ranges::count(connection->reads, false, &Read::refused);
      kept = 0;
      for (Read& read : connection->reads) {
        if (read.refused) continue;
        if (kept == 0 && part <= room) {
          read.start = connection->undelivered - (kept = part);
        } else {
          read.refused = true;
          read.refuse(part > total_);
        }
      }
    }
    room -= kept;
  }
}

}  // namespace corrow

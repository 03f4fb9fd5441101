#include "corrowd/kept_lines.h"

#include <spdlog/spdlog.h>

#include <deque>
#include <fstream>
#include <ranges>

#include "base/threads.h"

namespace corrow {

struct KeptLines::State {
  static constexpr Duration kPeriod = 1s;

  const std::filesystem::path file;
  const size_t most_bytes;

  std::mutex mutex;
  std::deque<Line> lines;
  size_t bytes = 0;
  size_t unwritten = 0;  // Lines. It counts those too that were dropped meanwhile.

  // The writer's own.
  size_t file_bytes = 0;
  bool is_torn = false;  // The file may end in a part of a line, or lack some.
  bool has_warned = false;

  // The oldest line may straddle the limit, so that the lines themselves show that it was reached.
  void keep(std::string line) {
    bytes += line.size() + 1;
    lines.push_back(std::make_shared<const std::string>(std::move(line)));
    while (bytes - lines.front()->size() - 1 >= most_bytes) {
      bytes -= lines.front()->size() + 1;
      lines.pop_front();
    }
  }

  void read() {
    std::ifstream in(file, std::ios::binary);
    for (std::string line; std::getline(in, line);) {
      file_bytes += line.size() + 1;
      is_torn = in.eof();
      if (!is_torn) keep(std::move(line));
    }
    is_torn |= in.bad();
  }

  void write() {
    std::unique_lock lock(mutex);
    if (unwritten == 0 && !is_torn) return;
    const bool anew = is_torn || unwritten > lines.size() || file_bytes > most_bytes + most_bytes / 2;
    const std::vector<Line> due(anew ? lines.begin() : lines.end() - std::ptrdiff_t(unwritten), lines.end());
    unwritten = 0;
    lock.unlock();

    namespace fs = std::filesystem;
    std::error_code error;
    if (fs::create_directory(file.parent_path(), error))
      fs::permissions(file.parent_path(), fs::perms::owner_all, error);
    const fs::path target = anew ? fs::path(file) += ".new" : file;
    std::ofstream out(target, std::ios::binary | (anew ? std::ios::trunc : std::ios::app));
    if (anew) file_bytes = 0;
    for (const Line& line : due) {
      out << *line << '\n';
      file_bytes += line->size() + 1;
    }
    out.close();
    if (out && anew) fs::rename(target, file, error);
    is_torn = !out || error;
    if (is_torn && !has_warned)
      spdlog::warn("can't write {}; its lines are kept in memory meanwhile", file.string());
    has_warned = is_torn;
  }
};

KeptLines::KeptLines(std::filesystem::path file, size_t most_bytes)
    : state_(std::make_shared<State>(std::move(file), most_bytes)) {
  state_->read();
  std::packaged_task<void(std::stop_token)> write([state = state_](const std::stop_token& stop) {
    while (sleep_for(State::kPeriod, stop)) state->write();
    state->write();
  });
  written_ = write.get_future();
  writer_ = std::jthread(std::move(write));
}

KeptLines::~KeptLines() {
  writer_.request_stop();
  if (written_.wait_for(1s) != std::future_status::ready) writer_.detach();
}

void KeptLines::add(std::string line) {
  std::lock_guard lock(state_->mutex);
  state_->keep(std::move(line));
  ++state_->unwritten;
}

std::vector<KeptLines::Line> KeptLines::all() const {
  std::lock_guard lock(state_->mutex);
  return {std::from_range, state_->lines};
}

bool KeptLines::is_full() const {
  std::lock_guard lock(state_->mutex);
  return state_->bytes >= state_->most_bytes;
}

}  // namespace corrow

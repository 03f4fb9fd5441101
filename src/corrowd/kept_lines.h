#pragma once

#include <filesystem>
#include <future>
#include <memory>
#include <thread>
#include <vector>

namespace corrow {

// The latest lines of a log, up to a number of bytes. They are in memory, and a thread copies them to a file
// for the next start. So only the constructor waits for the disk. The file is cut back as it grows, and
// is never synced. Safe to use from many threads.
class KeptLines {
 public:
  using Line = std::shared_ptr<const std::string>;

  KeptLines(std::filesystem::path file, size_t most_bytes);
  // Gives the disk a second for the last lines.
  ~KeptLines();

  // `line` has no newline.
  void add(std::string line);
  // Oldest first.
  std::vector<Line> all() const;
  // Whether older ones may have been dropped, also before this start.
  bool is_full() const;

 private:
  struct State;

  const std::shared_ptr<State> state_;
  std::future<void> written_;
  std::jthread writer_;
};

}  // namespace corrow

#include <malloc.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>
#include <sys/resource.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <csignal>
#include <fstream>

#include "base/exit.h"
#include "base/threads.h"
#include "corrowd/daemon.h"
#include "net/grpc_threads.h"

namespace corrow {
namespace {

// Must run before any thread starts. Returns the signals that stop the node.
sigset_t prepare_process() {
  spdlog::set_default_logger(spdlog::stderr_logger_mt("corrowd"));
  spdlog::set_pattern("%Y-%m-%dT%H:%M:%S.%eZ %l %v", spdlog::pattern_time_type::utc);

  // A node holds two connections for each of its peers.
  rlimit files{};
  getrlimit(RLIMIT_NOFILE, &files);
  files.rlim_cur = files.rlim_max;
  setrlimit(RLIMIT_NOFILE, &files);

  // Batches of a few megabytes come and go all the time, and fresh pages from the kernel cost more than
  // filling them.
  mallopt(M_MMAP_THRESHOLD, 32 << 20);
  mallopt(M_TRIM_THRESHOLD, 64 << 20);
  // Each arena keeps free memory of its own, and more arenas than cores gain nothing.
  mallopt(M_ARENA_MAX, static_cast<int>(std::min(core_count(), 8U)));

  std::signal(SIGPIPE, SIG_IGN);
  std::signal(SIGXFSZ, SIG_IGN);
  sigset_t stop;
  sigemptyset(&stop);
  sigaddset(&stop, SIGTERM);
  sigaddset(&stop, SIGINT);
  pthread_sigmask(SIG_BLOCK, &stop, nullptr);
  return stop;
}

// False if a signal came first.
bool join(Daemon& daemon, const sigset_t& stop) {
  constexpr timespec kPause{.tv_nsec = 100'000'000};
  std::string last_reason;
  do {
    try {
      daemon.join();
      return true;
    } catch (const Error& error) {
      if (error.fault() != Fault::kRetry) throw;
      if (std::exchange(last_reason, error.what()) != error.what()) spdlog::info("waiting: {}", error.what());
    }
  } while (sigtimedwait(&stop, nullptr, &kPause) < 0);
  return false;
}

// The process's own resident memory that is not in use: mostly what the allocator keeps of freed blocks.
int64_t idle_bytes() {
  int64_t size = 0;
  int64_t resident = 0;
  int64_t shared = 0;
  std::ifstream("/proc/self/statm") >> size >> resident >> shared;
  const struct mallinfo2 heap = mallinfo2();
  return (resident - shared) * sysconf(_SC_PAGESIZE) - static_cast<int64_t>(heap.uordblks + heap.hblkhd);
}

// Until a signal comes. Memory that a load has left free goes back to the kernel, for the page cache.
void serve(const sigset_t& stop) {
  constexpr timespec kPause{.tv_sec = 5};
  constexpr int64_t kMostIdleBytes = 64 << 20;
  malloc_trim(0);  // The listing of the catalog has come and gone.
  while (sigtimedwait(&stop, nullptr, &kPause) < 0) {
    if (idle_bytes() > kMostIdleBytes) malloc_trim(0);
  }
}

int run(const std::string& file) {
  const sigset_t stop = prepare_process();
  try {
    Config config = read_config(file);
    size_grpc_for(config.node.cores);
    Daemon daemon(std::move(config));
    if (join(daemon, stop)) {
      spdlog::info("serving");
      serve(stop);
    }
    spdlog::info("stopping");
    return 0;
  } catch (...) {
    const Error error = current_error();
    spdlog::critical("{}", error.what());
    return error.fault() == Fault::kInput ? 2 : 1;
  }
}

}  // namespace
}  // namespace corrow

int main(int argc, char** argv) {
  CLI::App app("Runs one Corrow node in the foreground, until SIGTERM.");
  std::string file;
  app.add_option("file", file, "The node's configuration, as written by `corrow up` or `corrow init`")
      ->required();
  CLI11_PARSE(app, argc, argv);
  corrow::exit_without_teardown(corrow::run(file));
}

#include <jemalloc/jemalloc.h>
#include <malloc.h>
#include <sched.h>
#include <spdlog/cfg/env.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>
#include <sys/resource.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <csignal>
#include <cstdio>

#include "base/exit.h"
#include "base/meter.h"
#include "base/pages.h"
#include "base/release.h"
#include "base/threads.h"
#include "corrowd/daemon.h"
#include "corrowd/freed_memory.h"
#include "etcd/version.h"
#include "net/grpc_threads.h"

// Freed memory is kept for some seconds, since fresh pages cost more than filling them. A thread of
// jemalloc's then gives it back to the kernel, a little at a time, and holds no lock that a search needs
// meanwhile.
const char* malloc_conf;

namespace {

// Each arena keeps its own freed memory, so a machine with one core gets one. By default freed
// memory serves no block of under a 64th its size, so the pieces of a scan, once merged, were never used
// again. Nothing here may allocate, as core_count() does, or jemalloc starts with its defaults.
void configure_allocator() {
  constexpr unsigned kMostArenas = 4;
  cpu_set_t cores;
  sched_getaffinity(0, sizeof cores, &cores);
  static std::array<char, 128> text;
  std::snprintf(text.data(), text.size(),
                "background_thread:true,max_background_threads:1,narenas:%u,oversize_threshold:%zu,"
                "lg_extent_max_active_fit:16",
                std::min<unsigned>(CPU_COUNT(&cores), kMostArenas), corrow::kMappedApart);
  malloc_conf = text.data();
}

// jemalloc reads its settings at the first allocation, which the libraries make before main().
[[gnu::used, gnu::section(".preinit_array")]] void (*const kBeforeLibraries)() = configure_allocator;

}  // namespace

// conda-forge's jemalloc lacks this one, and would be given the C library's blocks to free.
extern "C" void* aligned_alloc(size_t alignment, size_t size) noexcept { return memalign(alignment, size); }

namespace corrow {
namespace {

// The node sends itself this to start afresh.
constexpr int kAfresh = SIGUSR1;

// Must run before any thread starts. Returns the signals that stop the node.
sigset_t prepare_process() {
  spdlog::set_default_logger(spdlog::stderr_logger_mt("corrowd"));
  spdlog::set_pattern("%Y-%m-%dT%H:%M:%S.%eZ %l %v", spdlog::pattern_time_type::utc);
  spdlog::cfg::load_env_levels();

  // A node holds two connections for each of its peers.
  rlimit files{};
  getrlimit(RLIMIT_NOFILE, &files);
  files.rlim_cur = files.rlim_max;
  setrlimit(RLIMIT_NOFILE, &files);

  std::signal(SIGPIPE, SIG_IGN);
  std::signal(SIGXFSZ, SIG_IGN);
  sigset_t stop;
  sigemptyset(&stop);
  sigaddset(&stop, SIGTERM);
  sigaddset(&stop, SIGINT);
  sigaddset(&stop, kAfresh);
  pthread_sigmask(SIG_BLOCK, &stop, nullptr);
  return stop;
}

std::atomic<bool> replaced = false;

void stop_as_replaced() {
  replaced = true;
  kill(getpid(), SIGTERM);
}

// Returns the signal that ends it.
int serve(Daemon& daemon, const sigset_t& stop) {
  constexpr timespec kPause{.tv_nsec = 100'000'000};
  int signal = 0;
  for (std::string last_reason;;) {
    try {
      daemon.join(stop_as_replaced);
      break;
    } catch (const Error& error) {
      if (error.fault() != Fault::kRetry) throw;
      if (std::exchange(last_reason, error.what()) != error.what()) spdlog::info("waiting: {}", error.what());
    }
    if (signal = sigtimedwait(&stop, nullptr, &kPause); signal > 0) return signal;
  }
  spdlog::info("serving");
  while (signal <= 0) signal = sigwaitinfo(&stop, nullptr);
  return signal;
}

int run(const std::string& file) {
  const sigset_t stop = prepare_process();
  try {
    Config config = read_config(file);
    size_grpc_for(config.node.cores);
    keep_freed_stretches();
    Meter::measure_by(allocated_by_thread);
    const std::jthread returning = return_freed_memory_beyond(usable_memory() / 3 * 2);
    config.etcd.series = etcd::installed_series();
    config.etcd.outdated = [] { kill(getpid(), kAfresh); };
    std::optional<Daemon> daemon(config);
    // In this process, which can vouch for its member's disk. A new one could not, and the quorum may need
    // it.
    while (serve(*daemon, stop) == kAfresh && !replaced) {
      config.etcd.resume = daemon->close();
      config.nodes = daemon->known_nodes();
      daemon.emplace(config);
    }
    // Started again by systemd, it would replace its successor.
    if (replaced)
      fail(Fault::kInput,
           "another process has taken over this node, or it has been removed; leave this one stopped");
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
  app.set_version_flag("--version", std::format("corrowd {}", corrow::this_release().name));
  CLI11_PARSE(app, argc, argv);
  corrow::exit_without_teardown(corrow::run(file));
}

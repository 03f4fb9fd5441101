#include "etcd/process.h"

#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <cstring>
#include <future>

#include "base/error.h"

namespace corrow::etcd {
namespace {

std::vector<char*> c_strings(const std::vector<std::string>& strings) {
  std::vector<char*> pointers;
  for (const std::string& text : strings) pointers.push_back(const_cast<char*>(text.c_str()));
  pointers.push_back(nullptr);
  return pointers;
}

// posix_spawn can't ask for a signal at the parent's death, and fork would copy a large node's page tables.
// Returns the child, or -errno.
pid_t spawn(char* const* command, char* const* environment) {
  const pid_t parent = getpid();
  sigset_t none;
  sigemptyset(&none);
  volatile int failure = 0;
  const pid_t child = vfork();  // NOLINT(bugprone-unsafe-functions)
  if (child == 0) {
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    sigprocmask(SIG_SETMASK, &none, nullptr);
    closefrom(STDERR_FILENO + 1);
    if (getppid() == parent) execvpe(command[0], command, environment);
    failure = errno;
    _exit(127);
  }
  if (child < 0) return -errno;
  if (failure == 0) return child;
  waitpid(child, nullptr, 0);
  return -failure;
}

}  // namespace

Process::Process(const std::vector<std::string>& command, const std::vector<std::string>& environment) {
  std::promise<pid_t> spawned;
  auto id = spawned.get_future();
  parent_ = std::jthread([&, this, spawned = std::move(spawned)]() mutable {
    const pid_t child = spawn(c_strings(command).data(), c_strings(environment).data());
    spawned.set_value(child);
    if (child < 0) return;
    // The child is reaped only by the destructor, so that its id can't be reused before the kill.
    siginfo_t end{};
    while (waitid(P_PID, child, &end, WEXITED | WNOWAIT) != 0 && errno == EINTR) {
    }
    succeeded_ = end.si_code == CLD_EXITED && end.si_status == 0;
    running_ = false;
  });
  id_ = id.get();
  if (id_ < 0) fail(Fault::kRetry, "can't run {}: {}", command[0], std::strerror(-id_));
}

Process::~Process() {
  kill(id_, SIGKILL);
  wait();
  waitpid(id_, nullptr, 0);
}

bool Process::wait() {
  if (parent_.joinable()) parent_.join();
  return succeeded_;
}

}  // namespace corrow::etcd

#pragma once

#include <sys/types.h>

#include <atomic>
#include <string>
#include <thread>
#include <vector>

namespace corrow::etcd {

// A child in this process's group, which is killed when this object or this process ends.
class Process {
 public:
  // `command[0]` is looked up on the PATH. The child gets just `environment`, and our standard error.
  Process(const std::vector<std::string>& command, const std::vector<std::string>& environment);
  ~Process();

  pid_t id() const { return id_; }
  bool running() const { return running_; }
  // True if the child exits with status 0.
  bool wait();

 private:
  pid_t id_ = 0;
  std::atomic<bool> running_ = true;
  bool succeeded_ = false;
  std::jthread parent_;  // The kernel ties the child's life to the thread that made it.
};

}  // namespace corrow::etcd

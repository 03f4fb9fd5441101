#pragma once

#include <fstream>
#include <sstream>

#include "base/directory.h"
#include "base/error.h"

namespace corrow {

// The contents of a node's TlsFiles.
struct Credentials {
  explicit Credentials(const TlsFiles& files)
      : authority(read(files.authority)), certificate(read(files.certificate)), key(read(files.key)) {}

  std::string authority;
  std::string certificate;
  std::string key;

 private:
  static std::string read(const std::string& path) {
    std::ifstream file(path);
    if (!file) fail(Fault::kInput, "can't read {}", path);
    return (std::ostringstream() << file.rdbuf()).str();
  }
};

// HOST:PORT, with an IPv6 host in brackets.
inline std::string endpoint(std::string_view host, uint16_t port) {
  return host.contains(':') ? std::format("[{}]:{}", host, port) : std::format("{}:{}", host, port);
}

}  // namespace corrow

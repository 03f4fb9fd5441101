#pragma once

#include <netinet/in.h>
#include <sys/socket.h>
#include <unistd.h>

#include <filesystem>

#include "base/directory.h"
#include "base/error.h"
#include "base/tls_files.h"
#include "etcd/process.h"

namespace corrow {

// What real servers in a test need: a folder, a certificate that is its own authority, and free ports.
class Loopback {
 public:
  Loopback() {
    std::filesystem::create_directories(folder);
    std::vector<std::string> command = {"openssl", "req",     "-x509",    "-quiet",
                                        "-noenc",  "-config", "/dev/null"};
    command.insert(command.end(),
                   {"-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-subj", "/CN=test"});
    command.insert(command.end(),
                   {"-addext", "subjectAltName=IP:127.0.0.1", "-addext", "basicConstraints=CA:TRUE"});
    command.insert(command.end(), {"-keyout", tls.key, "-out", tls.certificate});
    check(etcd::Process(command, {}).wait(), "openssl makes a certificate");
  }
  ~Loopback() {
    std::ranges::for_each(sockets_, close);
    std::filesystem::remove_all(folder);
  }

  // A bound socket that does not listen keeps the port from others, but not from a server that asks for it.
  uint16_t claim_port() {
    const int claim = sockets_.emplace_back(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
    const int yes = 1;
    setsockopt(claim, SOL_SOCKET, SO_REUSEADDR, &yes, sizeof(yes));
    sockaddr_in address{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
    socklen_t size = sizeof(address);
    check(bind(claim, reinterpret_cast<sockaddr*>(&address), size) == 0, "a port is free");
    getsockname(claim, reinterpret_cast<sockaddr*>(&address), &size);
    return ntohs(address.sin_port);
  }

  const std::filesystem::path folder =
      std::filesystem::temp_directory_path() / std::format("corrow-{:x}", random_id());
  const TlsFiles tls{folder / "node.pem", folder / "node.pem", folder / "node.key"};

 private:
  std::vector<int> sockets_;
};

}  // namespace corrow

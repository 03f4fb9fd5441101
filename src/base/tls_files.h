#pragma once

#include <string>

namespace corrow {

// PEM files. A node's certificate names its host, and serves for both ends of every internal connection.
struct TlsFiles {
  std::string authority;
  std::string certificate;
  std::string key;
};

}  // namespace corrow

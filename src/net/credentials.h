#pragma once

#include "base/read_file.h"
#include "base/tls_files.h"

namespace corrow {

// The contents of a node's TlsFiles.
struct Credentials {
  explicit Credentials(const TlsFiles& files)
      : authority(read_file(files.authority, Fault::kInput)),
        certificate(read_file(files.certificate, Fault::kInput)),
        key(read_file(files.key, Fault::kInput)) {}

  std::string authority;
  std::string certificate;
  std::string key;
};

}  // namespace corrow

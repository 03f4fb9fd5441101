#pragma once

#include <openssl/types.h>

#include <memory>

#include "base/directory.h"
#include "base/transport.h"
#include "net/credentials.h"

namespace corrow {

using IsRevoked = std::function<bool(const X509&)>;

// Calls between nodes, over one lasting TLS connection to each. Both ends show a certificate from the
// cluster's authority, so neither a client nor another cluster's node gets through. Listens on `listen` at
// the peer port of `self`. `bytes_for_method` is as in CallService. A caller whose certificate
// `is_revoked` can't connect, and loses the connection that it has at its next call.
std::unique_ptr<Transport> make_tls_transport(
    NodeId self, const std::string& listen, const Directory& directory, const Credentials& credentials,
    unsigned cores, size_t bytes_for_method, IsRevoked is_revoked = [](const X509&) { return false; });

}  // namespace corrow

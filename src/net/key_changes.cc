#include "net/key_changes.h"

#include <dlfcn.h>
#include <openssl/err.h>
#include <openssl/ssl.h>

#include <atomic>

namespace {

constexpr uint64_t kMostChangesMissed = 20;

std::atomic<uint64_t> bytes_for_each_key = UINT64_MAX;

// Other nodes name no protocol, and change their own keys.
bool is_from_client(const SSL* ssl) {
  const unsigned char* protocol = nullptr;
  unsigned length = 0;
  SSL_get0_alpn_selected(ssl, &protocol, &length);
  return SSL_is_server(ssl) != 0 && length > 0;
}

// False if its key must not be used any more.
bool change_key_if_due(SSL* ssl) {
  const uint64_t limit = bytes_for_each_key.load(std::memory_order_relaxed);
  const uint64_t carried = BIO_number_read(SSL_get_rbio(ssl)) + BIO_number_written(SSL_get_wbio(ssl));
  if (carried < limit || !is_from_client(ssl)) return true;
  static const int kAtLastChange = SSL_get_ex_new_index(0, nullptr, nullptr, nullptr, nullptr);
  const uint64_t under_key = carried - reinterpret_cast<uintptr_t>(SSL_get_ex_data(ssl, kAtLastChange));
  if (under_key < limit) return true;
  if (SSL_key_update(ssl, SSL_KEY_UPDATE_REQUESTED) == 1) {
    // NOLINTNEXTLINE(performance-no-int-to-ptr): OpenSSL keeps only pointers.
    SSL_set_ex_data(ssl, kAtLastChange, reinterpret_cast<void*>(carried));
    return true;
  }
  ERR_clear_error();
  return under_key / kMostChangesMissed < limit;
}

}  // namespace

// gRPC neither changes a key nor shows its TLS session, so this definition comes before the library's. A node
// writes during an upload too, to make room for more.
extern "C" int SSL_write(SSL* ssl, const void* buf, int num) {
  static const auto kLibrarys = reinterpret_cast<decltype(&SSL_write)>(dlsym(RTLD_NEXT, "SSL_write"));
  return change_key_if_due(ssl) ? kLibrarys(ssl, buf, num) : -1;
}

void corrow::change_client_keys_every(uint64_t bytes) { bytes_for_each_key = bytes; }

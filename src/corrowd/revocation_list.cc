#include "corrowd/revocation_list.h"

#include <openssl/pem.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "base/error.h"
#include "etcd/write_file.h"

namespace corrow {
namespace {

template <class T>
auto owned(T* object, void (*release)(T*)) {
  return std::unique_ptr<T, void (*)(T*)>(object, release);
}

template <class T>
auto from_pem(const std::string& text, T* (*read)(BIO*, T**, pem_password_cb*, void*), void (*release)(T*)) {
  const auto source = owned(BIO_new_mem_buf(text.data(), static_cast<int>(text.size())), BIO_vfree);
  return owned(read(source.get(), nullptr, nullptr, nullptr), release);
}

auto certificate_of(const Credentials& credentials) {
  auto certificate = from_pem(credentials.certificate, PEM_read_bio_X509, X509_free);
  if (!certificate) fail(Fault::kInput, "the TLS files can't be used: the certificate is not in PEM format");
  return certificate;
}

std::string in_hexadecimal(const ASN1_INTEGER* serial) {
  char* digits = BN_bn2hex(owned(ASN1_INTEGER_to_BN(serial, nullptr), BN_free).get());
  std::string text(digits);
  OPENSSL_free(digits);
  return text;
}

std::string text_of(const std::filesystem::path& file) {
  return exists(file) ? read_file(file, Fault::kRetry) : "";
}

// nullopt if it is damaged, or is another node's.
std::optional<std::set<std::string>> read_list(const std::string& text, const Credentials& credentials) {
  const auto list = from_pem(text, PEM_read_bio_X509_CRL, X509_CRL_free);
  if (!list || X509_CRL_verify(list.get(), X509_get0_pubkey(certificate_of(credentials).get())) != 1)
    return std::nullopt;
  std::set<std::string> serials;
  const auto* entries = X509_CRL_get_REVOKED(list.get());
  for (int i = 0; i < sk_X509_REVOKED_num(entries); ++i)
    serials.insert(in_hexadecimal(X509_REVOKED_get0_serialNumber(sk_X509_REVOKED_value(entries, i))));
  return serials;
}

std::string make_list(const std::set<std::string>& serials, const Credentials& credentials) {
  const auto list = owned(X509_CRL_new(), X509_CRL_free);
  const auto epoch = owned(ASN1_TIME_set(nullptr, 0), ASN1_TIME_free);
  X509_CRL_set_issuer_name(list.get(), X509_get_subject_name(certificate_of(credentials).get()));
  X509_CRL_set1_lastUpdate(list.get(), epoch.get());
  for (const std::string& serial : serials) {
    BIGNUM* parsed = nullptr;
    check(BN_hex2bn(&parsed, serial.c_str()) > 0, "a serial number is hexadecimal");
    const auto number = owned(BN_to_ASN1_INTEGER(owned(parsed, BN_free).get(), nullptr), ASN1_INTEGER_free);
    X509_REVOKED* entry = X509_REVOKED_new();
    X509_REVOKED_set_serialNumber(entry, number.get());
    X509_REVOKED_set_revocationDate(entry, epoch.get());
    X509_CRL_add0_revoked(list.get(), entry);
  }
  const auto key = from_pem(credentials.key, PEM_read_bio_PrivateKey, EVP_PKEY_free);
  const auto text = owned(BIO_new(BIO_s_mem()), BIO_vfree);
  if (!key || X509_CRL_sign(list.get(), key.get(), EVP_sha256()) <= 0 ||
      PEM_write_bio_X509_CRL(text.get(), list.get()) != 1)
    fail(Fault::kInput, "the TLS files can't be used: the key can't sign");
  char* data = nullptr;
  const auto size = static_cast<size_t>(BIO_get_mem_data(text.get(), &data));
  return {data, size};
}

std::string serial_of(const X509& certificate) {
  return in_hexadecimal(X509_get0_serialNumber(&certificate));
}

}  // namespace

std::string own_serial(const Credentials& credentials) { return serial_of(*certificate_of(credentials)); }

RevocationList::RevocationList(std::filesystem::path file, const Credentials& credentials,
                               const std::set<std::string>& otherwise)
    : file_(std::move(file)), credentials_(credentials) {
  try {
    text_ = text_of(file_);
    if (auto stored = read_list(text_, credentials)) {
      filed_ = serials_ = *std::move(stored);
      return;
    }
    text_ = make_list({}, credentials);
    create_directories(file_.parent_path());
    set(otherwise);
  } catch (const Error& error) {
    if (error.fault() == Fault::kInput) throw;
    spdlog::warn("{}", error.what());  // A node with a full disk still serves.
  }
}

bool RevocationList::has(const X509& certificate) const {
  const std::lock_guard lock(mutex_);
  return !serials_.empty() && serials_.contains(serial_of(certificate));
}

bool RevocationList::set(const std::set<std::string>& serials) {
  if (serials != serials_ || text_.empty()) {
    text_ = make_list(serials, credentials_);
    const std::lock_guard lock(mutex_);
    serials_ = serials;
  }
  if (text_of(file_) != text_) etcd::write_file(file_, text_);
  return !std::ranges::includes(std::exchange(filed_, serials), serials);
}

}  // namespace corrow

#include "net/request.h"

#include "base/error.h"
#include "base/parse_json.h"

namespace corrow {

Json parse_request(std::string_view text, PortMemory::Share& memory) {
  return parse_request(text, [&memory](size_t bytes) { memory.grow(bytes); });
}

Json parse_request(std::string_view text, const std::function<void(size_t)>& charge) {
  constexpr size_t kMaxParsedBytes = 512 << 20;
  if (text.size() > kMaxRequestBytes)
    fail(Fault::kInput, "a request may have at most {} bytes", kMaxRequestBytes);
  if (text.empty()) return Json::object();
  size_t parsed_bytes = 0;
  Json request = parse_json(text, [&](size_t bytes) {
    parsed_bytes += bytes;
    if (parsed_bytes > kMaxParsedBytes) {
      fail(Fault::kInput,
           "a request may take at most {} MiB once it is parsed, and this one has too many values",
           kMaxParsedBytes >> 20);
    }
    charge(bytes);
  });
  if (!request.is_object()) fail(Fault::kInput, "a request must be a JSON object");
  return request;
}

}  // namespace corrow

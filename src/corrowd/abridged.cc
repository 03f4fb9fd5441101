#include "corrowd/abridged.h"

#include <algorithm>
#include <array>
#include <set>

#include "base/address.h"
#include "snapshots/request.h"

namespace corrow {
namespace {

constexpr size_t kMostTextBytes = 500;
constexpr size_t kMostItems = 10;  // Of a list.
constexpr int64_t kMostRequestBytes = 3000;
constexpr int64_t kBytesOfValue = 20;  // Also bounds the depth.
constexpr const char* kMore = "...";

Json abridged_value(const Json& value, int64_t& room) {
  room -= kBytesOfValue;
  if (value.is_string()) {
    std::string text = abridged_text(value.get_ref<const std::string&>());
    room -= std::ssize(text);
    return text;
  }
  if (value.is_array()) {
    Json list = Json::array();
    for (auto item = value.begin(); item != value.end() && list.size() < kMostItems && room > 0; ++item)
      list.push_back(abridged_value(*item, room));
    if (list.size() < value.size()) list.push_back(kMore);
    return list;
  }
  if (!value.is_object()) return value;
  Json object = Json::object();
  for (const auto& [key, item] : value.get_ref<const Json::object_t&>()) {
    if (room <= 0) {
      object[kMore] = kMore;
      break;
    }
    const std::string name = abridged_text(key);
    room -= std::ssize(name);
    object[name] = abridged_value(item, room);
  }
  return object;
}

}  // namespace

std::string abridged_text(std::string_view text) {
  if (text.size() <= kMostTextBytes) return std::string(text);
  size_t end = kMostTextBytes;
  while (end > 0 && (static_cast<unsigned char>(text[end]) & 0xC0U) == 0x80) --end;
  return std::string(text.substr(0, end)) + kMore;
}

Json abridged_request(const Json& request) {
  // But for the first, these say nothing to a reader, or an entry has them apart.
  static constexpr std::array kLeftOut{"token",   "op",       "dataset", "compression",
                                       "request", "revision", "clock",   "ignorable"};
  // A later release's key may hold a secret.
  const std::set ignorable(std::from_range, dataset::texts_of(request, "ignorable"));
  Json shown = Json::object();
  int64_t room = kMostRequestBytes;
  for (const auto& [key, value] : request.get_ref<const Json::object_t&>()) {
    if (ignorable.contains(key) || std::ranges::contains(kLeftOut, key)) continue;
    if (key != "addresses") {
      shown[key] = abridged_value(value, room);
    } else if (value.is_string()) {
      shown["records"] = value.get_ref<const std::string&>().size() / (2 * sizeof(Address));
    }
  }
  return shown;
}

}  // namespace corrow

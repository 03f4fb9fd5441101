#include "catalog/record.h"

#include <algorithm>

#include "base/error.h"

namespace corrow {

std::unique_ptr<const Record> Record::make(std::string_view key, std::string_view value,
                                           Kv::Revision changed) {
  return std::unique_ptr<const Record>(new (Behind{key.size() + value.size()}) Record(key, value, changed));
}

Record::Record(std::string_view key, std::string_view value, Kv::Revision changed)
    : changed_(changed), key_size_(key.size()), value_size_(value.size()) {
  std::ranges::copy(value, std::ranges::copy(key, reinterpret_cast<char*>(this + 1)).out);
}

void Record::parse_into(google::protobuf::MessageLite& message) const {
  check(message.ParseFromString(value()), "a catalog record parses");
}

}  // namespace corrow

#include "net/request.h"

#include <unordered_map>

#include "base/error.h"

namespace corrow {
namespace {

constexpr size_t kMaxDepth = 32;
constexpr size_t kMaxKeys = 100'000;  // Each use of a key walks its object.
constexpr size_t kMaxParsedBytes = 512 << 20;
// With the slack of a growing vector, and the allocator's rounding.
constexpr size_t kValueBytes = 24;
constexpr size_t kHeapBytes = 48;  // More for a text, a key, a list or an object.

// The library's own builder looks for each new key among all earlier ones. To bound the depth it needs a
// callback, and then scans a list again for each object in it.
class Builder : public Json::json_sax_t {
 public:
  explicit Builder(PortMemory::Share& memory) : memory_(memory) {}

  Json result;

  bool null() override { return add(nullptr); }
  bool boolean(bool value) override { return add(value); }
  bool number_integer(number_integer_t value) override { return add(value); }
  bool number_unsigned(number_unsigned_t value) override { return add(value); }
  bool number_float(number_float_t value, const string_t&) override { return add(value); }
  bool binary(binary_t&) override { return false; }
  bool string(string_t& value) override {
    charge(kHeapBytes + value.size());
    return add(value);
  }
  bool key(string_t& name) override {
    charge(kHeapBytes + name.size());
    Open& object = open_.back();
    // As in the library, a key that comes again keeps its place and takes the later value.
    object.place = object.places.try_emplace(name, object.values.size()).first->second;
    if (object.places.size() > kMaxKeys)
      fail(Fault::kInput, "an object in a request may have at most {} keys", kMaxKeys);
    return true;
  }
  bool start_object(size_t) override { return open(); }
  bool start_array(size_t) override { return open(); }
  bool end_object() override {
    Open object = close();
    std::vector<const std::string*> names(object.places.size());
    for (const auto& [name, place] : object.places) names[place] = &name;
    Json::object_t members;
    members.reserve(names.size());
    for (size_t place = 0; place < names.size(); ++place)
      members.emplace_back(*names[place], std::move(object.values[place]));
    return add(std::move(members));
  }
  bool end_array() override { return add(close().values); }
  bool parse_error(size_t, const std::string&, const Json::exception& error) override {
    fail(Fault::kInput, "malformed request: {}", error.what());
  }

 private:
  struct Open {
    Json::array_t values;
    std::unordered_map<std::string, size_t> places;  // Of an object's keys.
    std::optional<size_t> place;                     // Of its next value.
  };

  void charge(size_t bytes) {
    parsed_bytes_ += bytes;
    if (parsed_bytes_ > kMaxParsedBytes) {
      fail(Fault::kInput,
           "a request may take at most {} MiB once it is parsed, and this one has too many values",
           kMaxParsedBytes >> 20);
    }
    memory_.grow(bytes);
  }

  bool add(Json value) {
    charge(kValueBytes);
    if (open_.empty()) {
      result = std::move(value);
    } else if (auto& [values, places, place] = open_.back(); place && *place < values.size()) {
      values[*place] = std::move(value);
    } else {
      values.push_back(std::move(value));
    }
    return true;
  }

  bool open() {
    if (open_.size() == kMaxDepth) fail(Fault::kInput, "a request may nest at most {} deep", kMaxDepth);
    charge(kHeapBytes);
    open_.emplace_back();
    return true;
  }

  Open close() {
    Open last = std::move(open_.back());
    open_.pop_back();
    return last;
  }

  PortMemory::Share& memory_;
  size_t parsed_bytes_ = 0;
  std::vector<Open> open_;
};

}  // namespace

Json parse_request(std::string_view text, PortMemory::Share& memory) {
  if (text.size() > kMaxRequestBytes)
    fail(Fault::kInput, "a request may have at most {} bytes", kMaxRequestBytes);
  if (text.empty()) return Json::object();
  Builder builder(memory);
  Json::sax_parse(text, &builder);
  if (!builder.result.is_object()) fail(Fault::kInput, "a request must be a JSON object");
  return std::move(builder.result);
}

}  // namespace corrow

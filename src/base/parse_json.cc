#include "base/parse_json.h"

#include <algorithm>
#include <optional>
#include <unordered_map>

#include "base/error.h"
#include "base/steps.h"

namespace corrow {
namespace {

constexpr size_t kMaxDepth = 32;
constexpr size_t kMaxKeys = 100'000;  // Each use of a key walks its object.
constexpr size_t kFewKeys = 16;
constexpr uint64_t kStepsPerValue = 10;
// With the slack of a growing vector, and the allocator's rounding.
constexpr size_t kValueBytes = 24;
constexpr size_t kHeapBytes = 48;  // More for a text, a key, a list or an object.

// The library's own builder looks for each new key among all earlier ones. To bound the depth it needs a
// callback, and then scans a list again for each object in it. And an object that grows copies all below it.
class Builder : public Json::json_sax_t {
 public:
  explicit Builder(const std::function<void(size_t)>& charge) : charge_(charge) {}

  Json result;

  bool null() override { return add(nullptr); }
  bool boolean(bool value) override { return add(value); }
  bool number_integer(number_integer_t value) override { return add(value); }
  bool number_unsigned(number_unsigned_t value) override { return add(value); }
  bool number_float(number_float_t value, const string_t&) override { return add(value); }
  bool binary(binary_t&) override { return false; }
  bool string(string_t& value) override {
    charge_(kHeapBytes + value.size());
    return add(value);
  }
  bool key(string_t& name) override {
    charge_(kHeapBytes + name.size());
    Open& object = open_.back();
    // As in the library, a key that comes again keeps its place and takes the later value.
    std::vector<std::string>& names = object.names;
    if (names.size() == kFewKeys && object.places.empty())
      for (size_t place = 0; place < names.size(); ++place) object.places[names[place]] = place;
    object.place = names.size() < kFewKeys ? std::ranges::find(names, name) - names.begin()
                                           : object.places.try_emplace(name, names.size()).first->second;
    if (object.place == names.size()) names.push_back(name);
    if (names.size() > kMaxKeys)
      fail(Fault::kInput, "an object in a request may have at most {} keys", kMaxKeys);
    return true;
  }
  bool start_object(size_t) override { return open(); }
  bool start_array(size_t) override { return open(); }
  bool end_object() override {
    Open object = close();
    Json::object_t members;
    members.reserve(object.names.size());
    for (size_t place = 0; place < object.names.size(); ++place)
      members.emplace_back(std::move(object.names[place]), std::move(object.values[place]));
    return add(std::move(members));
  }
  bool end_array() override { return add(close().values); }
  bool parse_error(size_t, const std::string&, const Json::exception& error) override {
    fail(Fault::kInput, "malformed request: {}", error.what());
  }

 private:
  struct Open {
    Json::array_t values;
    std::vector<std::string> names;
    std::unordered_map<std::string, size_t> places;  // Of those, unless they are few.
    std::optional<size_t> place;                     // Of its next value.
  };

  bool add(Json value) {
    take_steps(kStepsPerValue);
    charge_(kValueBytes);
    if (open_.empty()) {
      result = std::move(value);
    } else if (auto& [values, names, places, place] = open_.back(); place && *place < values.size()) {
      values[*place] = std::move(value);
    } else {
      values.push_back(std::move(value));
    }
    return true;
  }

  bool open() {
    if (open_.size() == kMaxDepth) fail(Fault::kInput, "a request may nest at most {} deep", kMaxDepth);
    charge_(kHeapBytes);
    open_.emplace_back();
    return true;
  }

  Open close() {
    Open last = std::move(open_.back());
    open_.pop_back();
    return last;
  }

  const std::function<void(size_t)>& charge_;
  std::vector<Open> open_;
};

}  // namespace

Json parse_json(std::string_view text, const std::function<void(size_t)>& charge) {
  Builder builder(charge);
  Json::sax_parse(text, &builder);
  return std::move(builder.result);
}

}  // namespace corrow

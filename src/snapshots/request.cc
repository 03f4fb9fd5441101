#include "snapshots/request.h"

#include <algorithm>
#include <utility>

#include "base/error.h"
#include "snapshots/records.h"
#include "snapshots/write_limits.h"

namespace corrow::dataset {
namespace {

const Json& required(const Json& request, const char* key) {
  if (!has(request, key)) fail(Fault::kInput, "the request lacks '{}'", key);
  return request[key];
}

template <class Integer>
Integer to_integer(const Json& value, std::string_view what, std::string_view kind) {
  const bool fits = value.is_number_unsigned()
                        ? std::in_range<Integer>(value.get<uint64_t>())
                        : value.is_number_integer() && std::in_range<Integer>(value.get<int64_t>());
  if (!fits) fail(Fault::kInput, "'{}' must be {}, not {:.60}", what, kind, value.dump());
  return value.get<Integer>();
}

Nanos to_time(const Json& value, std::string_view what) {
  return to_integer<Nanos>(value, what, "integer nanoseconds since the Unix epoch");
}

}  // namespace

bool has(const Json& request, const char* key) { return request.contains(key) && !request[key].is_null(); }

void check_dataset_name(const std::string& name) {
  const auto allowed = [](unsigned char c) { return std::isalnum(c) || c == '_' || c == '-' || c == '.'; };
  if (name.empty() || name.size() > kMaxNameBytes || !std::ranges::all_of(name, allowed)) {
    fail(Fault::kInput, "a dataset's name has 1 to {} letters, digits, '_', '-' and '.', unlike {:.200?}",
         kMaxNameBytes, name);
  }
}

std::string dataset_of(const Json& request) {
  std::string name = has(request, "dataset") ? text_of(request, "dataset") : "main";
  check_dataset_name(name);
  return name;
}

std::string snapshot_of(const Json& request) {
  return has(request, "snapshot") ? text_of(request, "snapshot") : "latest";
}

std::string text_of(const Json& request, const char* key) {
  const Json& value = required(request, key);
  if (!value.is_string()) fail(Fault::kInput, "'{}' must be text, not {:.60}", key, value.dump());
  return value.get<std::string>();
}

bool flag_of(const Json& request, const char* key) { return has(request, key) && request[key].get<bool>(); }

uint32_t number_of(const Json& request, const char* key) {
  return to_integer<uint32_t>(required(request, key), key, "a whole number from 0 to 4294967295");
}

Nanos time_of(const Json& request, const char* key) { return to_time(required(request, key), key); }

std::optional<Nanos> optional_time_of(const Json& request, const char* key) {
  return has(request, key) ? std::optional(time_of(request, key)) : std::nullopt;
}

std::vector<std::string> texts_of(const Json& request, const char* key) {
  if (!has(request, key)) return {};
  const Json& list = request[key];
  if (!list.is_array() || !std::ranges::all_of(list, &Json::is_string))
    fail(Fault::kInput, "'{}' must be a list of texts, not {:.60}", key, list.dump());
  return list.get<std::vector<std::string>>();
}

int64_t revision_of(const Json& request) {
  if (!has(request, "revision")) return INT64_MAX;
  return to_integer<int64_t>(request["revision"], "revision", "the answer of the action 'revision'");
}

std::optional<std::vector<Interval>> live_intervals_of(const Json& request) {
  if (!has(request, "live")) return std::nullopt;
  const Json& list = request["live"];
  const auto is_pair = [](const Json& entry) { return entry.is_array() && entry.size() == 2; };
  if (!list.is_array() || list.empty() || list.size() > kMaxRecordedIntervals ||
      !std::ranges::all_of(list, is_pair)) {
    fail(Fault::kInput, "'live' must be a list of 1 to {} intervals, each [start, end]",
         kMaxRecordedIntervals);
  }
  std::vector<Interval> given;
  for (const Json& entry : list) {
    const Interval interval{to_time(entry[0], "live"), to_time(entry[1], "live")};
    if (interval.start >= interval.end) {
      fail(Fault::kInput, "the 'live' interval {} must end after it starts", entry.dump());
    }
    given.push_back(interval);
  }
  return given;
}

uint64_t request_id_of(const Json& request) {
  return has(request, "request") ? hash_bytes(text_of(request, "request")) : random_id();
}

}  // namespace corrow::dataset

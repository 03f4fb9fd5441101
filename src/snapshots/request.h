#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/json.h"
#include "base/types.h"

// Reads the keys that requests of docs/protocol.md share. Each function throws kInput for a wrong value.
namespace corrow::dataset {

// Absent and null mean the same.
bool has(const Json& request, const char* key);

void check_dataset_name(const std::string& name);
std::string dataset_of(const Json& request);
std::string snapshot_of(const Json& request);
std::string text_of(const Json& request, const char* key);
bool flag_of(const Json& request, const char* key);  // False if absent.
uint32_t number_of(const Json& request, const char* key);
Nanos time_of(const Json& request, const char* key);
std::optional<Nanos> optional_time_of(const Json& request, const char* key);
std::vector<std::string> texts_of(const Json& request, const char* key);  // Empty if absent.

// The key "revision": the catalog's, when the client gave the order. Without it, nothing came later.
int64_t revision_of(const Json& request);

// The key "live", as given.
std::optional<std::vector<Interval>> live_intervals_of(const Json& request);

// The same for every try of a request that has the key "request"; otherwise random.
uint64_t request_id_of(const Json& request);

}  // namespace corrow::dataset

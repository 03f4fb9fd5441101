#pragma once

#include <cstdint>

namespace corrow {

// Has each client's connection change its TLS keys, in both directions, whenever it has carried this much.
// TLS 1.2 can't, so there the connection is ended after twenty times as much. It holds for the whole process.
void change_client_keys_every(uint64_t bytes);

}  // namespace corrow

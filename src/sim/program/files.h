#pragma once

#include <filesystem>

#include "sim/program/batches.h"

namespace corrow::sim {

// The file appears only when complete.
void write_parquet(const std::filesystem::path& path, Batches batches);

// Writes an Arrow IPC stream to standard output.
void write_stream(Batches batches);

}  // namespace corrow::sim

#pragma once

#include <algorithm>
#include <cmath>
#include <cstring>
#include <format>
#include <random>

#include "base/table.h"

namespace corrow {

inline const Schema kStandard = {
    {"time", Type::kInt64},     {"run", Type::kUInt32},   {"event", Type::kUInt64},
    {"energy", Type::kFloat32}, {"x", Type::kFloat32},    {"y", Type::kFloat32},
    {"z", Type::kFloat32},      {"flags", Type::kUInt32}, {"address", Type::kAddress}};

// 1 kHz in a cube of 30 m, with a few flagged rows and raw records of 55 to 71 kB in packs of 64 MiB.
inline Table detector_rows(size_t count, uint64_t seed) {
  std::mt19937_64 random(seed);
  std::exponential_distribution<double> exponential;
  std::uniform_real_distribution<float> place(-15000, 15000);
  Table table = Table::zeros(kStandard, count);
  Nanos time = 1'700'000'000'000'000'000;
  Address address{.volume = 7};
  for (size_t i = 0; i < count; ++i) {
    table.columns[0].values<Nanos>()[i] = time += static_cast<Nanos>(1e6 * exponential(random));
    table.columns[1].values<uint32_t>()[i] = 4100;
    table.columns[2].values<uint64_t>()[i] = 1000 + i;
    table.columns[3].values<float>()[i] = 0.1 + 0.2 * exponential(random);
    for (size_t c = 4; c < 7; ++c) table.columns[c].values<float>()[i] = random() % 500 ? place(random) : NAN;
    table.columns[7].values<uint32_t>()[i] = random() % 250 == 0;
    address.offset += address.length;
    if (address.offset > 64 << 20) address = {.volume = 7, .object = address.object + 1};
    address.length = 55000 + random() % 16000;
    address.checksum = random();
    table.columns[8].values<Address>()[i] = address;
  }
  return table;
}

// A column of every type, each filled in one of the ways that pick a different encoding.
inline Table hostile_rows(size_t count, uint64_t seed) {
  std::mt19937_64 random(seed);
  Schema schema(kStandard.begin(), kStandard.end() - 1);
  for (uint8_t type = 0; type <= std::to_underlying(Type::kAddress); ++type)
    schema.push_back({std::format("c{}", type), Type{type}});
  Table table = Table::zeros(schema, count);
  for (Column& column : table.columns) {
    uint64_t word = random();
    uint64_t base = random();
    uint64_t mask = ~uint64_t{0} >> random() % 64;
    uint64_t style = random() % 5;
    size_t size = std::min<size_t>(width(column.field.type), 8);
    for (size_t at = 0; at < column.data.size(); at += size) {
      if (style == 0) word = base + (random() & mask);
      if (style == 1) word += random() & mask;
      if (style == 2) word = random() % 20 ? base : random();
      if (style == 3) word += random() % 20 ? 1 : random();
      uint64_t stored = column.field.type == Type::kBool ? word & 1 : word;
      std::memcpy(column.data.data() + at, &stored, size);
    }
  }
  std::ranges::sort(table.columns[0].values<Nanos>());
  return table;
}

}  // namespace corrow

#include "index/encode_kernels.h"

#include <gtest/gtest.h>

#include <cmath>
#include <random>

namespace corrow {
namespace {

template <class T>
ColumnSummary summarise_plainly(std::span<const T> values, std::span<const uint8_t> marks, size_t kind) {
  using Wide = std::conditional_t<std::is_floating_point_v<T>, double,
                                  std::conditional_t<std::is_signed_v<T>, int64_t, uint64_t>>;
  std::vector<Wide> chosen;
  uint64_t bits = 0;
  for (size_t row = 0; row < values.size(); ++row) {
    if (marks[row] != kind) continue;
    const Wide value = +values[row];
    bits |= std::is_floating_point_v<T> ? std::isnan(value) : std::bit_cast<uint64_t>(value);
    if (!std::isnan(value)) chosen.push_back(value);
  }
  const auto [low, high] = std::ranges::minmax(chosen);
  return {std::bit_cast<uint64_t>(low), std::bit_cast<uint64_t>(high), bits};
}

// Random bits make floats of every kind, NaNs of both signs among them.
TEST(EncodeKernels, SummariesAreThoseOfAPlainLoop) {
  std::mt19937_64 random(1);
  for (const size_t rows : {size_t{37}, size_t{2 * kBlockRows + 5}}) {
    std::vector<uint8_t> marks(rows);
    for (uint8_t& mark : marks) mark = random() % 3 == 0;
    for (uint8_t number = 0; number < std::to_underlying(Type::kAddress); ++number) {
      const Type type{number};
      Column column{{"c", type}, Bytes(rows * width(type), 0)};
      for (char& byte : column.data) byte = static_cast<char>(random() % (type == Type::kBool ? 2 : 256));
      const std::vector<ColumnSummary> found = EncodeKernels::best().summarise(column, marks, 2);
      visit_type(type, [&]<class T>(T) {
        if constexpr (std::is_arithmetic_v<T>) {
          for (size_t i = 0; i < found.size(); ++i) {
            const auto [low, high, bits] = summarise_plainly<T>(column.values<T>(), marks, i);
            EXPECT_EQ(std::tie(found[i].low, found[i].high, found[i].bits), std::tie(low, high, bits))
                << type_name(type);
          }
        }
      });
    }
  }
}

}  // namespace
}  // namespace corrow

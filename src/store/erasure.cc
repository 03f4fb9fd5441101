#include "store/erasure.h"

#include <isa-l/erasure_code.h>

#include "base/error.h"

namespace corrow {
namespace {

using Matrix = std::vector<unsigned char>;

// Row i gives wanted[i] as a sum of the known fragments.
Matrix coefficients(std::span<const KnownFragment> known, std::span<const WantedFragment> wanted) {
  const size_t k = known.size();
  Matrix code(kMostFragments * k);
  gf_gen_cauchy1_matrix(code.data(), kMostFragments, k);

  Matrix known_from_data;
  for (const auto& fragment : known) {
    known_from_data.append_range(std::span(code).subspan(fragment.index * k, k));
  }
  Matrix data_from_known(k * k);
  check(gf_invert_matrix(known_from_data.data(), data_from_known.data(), k) == 0, "fragments are distinct");

  Matrix rows(wanted.size() * k);
  for (size_t row = 0; row < wanted.size(); ++row) {
    for (size_t column = 0; column < k; ++column) {
      for (size_t i = 0; i < k; ++i) {
        rows[row * k + column] ^= gf_mul(code[wanted[row].index * k + i], data_from_known[i * k + column]);
      }
    }
  }
  return rows;
}

}  // namespace

void derive_fragments(std::span<const KnownFragment> known, std::span<const WantedFragment> wanted) {
  const size_t size = known.front().bytes.size();
  const auto pointers = [size](auto fragments) {
    std::vector<unsigned char*> starts;
    for (const auto& [index, bytes] : fragments) {
      check(index < kMostFragments && bytes.size() == size, "fragments belong to one code");
      starts.push_back(reinterpret_cast<unsigned char*>(const_cast<char*>(bytes.data())));
    }
    return starts;
  };
  auto sources = pointers(known);
  auto targets = pointers(wanted);
  if (size == 0) return;

  Matrix rows = coefficients(known, wanted);
  Matrix tables(32 * rows.size());
  ec_init_tables(known.size(), wanted.size(), rows.data(), tables.data());
  ec_encode_data(size, known.size(), wanted.size(), tables.data(), sources.data(), targets.data());
}

}  // namespace corrow

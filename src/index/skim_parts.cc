#include "index/skim_parts.h"

#include <algorithm>

namespace corrow {
namespace {

constexpr size_t kLowRows = 1 << 16;

Buffer copy_of(std::string_view bytes) {
  Buffer copy = Buffer::for_scans(bytes.size());
  bytes.copy(copy.as<char>().data(), bytes.size());
  return copy;
}

}  // namespace

Bytes SkimParts::encode(std::span<const uint32_t> rows, std::span<const Nanos> times,
                        std::span<const std::span<const uint8_t>> codes) {
  Bytes stored;
  const std::vector<uint16_t> lows(rows.begin(), rows.end());
  stored += bytes_of(std::span(lows));
  for (size_t high = 0; high <= parts_for(times.size(), kLowRows); ++high)
    put<uint32_t>(stored, std::ranges::lower_bound(rows, high * kLowRows) - rows.begin());
  stored += Ticks::encode_wide(times, rows);
  std::vector<uint8_t> own(rows.size());
  for (const std::span<const uint8_t> all : codes) {
    if (!all.empty())
      std::ranges::transform(rows, own.begin(), [codes = all.data()](uint32_t row) { return codes[row]; });
    const size_t length = all.empty() ? 0 : pack_codes(own);
    put<uint32_t>(stored, length);
    stored += bytes_of(std::span(own).first(length));
  }
  return stored;
}

SkimParts::SkimParts(const Buffer& stored, uint32_t entries, const Footer& footer) {
  WireReader in(stored.view());
  lows_ = in.get_all<uint16_t>(entries);
  starts_ = in.get_all<uint32_t>(parts_for(footer.rows, kLowRows) + 1);
  require_well_formed(starts_.front() == 0 && starts_.back() == entries && std::ranges::is_sorted(starts_),
                      "a skim's rows are in order");
  for (size_t first = 0; first < entries; first += kWordEntries)
    highs_.push_back(std::ranges::upper_bound(starts_, first) - starts_.begin() - 1);
  for (size_t high = 0; high + 1 < starts_.size(); ++high) {
    const std::span some = std::span(lows_).subspan(starts_[high], starts_[high + 1] - starts_[high]);
    require_well_formed(std::ranges::adjacent_find(some, std::greater_equal()) == some.end() &&
                            (some.empty() || high * kLowRows + some.back() < footer.rows),
                        "a skim's rows are in order");
  }
  ticks_.emplace(copy_of(in.bytes(Ticks::wide_bytes(entries))), entries);
  codes_.resize(footer.sketch_columns());
  for (size_t column = 0; column < codes_.size(); ++column) {
    const std::string_view codes = in.bytes(in.get<uint32_t>());
    if (!codes.empty() || (column <= footer.rho_column() && footer.has_codes(column)))
      codes_[column].emplace(copy_of(codes), entries);
  }
  require_well_formed(in.done(), "nothing follows a skim's codes");
}

size_t SkimParts::bytes() const {
  size_t sum = sizeof(SkimParts) + 2 * (lows_.size() + highs_.size()) + 4 * starts_.size() + ticks_->bytes();
  for (const std::optional<CodeColumn>& column : codes_)
    sum += sizeof column + (column ? column->bytes() : 0);
  return sum;
}

}  // namespace corrow

#include "index/skims.h"

#include <algorithm>

namespace corrow {

Skims Skims::parse(const Buffer& stored, const Footer& footer) {
  WireReader in(stored.view());
  Skims skims;
  skims.all = in.get_all<Skim>(in.get<uint32_t>());
  skims.rarities = in.get_all<Rarities>(in.get<uint32_t>());
  skims.bursts = in.get_all<Burst>(in.get<uint32_t>());
  skims.key = in.get<uint32_t>();
  require_well_formed(in.done(), "nothing follows the table of skims");
  for (const Skim& skim : skims.all)
    require_well_formed(skim.rows > 0 && skim.rows <= footer.rows && skim.kind <= Skim::kOfPairs,
                        "a skim has some of the rows");
  for (uint32_t end = 0; const Burst& burst : skims.bursts)
    require_well_formed(std::exchange(end, burst.end) <= burst.first && burst.first < burst.end,
                        "bursts are in order");
  return skims;
}

Bytes Skims::encode() const {
  Bytes stored;
  auto put_counted = [&](const auto& values) {
    put<uint32_t>(stored, values.size());
    put_all(stored, values);
  };
  put_counted(all);
  put_counted(rarities);
  put_counted(bursts);
  put(stored, key);
  return stored;
}

size_t Skims::bytes() const {
  return sizeof(Skims) + std::span(all).size_bytes() + std::span(rarities).size_bytes() +
         std::span(bursts).size_bytes();
}

const Rarity* Skims::rarities_of(size_t column) const {
  const auto found = std::ranges::find(rarities, column, &Rarities::column);
  return found == rarities.end() ? nullptr : found->of_code.data();
}

}  // namespace corrow

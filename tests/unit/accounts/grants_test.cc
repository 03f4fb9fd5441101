#include "accounts/grants.h"

#include <gtest/gtest.h>

#include "accounts/users.h"
#include "base/hex.h"
#include "support/memory_kv.h"

namespace corrow {
namespace {

std::string line_of(uint32_t epoch, uint64_t count, bool restricts) {
  proto::Grant grant;
  grant.set_epoch(epoch);
  grant.set_count(count);
  grant.set_restricts(restricts);
  return std::format("={} {}", restriction_key("blind"), to_hex(grant.SerializeAsString()));
}

TEST(Grants, ADiskThatTurnsUpLateLiftsNoRestrictionThatWasMadeSinceTheRestore) {
  MemoryKv kv;
  Catalog catalog(kv);
  const auto is_barred_after = [&](const std::string& line) {
    recall_removal(catalog, line);
    return !barred_to(catalog.view(), {}).empty();
  };
  EXPECT_TRUE(is_barred_after(line_of(0, 3, true)));
  EXPECT_TRUE(is_barred_after(line_of(0, 2, false)));
  EXPECT_FALSE(is_barred_after(line_of(0, 4, false)));
  EXPECT_TRUE(is_barred_after(line_of(1, 5, true)));
  EXPECT_TRUE(is_barred_after(line_of(0, 9, false)));
  EXPECT_EQ(removals_in(catalog.view()), std::vector{line_of(1, 5, true)});
}

}  // namespace
}  // namespace corrow

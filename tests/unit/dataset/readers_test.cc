#include "accounts/grants.h"
#include "site.h"
#include "volumes/stripe_map.h"

namespace corrow::dataset {
namespace {

TEST(Readers, ABarredUserCannotAddressStripesWhetherOrNotTheirRecodingHasEnded) {
  constexpr uint64_t kCopies = 0x101, kStripes = 0x201;
  for (const std::string& key : {cluster::volume_key(kCopies), cluster::recoded_key(kCopies)}) {
    Site site;
    site[0].catalog.transact([&](Transaction& transaction) {
      proto::Grant grant;
      grant.set_restricts(true);
      transaction.put(restriction_key("blind"), std::move(grant));
      cluster::Volume volume;
      cluster::note_in(*volume.mutable_recoding(), {kStripes, 7});
      transaction.put(key, std::move(volume));
    });
    ThreadPool threads(1);
    const auto fetch = [&](uint32_t object) {
      site[0].datasets->require_records(threads, {}, std::array{Address{kStripes, object}});
    };
    EXPECT_THAT([&] { fetch(7); }, Fails(Fault::kInput, "names no raw record")) << key;
    EXPECT_NO_THROW(fetch(8));
  }
}

}  // namespace
}  // namespace corrow::dataset

#include "true_disks.h"

namespace corrow::dataset {
namespace {

using LateLoads = TrueDisks;

TEST_F(LateLoads, OneThatWasUnderWayAtTheBackupIsSalvagedFromItsDisks) {
  const Events second = make_run(2, 20);
  Kv::Listing backup;
  site[0].writer.after_next_segment([&] { backup = site.kv.list(); });
  site[0].load(second);
  site.restore(backup);
  shelf = images();
  for (MemoryFileSystem& disk : site.disks | std::views::take(3)) disk.wipe();
  site.start();
  agree_to_all_doubts();

  // Once this one has gone, the upkeep has been over the backup's too.
  const std::string later = key::staging(UINT64_MAX);
  site[0].catalog.transact([&](Transaction& transaction) { transaction.put(later, pb::Staging()); });
  ASSERT_TRUE(eventually([&] { return site[0].count_keys(later) == 0; }));

  EXPECT_EQ(site[0].read("latest", keep_apart(put_back())), second);
  EXPECT_EQ(site[0].read(), first);
  EXPECT_TRUE(eventually([&] { return site[0].count_keys(std::string(key::kStagings)) == 0; }));
}

}  // namespace
}  // namespace corrow::dataset

#include "writing/row_buffer.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "snapshots/events.h"

namespace corrow::dataset {
namespace {

Table events_from(Nanos first, size_t rows) {
  Table events = Table::zeros(bare_schema(), rows);
  std::ranges::iota(events.columns[0].values<Nanos>(), first);
  return events;
}

TEST(RowBuffer, FillsASpareWithItsOwnRowsUntilThatExpires) {
  constexpr size_t kBatch = 50'000;
  Spares<Table> spares;
  std::vector<const char*> places;
  for (const Nanos start : {0, 1'000'000}) {
    RowBuffer buffer;
    for (size_t batch = 0; batch < 4; ++batch)
      buffer.add(events_from(start + batch * kBatch, kBatch), 4 * kBatch, nullptr, &spares);
    Table rows = buffer.take(4 * kBatch);
    EXPECT_TRUE(rows.columns[0].data == events_from(start, 4 * kBatch).columns[0].data);
    places.push_back(rows.columns[0].data.data());
    spares.give(std::move(rows));
    spares.expire(1min);
  }
  EXPECT_TRUE(places[0] == places[1]);
  spares.expire(0s);
  EXPECT_TRUE(spares.take().columns.empty());
}

}  // namespace
}  // namespace corrow::dataset

#include "store/fragment_store.h"

#include <gtest/gtest.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <random>
#include <ranges>
#include <thread>

#include "base/address.h"
#include "store/local_file_system.h"
#include "support/errors.h"
#include "support/memory_file_system.h"

namespace corrow {
namespace {

constexpr FragmentId kId{0xabc, 7, 2};
constexpr uint32_t kBlock = FragmentFile::kBlock;
const std::string kPath = "data/owner-me/extents/0000000000000abc.2.extent";
const std::string kTable = "data/owner-me/extents/0000000000000abc.2.table";

Bytes pattern(size_t size) {
  Bytes bytes(size, 0);
  std::ranges::generate(bytes, std::mt19937(size));
  return bytes;
}

FragmentStore store_on(FileSystem& files, const std::string& directory = "data") {
  return {files, directory, "me", [](uint64_t, int64_t) {}};
}

void put(FragmentStore& store, FragmentId id, uint32_t length, uint32_t offset, std::string_view bytes) {
  store.write(std::array{FragmentPart{id, length, offset, bytes}}, Urgency::kAtOnce);
}

FragmentId object(uint32_t number) { return {kId.volume, number, kId.index}; }

// Objects 0 to count - 1, each `pattern(size + number)`.
void fill(FragmentStore& store, uint32_t count, uint32_t size) {
  for (uint32_t i = 0; i < count; ++i) put(store, object(i), size + i, 0, pattern(size + i));
}

std::vector<uint32_t> bounds_in(FragmentStore& store) { return store.extents(kId.volume)[kId.index].objects; }

Bytes contents(MemoryFileSystem& files, const std::string& path) {
  Bytes bytes;
  files.damage(path, [&](const Bytes& file) { bytes = file; });
  return bytes;
}

bool is_whole(FragmentStore& store, FragmentId id = kId) {
  return store.verify(id, [](size_t) {});
}

TEST(FragmentStore, WritesReadsListsAndRemovesOnARealDisk) {
  LocalFileSystem files;
  const std::string directory = std::format("{}corrow-store-{:x}", testing::TempDir(), random_id());
  FragmentStore store = store_on(files, directory);
  const Bytes bytes = pattern(2 * kBlock + 10);
  put(store, kId, bytes.size(), kBlock, bytes.substr(kBlock, kBlock));
  put(store, kId, bytes.size(), 0, bytes.substr(0, kBlock));
  EXPECT_FALSE(store.list(kId.volume).at(0).finished);
  EXPECT_FALSE(is_whole(store));
  put(store, kId, bytes.size(), 2 * kBlock, bytes.substr(2 * kBlock));

  Bytes out(100, '?');
  store.open(kId).read(4050, out, checksum(bytes.substr(4050, 100)));
  EXPECT_EQ(out, bytes.substr(4050, 100));
  store.open(kId).read_blocks(bytes.size() - 40, out);
  EXPECT_EQ(out, bytes.substr(bytes.size() - 40) + Bytes(60, 0));
  EXPECT_EQ(store.volumes(), std::vector{kId.volume});

  store.remove(store.list(kId.volume));
  EXPECT_EQ(store.size(kId.volume), 0U);
  EXPECT_THROW(store.open(kId), Error);
  files.remove(directory);
}

TEST(FragmentStore, ALargeFragmentIsWholeThoughItsPartsCameSideBySide) {
  LocalFileSystem files;
  const std::string directory = std::format("{}corrow-store-{:x}", testing::TempDir(), random_id());
  FragmentStore store = store_on(files, directory);
  const Bytes bytes = pattern((33 << 20) + 10);
  // Parts of all sizes, side by side.
  const std::array<uint32_t, 8> ends = {0,           kBlock,  15 * kBlock, 16 * kBlock,
                                        49 * kBlock, 8 << 20, 27 << 20,    32 << 20};
  const auto write = [&](uint32_t from, uint32_t to) {
    put(store, kId, bytes.size(), from, std::string_view(bytes).substr(from, to - from));
  };
  std::vector<std::jthread> writers;
  for (size_t part = 1; part < ends.size(); ++part) writers.emplace_back(write, ends[part - 1], ends[part]);
  writers.clear();
  write(ends.back(), bytes.size());

  Bytes out(bytes.size(), '?');
  store.open(kId).read_blocks(0, out);
  EXPECT_TRUE(out == bytes);
  files.remove(directory);
}

TEST(FragmentStore, AWriteThatReturnedSurvivesAPowerCut) {
  MemoryFileSystem files;
  FragmentStore store = store_on(files, "data/objects");
  put(store, kId, 5, 0, "hello");
  files.cut_power();
  FragmentStore again = store_on(files, "data/objects");
  EXPECT_TRUE(is_whole(again));
}

TEST(FragmentStore, AFailedSyncEndsWritingForGood) {
  MemoryFileSystem files;
  FragmentStore store = store_on(files);
  put(store, {kId.volume, 1}, 5, 0, "first");
  files.fail_syncs(true);
  EXPECT_THROW(put(store, kId, 5, 0, "hello"), Error);
  files.fail_syncs(false);
  store.probe();
  EXPECT_THROW(put(store, kId, 5, 0, "hello"), Error);
  EXPECT_FALSE(is_whole(store));
  EXPECT_TRUE(is_whole(store, {kId.volume, 1}));
}

// Runs `action` in a process that can open only `spare` more files.
std::optional<Fault> fault_with_descriptors(int spare, const std::function<void()>& action) {
  const int lowest_free = dup(0);
  close(lowest_free);
  rlimit usual{};
  getrlimit(RLIMIT_NOFILE, &usual);
  const rlimit tight{static_cast<rlim_t>(lowest_free + spare), usual.rlim_max};
  setrlimit(RLIMIT_NOFILE, &tight);
  const std::optional<Fault> fault = fault_of(action);
  setrlimit(RLIMIT_NOFILE, &usual);
  return fault;
}

TEST(FragmentStore, AMomentWithoutDescriptorsIsNoFaultOfTheDisk) {
  LocalFileSystem files;
  const std::string directory = std::format("{}corrow-store-{:x}", testing::TempDir(), random_id());
  FragmentStore store = store_on(files, directory);
  // The first can't make the extent, and the second can't sync its name.
  for (const int spare : {0, 1}) {
    EXPECT_EQ(fault_with_descriptors(spare, [&] { put(store, kId, 5, 0, "hello"); }), Fault::kRetry);
    store.probe();
    EXPECT_TRUE(store.writable());
  }
  put(store, kId, 5, 0, "hello");
  EXPECT_EQ(fault_with_descriptors(0, [&] { is_whole(store); }), Fault::kRetry);
  EXPECT_TRUE(is_whole(store));
  files.remove(directory);
}

TEST(FragmentStore, AFileUnderAnotherNameIsDamage) {
  MemoryFileSystem files;
  FragmentStore store = store_on(files);
  put(store, kId, 5, 0, "hello");
  put(store, {0xdef, 7, 2}, 5, 0, "hello");
  files.rename(kPath, "data/owner-me/extents/0000000000000def.2.extent");
  EXPECT_FALSE(is_whole(store, {0xdef, 7, 2}));
}

TEST(FragmentStore, TheFileIsAsDocumented) {
  using namespace std::string_literals;
  MemoryFileSystem files;
  FragmentStore store = store_on(files);
  put(store, kId, 5, 0, "hello");
  put(store, object(8), 0, 0, "");
  const auto crc = [](const Bytes& bytes) {
    return Bytes(std::from_range, std::bit_cast<std::array<char, 4>>(checksum(bytes)));
  };
  const Bytes name = "\xbc\x0a\0\0\0\0\0\0\7\0\0\0\2\0\0\0"s;
  const Bytes header = "CRWF\1\0\0\0"s + name + "\5\0\0\0"s;
  const Bytes zero(4, 0);
  const Bytes frame = header + crc(header + zero) + "hello" + crc(name + zero + "hello");
  EXPECT_EQ(contents(files, kPath).substr(0, kBlock + 4), frame + Bytes(kBlock - frame.size(), 0) + "CRWF");
  const Bytes place = zero + "\5\0\0\0"s;
  EXPECT_EQ(contents(files, kTable).substr(0, 16), "\7\0\0\0"s + place + crc(name + place));
}

TEST(FragmentStore, NoDamageGoesUnnoticedOrGivesWrongBytes) {
  std::mt19937 random(1);
  for (int round = 0; round < 3000; ++round) {
    MemoryFileSystem files;
    FragmentStore store = store_on(files);
    const Bytes bytes = pattern(random() % (round % 2 ? 40 : 3 * kBlock));
    put(store, kId, bytes.size(), 0, bytes);
    files.damage(kPath, [&](Bytes& file) {
      const size_t at = random() % file.size();
      random() % 3 ? void(file[at] ^= static_cast<char>(1 + random() % 255)) : file.resize(at);
    });
    ASSERT_FALSE(is_whole(store));

    const uint32_t offset = random() % (bytes.size() + 1);
    Bytes out(random() % (bytes.size() - offset + 1), 0);
    try {
      store.open(kId).read_blocks(offset, out);
      ASSERT_EQ(out, bytes.substr(offset, out.size()));
    } catch (const Error& error) {
      ASSERT_EQ(error.fault(), Fault::kMissing);
    }
  }
}

TEST(Extents, FilesGrowWithBytesAndNoByteIsWrittenTwice) {
  MemoryFileSystem files;
  FragmentStore store = store_on(files);
  fill(store, 50, 3000);
  const Bytes before = contents(files, kPath);
  put(store, object(3), 5, 0, "again");
  put(store, object(50), 5, 0, "later");
  EXPECT_EQ(files.files().size(), 2U);
  const Bytes after = contents(files, kPath);
  EXPECT_TRUE(after.starts_with(before));
  EXPECT_EQ(after.find("CRWF", before.size()) % kBlock, 0U);
  EXPECT_EQ(store.open(object(3)).length(), 5U);
}

TEST(Extents, AStartReadsOnlyTheSummaryAndWhatHasChangedSince) {
  MemoryFileSystem files;
  FragmentStore store = store_on(files);
  for (uint64_t volume = 1; volume <= 20; ++volume) put(store, {volume, 0, 0}, 5, 0, "hello");
  fill(store, 10, 100);
  store.save_summary();
  put(store, object(10), 5, 0, "later");
  files.reads = 0;
  FragmentStore again = store_on(files);
  EXPECT_EQ(files.reads, 2);
  EXPECT_EQ(bounds_in(again), (std::vector<uint32_t>{0, 11}));
  EXPECT_EQ(again.extents(20)[0].objects, (std::vector<uint32_t>{0, 1}));
  EXPECT_EQ(again.size(20), store.size(20));
  EXPECT_TRUE(is_whole(again, {20, 0, 0}));
}

TEST(Extents, AShorterExtentLacksItsTailWhateverTheSummaryAndTheTableSay) {
  MemoryFileSystem files;
  FragmentStore store = store_on(files);
  fill(store, 10, 100);
  store.save_summary();
  files.damage(kPath, [](Bytes& file) { file.resize(6 * kBlock + 50); });
  FragmentStore again = store_on(files);
  EXPECT_EQ(bounds_in(again), (std::vector<uint32_t>{0, 6}));
  put(again, object(8), 5, 0, "again");
  EXPECT_TRUE(is_whole(again, object(8)));
  EXPECT_FALSE(is_whole(again, object(6)));
}

TEST(Extents, AFrameThatWasCutOffStaysLostThoughTheFileGrowsOverIt) {
  MemoryFileSystem files;
  FragmentStore store = store_on(files);
  fill(store, 10, 100);
  store.remove(std::array{store.list(kId.volume)[0]});  // That syncs the table.
  files.damage(kPath, [](Bytes& file) { file.resize(6 * kBlock + 50); });
  FragmentStore shorter = store_on(files);
  put(shorter, object(8), 5, 0, "again");
  files.cut_power();
  FragmentStore longer = store_on(files);
  EXPECT_EQ(bounds_in(longer), (std::vector<uint32_t>{1, 6, 8, 9}));
}

TEST(Extents, ADamagedFrameDoesNotStandInForItsRepairOnceThatIsCutOff) {
  MemoryFileSystem files;
  FragmentStore store = store_on(files);
  fill(store, 3, 100);
  files.damage(kPath, [](Bytes& file) { file[kBlock + 50] ^= 1; });
  for (const uint32_t number : {1, 2}) put(store, object(number), 100 + number, 0, pattern(100 + number));
  files.damage(kPath, [](Bytes& file) { file.resize(3 * kBlock); });
  for (const uint32_t number : {3, 4}) {
    FragmentStore again = store_on(files);
    EXPECT_EQ(bounds_in(again), (std::vector<uint32_t>{0, 1, 2, number}));
    put(again, object(number), 5, 0, "later");
  }
}

TEST(Extents, AStartListsJustWhatIsWholeHoweverOftenTheFileWasCutAndMended) {
  std::mt19937 random(1);
  for (int round = 0; round < 300; ++round) {
    MemoryFileSystem files;
    std::map<uint32_t, size_t> ends;  // Of each object's first frame that is whole.
    for (int start = 0; start < 6; ++start) {
      FragmentStore store = store_on(files);
      std::vector<uint32_t> listed;
      for (const FragmentEntry& entry : store.list(kId.volume)) {
        if (entry.finished) listed.push_back(entry.id.object);
      }
      ASSERT_EQ(listed, std::vector(std::from_range, ends | std::views::keys)) << round;
      for (const uint32_t number : listed) ASSERT_TRUE(is_whole(store, object(number))) << round;
      for (uint32_t writes = 1 + random() % 5; writes > 0; --writes) {
        const uint32_t number = random() % 6;
        put(store, object(number), 3000 * number + 9, 0, pattern(3000 * number + 9));
        ends.try_emplace(number, contents(files, kPath).size());
      }
      if (random() % 2) store.save_summary();
      if (random() % 2) files.cut_power();
      if (random() % 3 == 0) continue;
      const size_t size = random() % contents(files, kPath).size();
      files.damage(kPath, [&](Bytes& file) { file.resize(size); });
      if (random() % 2) files.damage(kTable, [&](Bytes& file) { file.resize(random() % (file.size() + 1)); });
      std::erase_if(ends, [&](const auto& each) { return each.second > size; });
    }
  }
}

TEST(Extents, AStartFindsWhatWasCutOffWhileTheNodeRan) {
  MemoryFileSystem files;
  FragmentStore store = store_on(files);
  fill(store, 3, 100);
  files.damage(kPath, [](Bytes& file) { file.resize(kBlock); });
  put(store, object(2), 5, 0, "again");
  FragmentStore again = store_on(files);
  EXPECT_EQ(bounds_in(again), (std::vector<uint32_t>{0, 1, 2, 3}));
}

TEST(Extents, ADamagedFrameDoesNotStandInForARepairThatBothFilesLost) {
  MemoryFileSystem files;
  FragmentStore store = store_on(files);
  fill(store, 2, 100);
  files.damage(kPath, [](Bytes& file) { file[kBlock + 50] ^= 1; });
  const Bytes extent = contents(files, kPath), table = contents(files, kTable);
  store.save_summary();
  put(store, object(1), 101, 0, pattern(101));
  files.damage(kPath, [&](Bytes& file) { file.resize(extent.size()); });
  files.damage(kTable, [&](Bytes& file) { file.resize(table.size()); });
  FragmentStore again = store_on(files);
  EXPECT_EQ(bounds_in(again), (std::vector<uint32_t>{0, 1}));
}

TEST(Extents, APartThatWasCutOffFinishesNothing) {
  MemoryFileSystem files;
  FragmentStore store = store_on(files);
  const Bytes bytes = pattern(kBlock + 5);
  put(store, kId, bytes.size(), 0, bytes.substr(0, kBlock));
  files.damage(kPath, [](Bytes& file) { file.pop_back(); });
  EXPECT_EQ(fault_of([&] { put(store, kId, bytes.size(), kBlock, bytes.substr(kBlock)); }), Fault::kRetry);
  EXPECT_TRUE(bounds_in(store).empty());
  EXPECT_EQ(store.altered(), std::set{kId.volume});
}

TEST(Survey, FindsEachKindOfChangeOnARealDiskOnce) {
  namespace fs = std::filesystem;
  LocalFileSystem files;
  const std::string directory = std::format("{}corrow-store-{:x}/", testing::TempDir(), random_id());
  const std::string path = directory + kPath;
  const std::string aside = directory + "aside";
  FragmentStore store = store_on(files, directory + "data");
  fill(store, 3, 100);
  const auto expect_found = [&](const std::vector<uint32_t>& bounds) {
    store.survey();
    EXPECT_EQ(store.altered(), std::set{kId.volume});
    EXPECT_EQ(bounds_in(store), bounds);
    store.note_reported(kId.volume);
    store.survey();
    EXPECT_TRUE(store.altered().empty());
  };
  fs::copy_file(path, aside);
  fs::rename(aside, path);
  expect_found({0, 3});
  fs::resize_file(path, fs::file_size(path) - 1);
  expect_found({0, 2});
  fs::rename(path, aside);
  expect_found({});
  fs::rename(aside, path);
  expect_found({0, 2});
  files.remove(directory);
  EXPECT_EQ(fault_of([&] { store.survey(); }), Fault::kMissing);
}

// Cuts the file to every kind of size, before each call that `write` makes to it. The cut must be found, and
// neither the store nor a start may list a frame that it took.
void expect_cuts_found(const std::function<void(MemoryFileSystem&, FragmentStore&)>& prepare,
                       const std::function<void(FragmentStore&)>& write) {
  int cuts = 0;
  for (int call = 0; call < 8; ++call) {
    for (const size_t lost : {3U, 40U, kBlock, 2 * kBlock, ~0U}) {
      MemoryFileSystem files;
      FragmentStore first = store_on(files);
      fill(first, 3, 100);
      first.save_summary();
      FragmentStore store = store_on(files);
      prepare(files, store);
      int calls_left = call;
      bool was_cut = false;
      const Bytes table = contents(files, kTable);
      files.before_write = [&] {
        if (calls_left-- != 0 || contents(files, kTable) != table) return;
        files.damage(kPath, [&](Bytes& file) { file.resize(file.size() - std::min(lost, file.size())); });
        was_cut = true;
      };
      fault_of([&] { write(store); });
      if (!was_cut) continue;
      ++cuts;
      SCOPED_TRACE(std::format("{} bytes before call {}", lost, call));
      store.survey();
      EXPECT_EQ(store.altered(), std::set{kId.volume});
      files.cut_power();
      FragmentStore again = store_on(files);
      for (const FragmentEntry& entry : again.list(kId.volume))
        EXPECT_TRUE(!entry.finished || is_whole(again, entry.id)) << entry.id.object;
    }
  }
  EXPECT_GE(cuts, 10);
}

void put_later(FragmentStore& store) { put(store, object(4), 5, 0, "later"); }

TEST(Survey, FindsACutBetweenTheCheckOfAWriteAndItsFirstByteOrWithinIt) {
  expect_cuts_found([](auto&, auto&) {}, put_later);
  expect_cuts_found([](auto&, FragmentStore& store) { put(store, object(3), 0, 0, ""); }, put_later);
}

TEST(Survey, FindsACutWithinARepairOrBetweenTheFragmentsOfOneWrite) {
  expect_cuts_found([](auto&, auto&) {}, [](FragmentStore& store) { put(store, object(1), 5, 0, "again"); });
  expect_cuts_found(
      [](auto&, auto&) {},
      [](FragmentStore& store) {
        store.write(std::array{FragmentPart{object(3), 3, 0, "one"}, FragmentPart{object(4), 3, 0, "two"}},
                    Urgency::kAtOnce);
      });
}

TEST(Survey, FindsACutWithinAWriteThoughTheLastFrameWasRemoved) {
  expect_cuts_found([](auto&, FragmentStore& store) { store.remove(std::array{store.list(kId.volume)[2]}); },
                    put_later);
}

TEST(Survey, FindsACutWithinAPartThatIsSentAgain) {
  const auto put_first = [](FragmentStore& store) { put(store, kId, 3 * kBlock, 0, pattern(2 * kBlock)); };
  expect_cuts_found([&](auto&, FragmentStore& store) { put_first(store); }, put_first);
}

TEST(Survey, ReadsNothingAndTakesNoneOfTheStoresOwnChangesForAnothers) {
  MemoryFileSystem files;
  FragmentStore store = store_on(files);
  {
    const std::jthread surveyor([&](const std::stop_token& stop) {
      while (!stop.stop_requested()) store.survey();
    });
    std::vector<std::jthread> writers;
    for (uint32_t writer = 0; writer < 3; ++writer) {
      writers.emplace_back([&, writer] {
        for (uint32_t i = 0; i < 500; ++i) {
          put(store, object(3 * i + writer), i, 0, pattern(i));
          put(store, {writer, i}, 5, 0, "brief");
          store.remove_volume(writer);
        }
      });
    }
  }
  EXPECT_TRUE(store.altered().empty());
  // Just the writes read: each of them the end mark twice, but the first of a file once.
  EXPECT_EQ(files.reads, 2 * 3000 - 1501);
}

TEST(Extents, ATornFrameIsNeverFinishedAndHidesNoLaterOne) {
  for (const size_t torn_byte : {0U, kBlock}) {
    MemoryFileSystem files;
    FragmentStore store = store_on(files);
    fill(store, 3, 2 * kBlock);
    files.cut_power();  // The table was never synced.
    files.damage(kPath, [&](Bytes& file) { file.replace(3 * kBlock + torn_byte, kBlock, kBlock, 0); });
    FragmentStore again = store_on(files);
    EXPECT_EQ(bounds_in(again), (std::vector<uint32_t>{0, 1, 2, 3}));
    put(again, object(3), 5, 0, "later");
    EXPECT_EQ(contents(files, kPath).size() / kBlock, 9U);
  }
}

TEST(Extents, ALastPartFinishesNothingIfAnEarlierOneWasLost) {
  MemoryFileSystem files;
  FragmentStore store = store_on(files);
  const Bytes bytes = pattern(kBlock + 5);
  put(store, kId, bytes.size(), 0, bytes.substr(0, kBlock));
  store.remove(store.list(kId.volume));
  EXPECT_EQ(fault_of([&] { put(store, kId, bytes.size(), kBlock, bytes.substr(kBlock)); }), Fault::kRetry);
  EXPECT_TRUE(bounds_in(store).empty());
  EXPECT_TRUE(store.writable());
}

TEST(Extents, NoDamageToTheTableOrTheSummaryLosesOrRevivesAFragment) {
  std::mt19937 random(1);
  for (int round = 0; round < 500; ++round) {
    MemoryFileSystem files;
    FragmentStore store = store_on(files);
    fill(store, 6, random() % (3 * kBlock));
    const auto entries = store.list(kId.volume);
    store.remove(std::span(entries).subspan(2, 2));
    store.save_summary();
    for (const std::string& path : {kTable, std::string("data/owner-me/summary")}) {
      files.damage(path, [&](Bytes& file) {
        const size_t at = random() % (path == kTable ? 6 * 16 : file.size());
        if (random() % 3) file[at] ^= 1;
        if (random() % 3 == 0 && path != kTable) file.resize(at);
      });
    }
    if (round % 5 == 0) files.remove(kTable);
    FragmentStore again = store_on(files);
    ASSERT_EQ(bounds_in(again), (std::vector<uint32_t>{0, 2, 4, 6}));
    for (uint32_t i = 0; i < 6; ++i) ASSERT_EQ(is_whole(again, object(i)), i / 2 != 1);
  }
}

TEST(Extents, ARemovedFragmentStaysRemovedThroughAPowerCut) {
  MemoryFileSystem files;
  FragmentStore store = store_on(files);
  fill(store, 3, 100);
  store.save_summary();
  store.remove(std::array{store.list(kId.volume)[1]});
  files.cut_power();
  FragmentStore again = store_on(files);
  EXPECT_EQ(bounds_in(again), (std::vector<uint32_t>{0, 1, 2, 3}));
}

TEST(Extents, OneThatIsMadeAnewIsNotTakenForItsNamesake) {
  MemoryFileSystem files;
  FragmentStore store = store_on(files);
  put(store, object(1), 5, 0, "first");
  store.save_summary();
  files.remove(kPath);
  put(store, object(2), 5, 0, "other");
  FragmentStore again = store_on(files);
  EXPECT_EQ(bounds_in(again), (std::vector<uint32_t>{2, 3}));
}

TEST(Extents, ARecordTakesOneReadAndSoDoNeighbours) {
  MemoryFileSystem files;
  FragmentStore store = store_on(files);
  fill(store, 4, 200'000);
  const auto reads_for = [&](const std::vector<std::pair<uint32_t, uint32_t>>& places) {
    std::vector<Bytes> got(places.size(), Bytes(50'000, 0));
    std::vector<FragmentRead> reads;
    for (const auto& [number, offset] : places) {
      reads.push_back({object(number), offset, got[reads.size()],
                       checksum(pattern(200'000 + number).substr(offset, 50'000))});
    }
    files.reads = 0;
    store.read(reads, Urgency::kAwaited);
    for (size_t i = 0; i < reads.size(); ++i) EXPECT_EQ(checksum(got[i]), reads[i].checksum);
    return files.reads.load();
  };
  EXPECT_EQ(reads_for({{2, 70'000}}), 1);
  EXPECT_EQ(reads_for({{3, 0}, {0, 0}, {1, 0}}), 3);
  EXPECT_EQ(reads_for({{2, 0}, {1, 100'000}, {1, 150'000}, {2, 0}}), 1);
}

TEST(Extents, AScrubReadsInSequenceAndGoesOnWhereItStopped) {
  MemoryFileSystem files;
  FragmentStore store = store_on(files);
  fill(store, 7, 1'500'000);
  for (const size_t byte : {100, 9'000'000}) files.damage(kPath, [&](Bytes& file) { file[byte] ^= 1; });
  files.reads = 0;
  FragmentStore::Scrubbed first = store.scrub({});
  EXPECT_LE(files.reads, 2);
  EXPECT_EQ(first.suspects, std::vector{object(0)});
  store.save_summary();

  FragmentStore again = store_on(files);
  size_t bytes = first.bytes;
  std::vector<FragmentId> suspects;
  for (auto step = again.scrub({}); !step.ends_pass; step = again.scrub({})) {
    bytes += step.bytes;
    suspects.append_range(step.suspects);
  }
  EXPECT_EQ(bytes, 7 * 1'500'000 + 21U);
  EXPECT_EQ(suspects, std::vector{object(5)});
}

// A disk whose cache goes on giving the bytes that were written, whatever has become of them.
class CachingFileSystem : public MemoryFileSystem {
 public:
  MemoryFileSystem beneath;
  std::unique_ptr<File> open_uncached(const std::string& path) override { return beneath.open(path); }
};

TEST(Extents, RotBeneathTheCacheIsFoundAndConfirmed) {
  CachingFileSystem files;
  FragmentStore store = store_on(files);
  fill(store, 3, 10'000);
  files.beneath.restore(files.image());
  files.beneath.damage(kPath, [&](Bytes& file) { file[100] ^= 1; });
  EXPECT_EQ(store.scrub({}).suspects, std::vector{object(0)});
  EXPECT_FALSE(is_whole(store, object(0)));
  EXPECT_TRUE(is_whole(store, object(1)));
}

TEST(LocalFiles, AnUncachedReadGivesAnyRangeAndNoneBeyondTheEnd) {
  LocalFileSystem files;
  const std::string path = std::format("{}corrow-file-{:x}", testing::TempDir(), random_id());
  const Bytes bytes = pattern(200'001);
  files.open_to_write(path)->write(0, bytes);
  const auto file = files.open_uncached(path);
  const std::array<size_t, 7> places = {0, 1, 4095, 65'536, 65'537, 200'000, 200'001};
  for (const auto [from, to] : std::views::cartesian_product(places, places)) {
    if (from > to) continue;
    Bytes out(to - from, '?');
    file->read(from, out);
    EXPECT_TRUE(out == bytes.substr(from, to - from)) << from << " to " << to;
  }
  Bytes out(2, '?');
  EXPECT_EQ(fault_of([&] { file->read(200'000, out); }), Fault::kMissing);
  files.remove(path);
}

// Files of stored formats 1 and 2, in two volumes. Object 1 has a rotten header, and 2 a rotten block.
void make_old_files(FileSystem& files) {
  for (const uint64_t volume : {1, 2}) {
    const std::string folder = std::format("data/owner-me/{:016x}", volume);
    files.make_directory(folder);
    for (uint32_t number = 0; number < 4; ++number) {
      const Bytes bytes = pattern(number * 5000);
      const FragmentPart part{{volume, number, 3}, number * 5000, 0, bytes};
      const std::shared_ptr<File> file = files.open_to_write(std::format("{}/{}.3", folder, number));
      FragmentFile(part.id, part.length, file, 0).write(part, std::bind_front(&File::write, file));
      if (number == 1 || number == 2) file->write(number == 1 ? 25 : 9000, "rot");
      file->sync();
    }
    files.open_to_write(folder + "/4.3.part");
    for (const char* each : {"", "/..", "/../..", "/../../.."}) files.open_directory(folder + each)->sync();
  }
}

// A disk that stops before its nth change.
class StoppingFileSystem : public MemoryFileSystem {
 public:
  int changes_left = -1;
  std::unique_ptr<File> open_to_write(const std::string& path) override {
    count();
    return MemoryFileSystem::open_to_write(path);
  }
  std::unique_ptr<File> open_to_change(const std::string& path) override {
    count();
    return MemoryFileSystem::open_to_change(path);
  }
  std::unique_ptr<File> open_directory(const std::string& path) override {
    count();
    return MemoryFileSystem::open_directory(path);
  }
  // A deletion may reach the disk at once.
  void remove(const std::string& path) override {
    count();
    MemoryFileSystem::remove(path);
    MemoryFileSystem::open_directory(path + "/..")->sync();
  }

 private:
  void count() {
    if (changes_left == 0) fail(Fault::kRetry, "the machine has stopped");
    changes_left -= changes_left > 0;
  }
};

TEST(Migration, SurvivesACrashOrAPowerCutAtEachStepAndKeepsDamageVisible) {
  bool finished = false;
  for (int round = 0; !finished; ++round) {
    StoppingFileSystem files;
    make_old_files(files);
    files.changes_left = round / 2;
    finished = !fault_of([&] { store_on(files); }) && files.changes_left > 0;
    files.changes_left = -1;
    if (round % 2) files.cut_power();
    store_on(files);
    files.cut_power();
    FragmentStore store = store_on(files);
    ASSERT_EQ(files.files().size(), 4U);
    for (const uint64_t volume : {1, 2}) {
      for (uint32_t number = 0; number < 4; ++number)
        ASSERT_EQ(is_whole(store, {volume, number, 3}), number != 2) << round;
      Bytes sound(100, 0);
      store.open({volume, 2, 3}).read(0, sound, checksum(pattern(10'000).substr(0, 100)));
      EXPECT_EQ(store.extents(volume)[3].objects, (std::vector<uint32_t>{0, 4}));
    }
  }
}

}  // namespace
}  // namespace corrow

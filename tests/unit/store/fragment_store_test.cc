#include "store/fragment_store.h"

#include <gtest/gtest.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <random>
#include <thread>

#include "base/address.h"
#include "store/local_file_system.h"
#include "support/errors.h"
#include "support/memory_file_system.h"

namespace corrow {
namespace {

constexpr FragmentId kId{0xabc, 7, 2};
constexpr uint32_t kBlock = FragmentFile::kBlock;
const std::string kPath = "data/owner-me/0000000000000abc/7.2";

Bytes pattern(size_t size) {
  Bytes bytes(size, 0);
  std::ranges::generate(bytes, std::mt19937(size));
  return bytes;
}

FragmentStore store_on(FileSystem& files, const std::string& directory = "data") {
  return {files, directory, "me", [](uint64_t, int64_t) {}};
}

bool is_whole(FragmentStore& store, FragmentId id = kId) {
  return store.verify(id, [](size_t) {});
}

TEST(FragmentStore, WritesReadsListsAndRemovesOnARealDisk) {
  LocalFileSystem files;
  const std::string directory = std::format("{}corrow-store-{:x}", testing::TempDir(), random_id());
  FragmentStore store = store_on(files, directory);
  const Bytes bytes = pattern(2 * kBlock + 10);
  store.write(kId, bytes.size(), kBlock, bytes.substr(kBlock, kBlock));
  store.write(kId, bytes.size(), 0, bytes.substr(0, kBlock));
  EXPECT_FALSE(store.list(kId.volume).at(0).finished);
  EXPECT_FALSE(is_whole(store));
  store.write(kId, bytes.size(), 2 * kBlock, bytes.substr(2 * kBlock));

  Bytes out(100, '?');
  store.open(kId).read(4050, out, checksum(bytes.substr(4050, 100)));
  EXPECT_EQ(out, bytes.substr(4050, 100));
  store.open(kId).read_blocks(bytes.size() - 40, out);
  EXPECT_EQ(out, bytes.substr(bytes.size() - 40) + Bytes(60, 0));
  EXPECT_EQ(store.volumes(), std::vector{kId.volume});

  store.remove(store.list(kId.volume).at(0));
  EXPECT_EQ(store.size(kId.volume), 0U);
  EXPECT_THROW(store.open(kId), Error);
  files.remove(directory);
}

TEST(FragmentStore, ALargeFragmentIsWholeThoughMostOfItPassedTheCacheBy) {
  LocalFileSystem files;
  const std::string directory = std::format("{}corrow-store-{:x}", testing::TempDir(), random_id());
  FragmentStore store = store_on(files, directory);
  const Bytes bytes = pattern((33 << 20) + 10);
  // Parts of all sizes, side by side.
  const std::array<uint32_t, 8> ends = {0,           kBlock,  15 * kBlock, 16 * kBlock,
                                        49 * kBlock, 8 << 20, 27 << 20,    32 << 20};
  const auto write = [&](uint32_t from, uint32_t to) {
    store.write(kId, bytes.size(), from, std::string_view(bytes).substr(from, to - from));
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
  store.write(kId, 5, 0, "hello");
  files.cut_power();
  EXPECT_TRUE(is_whole(store));
}

TEST(FragmentStore, AFailedSyncEndsWritingForGood) {
  MemoryFileSystem files;
  FragmentStore store = store_on(files);
  store.write({kId.volume, 1}, 5, 0, "first");
  files.fail_syncs(true);
  EXPECT_THROW(store.write(kId, 5, 0, "hello"), Error);
  files.fail_syncs(false);
  store.probe();
  EXPECT_THROW(store.write(kId, 5, 0, "hello"), Error);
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
  // The first can't sync the new volume's name, and the second not the fragment's.
  for (const int spare : {0, 1}) {
    EXPECT_EQ(fault_with_descriptors(spare, [&] { store.write(kId, 5, 0, "hello"); }), Fault::kRetry);
    store.probe();
    EXPECT_TRUE(store.writable());
  }
  store.write(kId, 5, 0, "hello");
  EXPECT_EQ(fault_with_descriptors(0, [&] { is_whole(store); }), Fault::kRetry);
  EXPECT_TRUE(is_whole(store));
  files.remove(directory);
}

TEST(FragmentStore, AFileUnderAnotherNameIsDamage) {
  MemoryFileSystem files;
  FragmentStore store = store_on(files);
  store.write(kId, 5, 0, "hello");
  files.rename(kPath, "data/owner-me/0000000000000abc/8.2");
  EXPECT_FALSE(is_whole(store, {kId.volume, 8, 2}));
}

TEST(FragmentStore, TheFileIsAsDocumented) {
  using namespace std::string_literals;
  MemoryFileSystem files;
  store_on(files).write(kId, 5, 0, "hello");
  const auto crc = [](const Bytes& bytes) {
    return Bytes(std::from_range, std::bit_cast<std::array<char, 4>>(checksum(bytes)));
  };
  const Bytes name = "\xbc\x0a\0\0\0\0\0\0\7\0\0\0\2\0\0\0"s;
  const Bytes header = "CRWF\1\0\0\0"s + name + "\5\0\0\0"s;
  const Bytes zero(4, 0);
  files.damage(kPath, [&](Bytes& file) {
    EXPECT_EQ(file, header + crc(header + zero) + "hello" + crc(name + zero + "hello"));
  });
}

TEST(FragmentStore, NoDamageGoesUnnoticedOrGivesWrongBytes) {
  std::mt19937 random(1);
  for (int round = 0; round < 3000; ++round) {
    MemoryFileSystem files;
    FragmentStore store = store_on(files);
    const Bytes bytes = pattern(random() % (round % 2 ? 40 : 3 * kBlock));
    store.write(kId, bytes.size(), 0, bytes);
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

}  // namespace
}  // namespace corrow

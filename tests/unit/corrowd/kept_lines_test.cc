#include "corrowd/kept_lines.h"

#include <fcntl.h>
#include <gmock/gmock.h>
#include <sys/stat.h>

#include <fstream>

#include "base/types.h"
#include "support/eventually.h"

namespace corrow {
namespace {

using testing::ElementsAre;

class KeptLinesTest : public testing::Test {
 protected:
  KeptLinesTest() { std::filesystem::create_directory(folder_); }
  ~KeptLinesTest() override { std::filesystem::remove_all(folder_); }

  static std::vector<std::string> texts(const KeptLines& kept) {
    std::vector<std::string> all;
    for (const KeptLines::Line& line : kept.all()) all.push_back(*line);
    return all;
  }
  bool file_comes_to_be(const std::string& text) const {
    return eventually([&] {
      std::ifstream in(file_);
      return std::string(std::istreambuf_iterator<char>(in), {}) == text;
    });
  }

  const std::filesystem::path folder_ = std::filesystem::temp_directory_path() / std::to_string(random_id());
  const std::filesystem::path file_ = folder_ / "log";
};

TEST_F(KeptLinesTest, MemoryAndFileKeepTheLatest) {
  std::ofstream(file_) << "aaaa\nbbbb\ncccc\ndddd\n";
  KeptLines kept(file_, 10);
  EXPECT_TRUE(kept.is_full());
  kept.add("eeee");
  EXPECT_THAT(texts(kept), ElementsAre("dddd", "eeee"));
  EXPECT_TRUE(file_comes_to_be("dddd\neeee\n"));
}

TEST_F(KeptLinesTest, ATornLineSpoilsNoOther) {
  std::ofstream(file_) << "whole\nto";
  KeptLines kept(file_, 100);
  kept.add("next");
  EXPECT_FALSE(kept.is_full());
  EXPECT_TRUE(file_comes_to_be("whole\nnext\n"));
}

TEST_F(KeptLinesTest, LinesOutlastADiskThatFailsForAWhile) {
  KeptLines kept(file_, 100);
  std::filesystem::create_directories(file_ / "in the way");
  kept.add("first");
  ASSERT_TRUE(eventually([&] { return exists(folder_ / "log.new"); }));
  std::filesystem::remove_all(file_);
  EXPECT_TRUE(file_comes_to_be("first\n"));
}

// Opening a pipe waits for its reader.
TEST_F(KeptLinesTest, AHungDiskHoldsUpNobody) {
  {
    KeptLines kept(file_, 100);
    ASSERT_EQ(mkfifo(file_.c_str(), 0600), 0);
    kept.add("first");
    std::this_thread::sleep_for(1200ms);  // Either order must work. This makes the harder one likely.
    kept.add("second");
    EXPECT_THAT(texts(kept), ElementsAre("first", "second"));
  }
  const int pipe = open(file_.c_str(), O_RDONLY | O_NONBLOCK);
  std::string text;
  EXPECT_TRUE(eventually([&] {
    for (char letter = 0; read(pipe, &letter, 1) == 1;) text += letter;
    return text == "first\nsecond\n";
  }));
  close(pipe);
}

}  // namespace
}  // namespace corrow

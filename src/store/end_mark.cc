#include "store/end_mark.h"

#include <algorithm>

#include "base/error.h"

namespace corrow {
namespace {

bool try_read(File& file, uint64_t end, std::span<char> out) {
  try {
    file.read(end - out.size(), out);
    return true;
  } catch (const Error& error) {
    if (error.fault() != Fault::kMissing) throw;
    return false;
  }
}

}  // namespace

// A bad sector there must not bar the write that repairs it.
void EndMark::find(File& file, const std::function<uint64_t()>& end) {
  std::lock_guard lock(mutex_);
  if (found_) return;
  if (const uint64_t last = end(); last > 0 && try_read(file, last, word_)) end_ = last;
  found_ = true;
}

bool EndMark::write(File& file, uint64_t offset, std::string_view bytes) {
  const uint64_t end = offset + bytes.size();
  std::lock_guard lock(mutex_);
  const bool is_sent_again = offset < end_ && end_ <= end;
  if (is_sent_again) {
    if (!std::ranges::equal(bytes.substr(end_ - sizeof(Word) - offset, sizeof(Word)), word_)) return false;
    file.write(offset, bytes.substr(0, end_ - sizeof(Word) - offset));
    file.write(end_, bytes.substr(end_ - offset));
  } else {
    file.write(offset, bytes);
  }
  if (!is_in(file)) return false;
  if (end <= end_) return true;
  end_ = end;
  std::ranges::copy(bytes.substr(bytes.size() - sizeof(Word)), word_.begin());
  return true;
}

bool EndMark::stands(File& file) const {
  std::lock_guard lock(mutex_);
  return is_in(file);
}

bool EndMark::is_in(File& file) const {
  Word found;
  return end_ == 0 || (try_read(file, end_, found) && found == word_);
}

void EndMark::discard(File& file, uint64_t begin, uint64_t end) const {
  std::lock_guard lock(mutex_);
  file.discard(begin, (begin < end_ && end_ <= end ? end_ - sizeof(Word) : end) - begin);
}

}  // namespace corrow

#pragma once

#include <algorithm>
#include <array>
#include <iterator>
#include <memory>
#include <span>
#include <vector>

namespace corrow {

// A random-access list that grows at its end, and whose copies share all but their last few elements. So a
// copy costs microseconds at any size. The elements are not contiguous: step with indexes or iterators, never
// with pointers. As safe to use from many threads as a std::vector.
template <class T>
class SharedList {
 public:
  class const_iterator {
   public:
    using iterator_category = std::random_access_iterator_tag;
    using value_type = T;
    using difference_type = std::ptrdiff_t;

    const_iterator() = default;
    const_iterator(const SharedList* list, difference_type index) : list_(list), index_(index) {}

    const T& operator*() const { return (*list_)[index_]; }
    const T* operator->() const { return &**this; }
    const T& operator[](difference_type steps) const { return (*list_)[index_ + steps]; }

    const_iterator& operator+=(difference_type steps) { return index_ += steps, *this; }
    const_iterator& operator-=(difference_type steps) { return index_ -= steps, *this; }
    const_iterator& operator++() { return *this += 1; }
    const_iterator& operator--() { return *this -= 1; }
    const_iterator operator++(int) { return {list_, index_++}; }
    const_iterator operator--(int) { return {list_, index_--}; }
    friend const_iterator operator+(const_iterator at, difference_type steps) { return at += steps; }
    friend const_iterator operator+(difference_type steps, const_iterator at) { return at += steps; }
    friend const_iterator operator-(const_iterator at, difference_type steps) { return at -= steps; }
    friend difference_type operator-(const_iterator a, const_iterator b) { return a.index_ - b.index_; }
    bool operator==(const const_iterator& other) const { return index_ == other.index_; }
    auto operator<=>(const const_iterator& other) const { return index_ <=> other.index_; }

   private:
    const SharedList* list_ = nullptr;
    difference_type index_ = 0;
  };
  using value_type = T;

  SharedList() = default;
  SharedList(std::initializer_list<T> values) {
    for (const T& value : values) push_back(value);
  }

  size_t size() const { return shared_size() + own_.size(); }
  bool empty() const { return size() == 0; }
  const T& operator[](size_t index) const {
    const size_t shared = shared_size();
    return index < shared ? (*(*chunks_)[index / kChunk])[index % kChunk] : own_[index - shared];
  }
  const T& front() const { return (*this)[0]; }
  const T& back() const { return (*this)[size() - 1]; }
  const_iterator begin() const { return {this, 0}; }
  const_iterator end() const { return {this, static_cast<std::ptrdiff_t>(size())}; }

  void push_back(T value) {
    own_.push_back(std::move(value));
    if (own_.size() < kChunk) return;
    auto chunk = std::make_shared<Chunk>();
    std::ranges::move(own_, chunk->begin());
    own_.clear();
    add_chunks(Chunks{std::move(chunk)});
  }

  // Adds the elements [first, end) of `other`. If they keep their indexes, nearly all are shared.
  void append(const SharedList& other, size_t first, size_t end) {
    while (first < end) {
      if (const size_t whole = own_.empty() && first % kChunk == 0 ? (end - first) / kChunk : 0) {
        add_chunks(std::span(*other.chunks_).subspan(first / kChunk, whole));
        first += whole * kChunk;
      } else {
        push_back(other[first++]);
      }
    }
  }

  // How many elements from `index` on are the very ones that `other` has there.
  size_t shared_from(size_t index, const SharedList& other) const {
    size_t chunk = index / kChunk;
    const size_t both = std::min(shared_size(), other.shared_size()) / kChunk;
    while (chunk < both && (*chunks_)[chunk] == (*other.chunks_)[chunk]) ++chunk;
    return std::max(chunk * kChunk, index) - index;
  }

  // Roughly, the memory that it takes beside `other`.
  size_t bytes_beside(const SharedList& other) const {
    size_t own = own_.capacity();
    for (size_t index = 0; (index += shared_from(index, other)) < shared_size(); index += kChunk)
      own += kChunk;
    return own * sizeof(T) + shared_size() / kChunk * sizeof(typename Chunks::value_type);
  }

 private:
  static constexpr size_t kChunk = 128;
  using Chunk = std::array<T, kChunk>;
  using Chunks = std::vector<std::shared_ptr<const Chunk>>;

  size_t shared_size() const { return chunks_ ? chunks_->size() * kChunk : 0; }
  void add_chunks(std::span<const std::shared_ptr<const Chunk>> more) {
    auto chunks = std::make_shared<Chunks>();
    chunks->reserve(shared_size() / kChunk + more.size());
    if (chunks_) chunks->append_range(*chunks_);
    chunks->append_range(more);
    chunks_ = std::move(chunks);
  }

  std::shared_ptr<const Chunks> chunks_;
  std::vector<T> own_;  // Less than a chunk.
};

}  // namespace corrow

#include "live_time/coded_census.h"

#include <algorithm>

#include "search/coarse/pass.h"

namespace corrow {
namespace {

using coarse::Mask;

// Without so few events a mean gap is 3% longer, and so is the shortest silence that shows.
constexpr size_t kSurePerDoubted = 32;
// Each costs a pass over the codes. With more, a scan is as quick.
constexpr size_t kMostLabels = 512;
// So many events have their gaps taken one by one. Of more, the histogram has those of one word in so many.
constexpr size_t kFewEvents = 1 << 14;
constexpr size_t kWordsPerSample = 32;
// The longest of many gaps is some 15 mean ones, and a step over this many events seldom is.
constexpr size_t kEventsPerStep = 8;

size_t bits_in(std::span<const Mask> masks) {
  return std::ranges::fold_left(masks, size_t{0},
                                [](size_t sum, Mask each) { return sum + std::popcount(each); });
}

}  // namespace

CodedCut::CodedCut(const expr::Expression& whole, SearchSpec& search) : cut(whole) {
  for (const expr::Expression& clause : whole.conjuncts()) {
    vetoes.push_back(search.vetoes.size());
    search.vetoes.push_back({.name = "passing", .events = clause});
    search.vetoes.push_back({.name = "failing", .events = clause.negated()});
  }
}

CodedCensus::CodedCensus(Reader& reader, coarse::Pass& pass, RowRange rows)
    : reader_(reader), pass_(pass), first_word_((rows.first - pass.segment().first_row) / kWordEntries) {
  const uint64_t base = pass.segment().first_row + first_word_ * kWordEntries;
  all_.assign(parts_for(rows.end - base, kWordEntries), ~Mask{0});
  all_.front() &= coarse::bits_from(rows.first - base);
  all_.back() &= coarse::bits_below(rows.end - base - (all_.size() - 1) * kWordEntries);
}

CodedCensus::Rows CodedCensus::may_pass(size_t veto) {
  const auto selection = pass_.select(reader_.plan().vetoes[veto].looks.front().role, nullptr);
  Rows rows(all_.size());
  if (selection->size() > 0)
    std::ranges::transform(selection->masks(first_word_, first_word_ + all_.size()), all_, rows.begin(),
                           std::bit_and());
  return rows;
}

std::optional<CodedCensus::Rows> CodedCensus::passing(const CodedCut& cut, const expr::Program& program) {
  Rows sure = all_, doubted = all_;
  for (const size_t veto : cut.vetoes)
    std::ranges::transform(sure, may_pass(veto + 1), sure.begin(),
                           [](Mask own, Mask failing) { return own & ~failing; });
  if (sure == all_) return std::nullopt;
  std::ranges::transform(all_, sure, doubted.begin(), std::bit_xor());
  for (const size_t veto : cut.vetoes)
    std::ranges::transform(doubted, may_pass(veto), doubted.begin(), std::bit_and());
  if (bits_in(doubted) * kSurePerDoubted > bits_in(sure)) settle(doubted, program, sure);
  return sure;
}

void CodedCensus::settle(const Rows& doubted, const expr::Program& program, Rows& passed) {
  std::set<size_t> columns;
  for (const expr::Input& input : program.inputs())
    columns.insert(index_of(reader_.plan().schema(), input.name));
  for (size_t word = 0; word < doubted.size();) {
    reader_.pause_point();
    Indices rows, kept;
    for (; word < doubted.size() && rows.size() + kWordEntries <= kBatchRows; ++word)
      for (Mask mask = doubted[word]; mask != 0; mask &= mask - 1)
        rows.push_back((first_word_ + word) * kWordEntries + std::countr_zero(mask));
    if (rows.empty()) return;
    const Reader::Scope scope(reader_);
    program.select(reader_.bind(reader_.open(pass_.segment(), rows, columns), program), rows.size(), kept);
    for (const uint32_t index : kept)
      passed[rows[index] / kWordEntries - first_word_] |= Mask{1} << rows[index] % kWordEntries;
  }
}

size_t CodedCensus::coded(const std::string& column) const {
  return index_of(pass_.sketch().footer().schema, column);
}

bool CodedCensus::can_label(std::span<const std::string> columns) const {
  const Footer& footer = pass_.sketch().footer();
  size_t combinations = 1;
  return std::ranges::all_of(columns, [&](const std::string& name) {
    const size_t column = coded(name);
    if (column == footer.schema.size() || !has_presences(footer.schema[column].type) ||
        !footer.has_codes(column))
      return false;
    const Book& book = pass_.sketch().book(column);
    return (combinations *= book.last_code() + 1) <= kMostLabels &&
           std::ranges::all_of(book.tree().subspan(book.size()), [](const Book::Entry& each) {
             return each.rows == 0 || each.bits == each.ones;
           });
  });
}

Presences CodedCensus::presences(const Rows& rows, std::span<const std::string> columns,
                                 uint64_t listed_over) const {
  Label label;
  std::map<Label, Presence> found;
  add_labelled(rows, columns, listed_over, label, found);
  return found;
}

void CodedCensus::add_labelled(const Rows& rows, std::span<const std::string> columns, uint64_t listed_over,
                               Label& label, std::map<Label, Presence>& found) const {
  if (columns.empty()) {
    if (const size_t count = bits_in(rows); count > 0)
      add(rows, count, found[label] = {.listed_over = listed_over});
    return;
  }
  Sketch& sketch = pass_.sketch();
  const size_t column = coded(columns.front());
  const Book& book = sketch.book(column);
  for (size_t code = 0; code < book.size(); ++code) {
    if (book[code].rows == 0) continue;
    reader_.pause_point();
    coarse::CodeSet own;
    own.insert(code);
    Rows kept = rows;
    coarse::Kernels::best().keep(sketch.layer().codes(column), first_word_, own, kept, true);
    label.push_back(static_cast<int64_t>(book[code].bits));
    add_labelled(kept, columns.subspan(1), listed_over, label, found);
    label.pop_back();
  }
}

// It steps over several events at a time, and looks at each only where that step is longer than any gap so
// far.
void CodedCensus::add(const Rows& rows, size_t count, Presence& presence) const {
  const Ticks& ticks = pass_.sketch().layer().ticks();
  auto time_of = [&](size_t row) { return ticks[first_word_ * kWordEntries + row].low; };
  auto add_each = [&](size_t first, size_t end, Presence& to) {
    for (size_t word = first / kWordEntries, base = word * kWordEntries; base < end;
         ++word, base += kWordEntries) {
      const Mask within = coarse::bits_from(first - std::min(first, base)) & coarse::bits_below(end - base);
      for (Mask mask = rows[word] & within; mask != 0; mask &= mask - 1)
        to.add(time_of(base + std::countr_zero(mask)));
    }
  };
  const size_t end = rows.size() * kWordEntries;
  if (count <= kFewEvents || presence.listed_over != UINT64_MAX) return add_each(0, end, presence);

  const size_t step = std::min<size_t>(std::bit_floor(kEventsPerStep * end / count), kWordEntries);
  const auto first = std::ranges::find_if(rows, std::identity());
  size_t last = (first - rows.begin()) * kWordEntries + std::countr_zero(*first);
  Presence stepped;  // Its `longest` and `last` are right.
  Nanos time = presence.first = time_of(last);
  auto look_closer = [&](size_t to) {
    stepped.count = 0;
    add_each(last, to, stepped);
  };
  Presence sample;
  size_t sampled = 0;  // The row of the event before the next word.
  for (size_t word = first - rows.begin(); word < rows.size(); ++word) {
    const Mask mask = rows[word];
    if (mask == 0) continue;
    for (size_t bit = 0; bit < kWordEntries; bit += step) {
      const Mask some = mask >> bit & coarse::bits_below(step);
      if (some == 0) continue;
      const size_t row = word * kWordEntries + bit + std::countr_zero(some);
      const Nanos next = time_of(row);
      if (time_between(time, next) > stepped.longest) [[unlikely]]
        look_closer(row + 1);
      last = row, time = next;
    }
    if (word % kWordsPerSample == 0) {
      sample.count = 0;
      add_each(sampled, (word + 1) * kWordEntries, sample);
    }
    sampled = (word + 1) * kWordEntries - 1 - std::countl_zero(mask);
  }
  look_closer(end);
  presence.count = count, presence.last = stepped.last, presence.longest = stepped.longest;
  for (auto [all, some] : std::views::zip(presence.gaps, sample.gaps)) all = some * kWordsPerSample;
}

}  // namespace corrow

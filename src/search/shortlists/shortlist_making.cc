#include "search/shortlists/shortlist_making.h"

#include <algorithm>
#include <ranges>

#include "base/threads.h"
#include "search/exact/looks.h"
#include "search/exact/pairs.h"
#include "search/exact/window.h"
#include "search/shortlists/listed_pairs.h"
#include "search/spec/implication.h"

namespace corrow {
namespace {

using expr::Subject;

// Pairs are listed if they take no more than this. Beyond it, finding them again is nearly as quick.
constexpr double kPairBytesPerRow = 4;
// A search has many roles, and the bands serve a common one nearly as well.
constexpr double kRoleBytesPerRow = 0.5;
constexpr int64_t kBytesPerList = 4096;
// Pairs that take this much more than their rows allow are a crowd. A smaller one does not cut a list in two.
constexpr int64_t kCrowdBytes = 1 << 20;
// A crowd is taken to be this many times as long as is known so far, and at least a block.
constexpr uint64_t kCrowdGrowth = 3;
// Long enough for a segment on a cold disk, which would otherwise be left with many short lists.
constexpr Duration kLongestMaking = 2s;
// For a list that another search is making.
constexpr Duration kLongestWait = 5s;
constexpr size_t kMostWitnesses = 1 << 19;

// Copies events into columns of a table: their rows, and then the columns that their role needs.
class Copier {
 public:
  Copier(const Plan& plan, const ListMaker::Needs& needs, uint64_t first_row)
      : plan_(plan), columns_(std::from_range, needs.columns), first_row_(first_row) {}

  Schema schema() const {
    Schema schema{{"", Type::kUInt32}};
    for (size_t column : columns_) schema.push_back(plan_.schema()[column]);
    return schema;
  }

  void append(const Events& events, std::span<Column> out) const {
    out[0].data.resize(out[0].data.size() + events.size() * sizeof(uint32_t));
    const std::span<uint32_t> rows = out[0].values<uint32_t>().last(events.size());
    for (size_t i = 0; i < rows.size(); ++i) rows[i] = events.row(i) - first_row_;
    for (size_t i = 0; i < columns_.size(); ++i) events.append_to(out[i + 1].data, columns_[i]);
  }

  EventList list(std::span<const Column> copied, size_t count) const {
    EventList events{{std::from_range, copied[0].values<uint32_t>().first(count)}};
    events.columns.resize(plan_.schema().size());
    for (size_t i = 0; i < columns_.size(); ++i) {
      Buffer values(count * width(copied[i + 1].field.type));
      copied[i + 1].data.copy(values.as<char>().data(), values.size());
      events.columns[columns_[i]] = std::move(values);
    }
    return events;
  }

 private:
  const Plan& plan_;
  std::vector<size_t> columns_;
  uint64_t first_row_;
};

class PairCopier : public Output {
 public:
  PairCopier(const Plan& plan, std::span<const ListMaker::Needs> needs, uint64_t first_row)
      : prompts_(plan, needs[Plan::kPromptRole], first_row),
        schema_(prompts_.schema()),
        split_(schema_.size()) {
    if (plan.search().window)
      schema_.append_range(delayed_.emplace(plan, needs[Plan::kDelayedRole], first_row).schema());
  }

  const Schema& schema() const override { return schema_; }

  void add(const Tuples& pairs, Page& page) const override {
    prompts_.append(pairs[Subject::kPrompt], page.rows.columns);
    if (delayed_) delayed_->append(pairs[Subject::kDelayed], std::span(page.rows.columns).subspan(split_));
    page.rows.rows += pairs.size();
  }

  void fill(Shortlist& list, const Table& pairs, size_t count) const {
    list.prompts = prompts_.list(pairs.columns, count);
    if (delayed_) list.delayed = delayed_->list(std::span(pairs.columns).subspan(split_), count);
  }

 private:
  Copier prompts_;
  std::optional<Copier> delayed_;
  Schema schema_;
  size_t split_;
};

// The bytes that the rows so far allow, less those that their pairs take. A crowd begins where it was
// highest.
struct Balance {
  double bytes_per_row;
  uint64_t row;
  double now = kBytesPerList;
  double best = now;
  uint64_t best_end = row;

  // The first column has the prompts' rows, from `first_row`. They are all the pairs before row `end`, and
  // perhaps some of its.
  void add(const Table& pairs, uint64_t first_row, uint64_t end) {
    const auto pair_bytes = static_cast<double>(pairs.bytes()) / static_cast<double>(pairs.rows);
    for (uint32_t prompt : pairs.columns[0].values<uint32_t>()) {
      go_to(first_row + prompt);
      now -= pair_bytes;
    }
    go_to(end);
  }

  void go_to(uint64_t next) {
    now += bytes_per_row * static_cast<double>(next - row);
    row = next;
    if (now > best) std::tie(best, best_end) = std::pair(now, next);
  }
};

class Making {
 public:
  Making(const ListMaker& maker, const Surroundings& around, RowRange rows, Reader& asker)
      : plan_(maker.plan),
        recipe_(maker.recipe),
        around_(around),
        rows_(rows),
        reader_(maker.plan, asker),
        needs_(maker.needs),
        bytes_per_row_(maker.bytes_per_row),
        segment_(reader_.segment_at(rows.first)) {}

  ~Making() {
    for (const auto& [segment, notice] : notices_) reader_.cache().derived().drop(segment, *notice);
  }

  DerivedCache::Entries run() && {
    for (const SegmentInfo& segment : {segment_.stored, kAnySegment}) {
      const auto notice = blank(rows_.first, rows_.end);
      notice->crowded = notice->in_making = true;
      notice->expiry = began_ + kLongestWait;
      reader_.cache().derived().keep(segment, notice, kLongestMaking);
      notices_.emplace_back(segment, notice);
    }
    const PairCopier copier(plan_, needs_, around_.first_row);
    Table pairs = Table::zeros(copier.schema());
    const PageLimits limits{kCrowdBytes + kCrowdBytes / 4, began_ + kLongestMaking};
    Cursor cursor{rows_.first};
    Balance balance{bytes_per_row_, rows_.first};
    for (bool more = true; more;) {
      Page page = find_pairs({cursor, rows_.end}, limits, reader_, copier);
      cursor = page.resume.value_or(Cursor{rows_.end});
      balance.add(page.rows, around_.first_row, cursor.prompt);
      pairs.append(page.rows);
      more = page.resume && balance.best - balance.now < kCrowdBytes && Clock::now() < limits.until;
    }
    const bool crowded = balance.now < 0 || balance.best - balance.now >= kCrowdBytes;
    uint64_t listed_end = crowded ? balance.best_end : cursor.prompt;
    const uint64_t crowd_before = crowd_ending_at(rows_.first);
    if (listed_end - rows_.first < crowd_before && crowded) listed_end = rows_.first;  // A mere lull.
    if (listed_end > rows_.first) {
      const auto list = blank(rows_.first, listed_end);
      const auto prompts = pairs.columns[0].values<uint32_t>();
      copier.fill(*list, pairs,
                  std::ranges::lower_bound(prompts, listed_end - around_.first_row) - prompts.begin());
      add_witnesses(list);
      keep(list);
    }
    if (listed_end < rows_.end && (crowded || made_.empty())) {
      const uint64_t known = std::max(cursor.prompt - listed_end, made_.empty() ? crowd_before : 0);
      const auto crowd = blank(
          listed_end, std::min(listed_end + std::max<uint64_t>(kCrowdGrowth * known, kBlockRows), rows_.end));
      crowd->crowded = true;
      keep(crowd);
    }
    return std::move(made_);
  }

 private:
  std::shared_ptr<Shortlist> blank(uint64_t first, uint64_t end) const {
    auto list = std::make_shared<Shortlist>();
    list->recipe = recipe_;
    list->surroundings = around_.segments;
    list->first = first - segment_.first_row;
    list->end = end - segment_.first_row;
    return list;
  }

  void keep(const std::shared_ptr<Shortlist>& list) {
    reader_.cache().derived().keep(segment_.stored, list, thread_time() - used_);
    ++reader_.cache().lists_built;
    made_.push_back(list);
  }

  // Its rows; 0 if there is none.
  uint64_t crowd_ending_at(uint64_t row) {
    for (const auto entries = reader_.cache().derived().beside(segment_.stored);
         const auto& entry : *entries) {
      const auto* before = dynamic_cast<const Shortlist*>(entry.get());
      if (before && before->recipe == recipe_ && before->crowded && segment_.first_row + before->end == row)
        return before->end - before->first;
    }
    return 0;
  }

  // The bands are read once, around all pairs. Most of those witnesses only show that a pair is beyond doubt.
  void add_witnesses(const std::shared_ptr<Shortlist>& list) {
    if (plan_.near.empty() && plan_.classes.empty()) return;
    const Fit fit{.witnesses = witness_roles(plan_, *recipe_)};
    const Listed listed{list, &fit, &segment_, around_.first_row};
    list->witnesses.resize(plan_.roles.size());
    list->doubts.assign(list->prompts.size(), ~Doubt{0});
    const Reader::Using uses(reader_, listed);
    list->witnesses = find_witnesses(listed);
    std::ranges::fill(list->doubts, 0);
    for_each_batch(listed, [&](const Tuples& pairs, size_t first) {
      for (size_t veto = 0; veto < recipe_->envelope.loose_vetoes; ++veto)
        for (const Look& look : plan_.near[veto].looks)
          for (uint32_t pair : matched_anchors(pairs, look)) list->doubts[first + pair] |= doubt_of(veto);
    });
    list->witnesses = find_witnesses(listed);
    list->late_columns = std::weak_ptr<LateColumns>();  // Any were of the first witnesses.
  }

  template <class Visit>
  void for_each_batch(const Listed& listed, Visit visit) {
    for (size_t first = 0, size = listed.list->prompts.size(); first < size; first += kBlockRows) {
      const Reader::Scope scope(reader_);
      visit(open_pairs(reader_, listed, first, std::min<size_t>(kBlockRows, size - first)), first);
    }
  }

  std::vector<Witnesses> find_witnesses(const Listed& listed) {
    std::vector<Windows> wanted(plan_.roles.size());
    auto want = [&](const Tuples& anchors, const Look& look) {
      for (const auto [start, end] : Windows::of(anchors, look.from, look.to).united()) {
        wanted[look.role].start.push_back(start);
        wanted[look.role].end.push_back(end);
      }
    };
    auto want_classes = [&](const Events& events, size_t role) {
      for (size_t index : needs_[role].classes)
        want({Subject::kEvent, events.part(0, events.size())}, plan_.classes[index].look);
    };
    for_each_batch(listed, [&](const Tuples& pairs, size_t first) {
      want_classes(pairs[Subject::kPrompt], Plan::kPromptRole);
      if (pairs.has(Subject::kDelayed)) want_classes(pairs[Subject::kDelayed], Plan::kDelayedRole);
      for (size_t index = 0; index < plan_.near.size(); ++index) {
        Indices some;
        for (uint32_t pair = 0; pair < pairs.size(); ++pair)
          if (index >= recipe_->envelope.loose_vetoes ||
              (listed.list->doubts[first + pair] & doubt_of(index)) != 0)
            some.push_back(pair);
        const Tuples anchors = pairs.take(some);
        for (const Look& look : plan_.near[index].looks) want(anchors, look);
      }
    });

    // A role's classes have earlier roles.
    std::vector<Witnesses> all(plan_.roles.size());
    for (size_t role = all.size(); role-- > 0;) {
      TimeSet times = wanted[role].united();
      if (times.empty()) continue;
      const Copier copier(plan_, needs_[role], around_.first_row);
      Table copied = Table::zeros(copier.schema());
      for (Scan scan(reader_, role, times); !scan.done() && copied.rows <= kMostWitnesses;) {
        const Reader::Scope scope(reader_);
        const Events events = scan.next(kWindowChunk);
        copier.append(events, copied.columns);
        copied.rows += events.size();
        want_classes(events, role);
      }
      if (copied.rows <= kMostWitnesses)
        all[role] = {std::move(times), copier.list(copied.columns, copied.rows)};
    }
    return all;
  }

  const Plan& plan_;
  const std::shared_ptr<const Recipe>& recipe_;
  const Surroundings& around_;
  const RowRange rows_;
  Reader reader_;
  const std::span<const ListMaker::Needs> needs_;
  const double bytes_per_row_;
  const Timeline::Segment& segment_;
  const Clock::time_point began_ = Clock::now();
  const Duration used_ = thread_time();
  std::vector<std::pair<SegmentInfo, std::shared_ptr<const Shortlist>>> notices_;  // To other searches.
  DerivedCache::Entries made_;
};

std::shared_ptr<const Recipe> recipe_of(const Plan& wide, Envelope envelope) {
  // Witnesses are kept for a class's looser form, whichever is used.
  SearchRequest farthest{envelope.search};
  std::vector<ClassSpec>& classes = farthest.search.classes;
  for (size_t strict = 1; strict < classes.size(); strict += 2)
    classes[strict] = {classes[strict].name, classes[strict - 1].events, classes[strict - 1].with,
                       classes[strict - 1].window, classes[strict - 1].where};
  return std::make_shared<Recipe>(
      std::move(envelope), wide.schema(), reach_of(farthest),
      std::vector(std::from_range, wide.roles | std::views::transform(&Role::cut)));
}

}  // namespace

std::vector<std::vector<size_t>> witness_roles(const Plan& plan, const Recipe& recipe) {
  std::vector<std::vector<size_t>> found(plan.roles.size());
  for (size_t role = 0; role < found.size(); ++role)
    for (size_t other = 0; other < recipe.role_cuts.size(); ++other)
      if (!plan.is_member(role) && !plan.is_member(other) &&
          implies(plan.roles[role].cut, plan.search().classes, recipe.role_cuts[other],
                  recipe.envelope.search.classes))
        found[role].push_back(other);
  return found;
}

ListMaker::ListMaker(const Plan& asked, size_t role, Envelope envelope)
    : plan(asked, envelope.search),
      recipe(recipe_of(plan, std::move(envelope))),
      bytes_per_row(asked.is_member(role) ? kPairBytesPerRow : kRoleBytesPerRow),
      needs(plan.roles.size()) {
  const size_t members = plan.search().window ? 2 : 1;
  for (size_t member = 0; member < members; ++member)
    needs[member].columns.insert_range(asked.roles[role + member].columns);
  for (size_t each = 0; each < needs.size(); ++each) {
    add_needs(each, plan.roles[each].cut, Subject::kEvent);
  }
  auto of_members = [&](const expr::Expression& cut) {
    for (size_t member = 0; member < members; ++member)
      add_needs(member, cut, member == 0 ? Subject::kPrompt : Subject::kDelayed);
  };
  of_members(plan.search().where);
  for (const NearPlan& near : plan.near) {
    for (const Look& look : near.looks) {
      add_needs(look.role, look.where, Subject::kEvent);
      of_members(look.where);
    }
  }
}

void ListMaker::add_needs(size_t role, const expr::Expression& cut, Subject subject) {
  for (const expr::Input& input : cut.inputs()) {
    if (input.subject != subject) continue;
    if (input.source == expr::Source::kColumn) {
      needs[role].columns.insert(index_of(plan.schema(), input.name));
      continue;
    }
    const size_t looser = index_of(plan.classes, input.name) / 2 * 2;
    if (!needs[role].classes.insert(looser).second) continue;
    const ClassSpec& spec = plan.search().classes[looser];
    add_needs(role, spec.events, Subject::kEvent);
    add_needs(role, spec.where, Subject::kEvent);
    add_needs(plan.classes[looser].look.role, spec.where, Subject::kOther);
  }
}

DerivedCache::Entries ListMaker::make(const Surroundings& around, RowRange rows, Reader& asker) const {
  return Making(*this, around, rows, asker).run();
}

}  // namespace corrow

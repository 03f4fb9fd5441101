#include "search/coarse/screen.h"

namespace corrow::coarse {

CloseTest::CloseTest(Pass& pass, const Match& match) : bounds_(pass.bounds()) {
  if (match.same) same_ = bounds_.coded(match.same->column);
  has_sphere_ =
      match.sphere && bounds_.axes() && closeness_.set_radius(bounds_.steps_in(match.sphere->radius).high);
}

Closeness::Columns CloseTest::columns_of(Layer& layer) const {
  Closeness::Columns columns{};
  if (has_sphere_) std::ranges::copy(bounds_.positions(layer), columns.begin());
  if (has_same()) columns[3] = layer.plain_codes(same_);
  return columns;
}

void CloseTest::gather(const Entries& entries, Gathered& out) const {
  const Closeness::Columns all = columns_of(*entries.layer);
  for (size_t column = 0; column < all.size(); ++column) {
    if (!all[column]) continue;
    out.codes[column].resize(entries.size() + kWordEntries);
    std::ranges::transform(entries.entries, out.codes[column].begin(),
                           [codes = all[column]](uint32_t entry) { return codes[entry]; });
    out.columns[column] = out.codes[column].data();
  }
}

Screen::Screen(Pass& pass, const Match& match, const Anchors& anchors, std::span<const uint32_t> among,
               Selection& visitors)
    : sketch_(pass.sketch()), match_(match), anchors_(anchors), among_(among), close_(pass, match) {
  Layer& layer = visitors.layer();
  test_.visitors = close_.columns_of(layer);
  if (const auto lead = visitors.sieve().lead(); lead && !layer.codes(lead->first).others) {
    test_.codes = layer.plain_codes(lead->first);
    sets_.fill(lead->second);
  }
}

Screen::Screen(Pass& pass, const Match& match, const Anchors& anchors, std::span<const uint32_t> among,
               const Pass::Found& visitors)
    : sketch_(pass.sketch()), match_(match), anchors_(anchors), among_(among), close_(pass, match) {
  close_.gather(visitors, visitors_);
  test_.visitors = visitors_.columns;
  verdicts_.reserve(visitors.size() + kWordEntries);
  verdicts_.assign_range(visitors.verdicts);
  verdicts_.resize(visitors.size() + kWordEntries);
  test_.codes = verdicts_.data();
  sets_[0].insert(kMaybe), sets_[0].insert(kYes), sets_[1].insert(kYes);
  if (!match.tube) return;
  std::ranges::transform(match.tube->columns, tube_columns_.begin(),
                         [&](size_t column) { return pass.bounds().coded(column); });
  if (std::ranges::contains(tube_columns_, Bounds::kNoCodes)) return;
  test_.lines = &lines_.emplace(visitors.size());
  const auto points = balls_of(*visitors.layer, visitors.entries, 3),
             directions = balls_of(*visitors.layer, visitors.entries, 6);
  for (size_t index = 0; index < visitors.size(); ++index)
    lines_->set(index, points[index], directions[index], match.tube->radius);
}

std::vector<Lines::Ball> Screen::balls_of(Layer& layer, std::span<const uint32_t> entries,
                                          size_t first_column) const {
  std::vector<Lines::Ball> balls(entries.size());
  for (size_t axis = 0; axis < 3; ++axis) {
    const Book& book = sketch_.book(tube_columns_[first_column + axis]);
    const CodeColumn& codes = layer.codes(tube_columns_[first_column + axis]);
    for (auto&& [ball, entry] : std::views::zip(balls, entries)) {
      const Book::Entry& values = book[codes[entry]];
      const double middle = ball.centre[axis] = (values.least + values.greatest) / 2;
      const double half = std::max(values.greatest - middle, middle - values.least);
      ball.radius += half * half;
    }
  }
  for (Lines::Ball& ball : balls) ball.radius = std::sqrt(ball.radius);
  return balls;
}

void Screen::aim(std::span<const uint32_t> open) {
  for (size_t column = 0; column < test_.visitors.size(); ++column) {
    if (!test_.visitors[column]) continue;
    const Entries& part = *anchors_.part(column < 3 ? match_.sphere->centre : match_.same->other);
    const uint8_t* const codes = close_.columns_of(*part.layer)[column];
    const uint32_t *const entries = part.entries.data(), *const among = among_.data();
    own_.codes[column].resize(among_.size());
    uint8_t* const own = own_.codes[column].data();
    for (const uint32_t at : open) own[at] = codes[entries[among[at]]];
    test_.anchors[column] = own;
  }
  if (!lines_) return;
  const Entries& centres = *anchors_.part(match_.tube->centre);
  Indices entries(among_.size());
  std::ranges::transform(among_, entries.begin(), [&](uint32_t anchor) { return centres.entries[anchor]; });
  points_ = balls_of(*centres.layer, entries, 0);
  test_.points = points_.data();
}

size_t Screen::meet(std::span<const uint32_t> open, Spans& spans, Kernels::Round round, bool only_sure,
                    Kernels::Hits& hits) {
  test_.set = sets_[only_sure];
  return Kernels::best().meet(test_, open, spans.first.data(), spans.end.data(), round, hits);
}

}  // namespace corrow::coarse

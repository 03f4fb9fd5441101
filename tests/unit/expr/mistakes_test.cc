#include <cmath>

#include "fixtures.h"

namespace corrow::expr {
namespace {

using testing::HasSubstr;

const Table kEvents = table_of({
    column_of<float>("energy", Type::kFloat32, {0.5, 2, 4, 8}),
    column_of<float>("psd", Type::kFloat32, {0, 0.5, NAN, 1}),
    column_of<int64_t>("flags", Type::kInt64, {0, 1, 2, 7}),
    column_of<uint8_t>("module", Type::kUInt8, {0, 1, 2, 3}),
    column_of<uint8_t>("good", Type::kBool, {1, 0, 1, 0}),
});

TEST(Mistakes, AreRefusedWithTheirFix) {
  for (auto [text, fix] : {std::pair{"~(flags & 1)", "`(not a)` for `~a`"},
                           {"energy > 1 and ~flags", "`(not a)` for `~a`"},
                           {"not ~module", "`(not a)` for `~a`"},
                           {"~(flags & 1) != 0", "`(not a)` for `~a`"},
                           {"~(flags & 1) & ~(flags & 1)", "`(not a)` for `~a`"},
                           {"(energy > 1) | ~(flags & 1)", "`(not a)` for `~a`"},
                           {"(energy > 1) & ~(flags & 2)", "`(a and b)` for `a & b`"},
                           {"(energy > 1) & (flags & 2)", "`(a and b)` for `a & b`"},
                           {"(flags & 4) & ~(flags & 1)", "`(a and b)` for `a & b`"},
                           {"(flags & 2) & good", "`(a and b)` for `a & b`"},
                           {"~good & ~(flags & 3)", "`(a and b)` for `a & b`"},
                           {"((flags & 2) | (flags & 4)) & (energy > 1)", "`(a and b)` for `a & b`"},
                           {"(flags & 2) == good", "each mask with 0"},
                           {"!good & (energy > 1)", "`(! a) & b` or `! (a & b)`"},
                           {"!(flags & 1) | good", "`(! a) | b`"},
                           {"!flags & 1", "`(! a) & b`"},
                           {"!!module == 2", "`(! a) == b`"},
                           {"!module in (1, 2)", "`(! a) in b`"},
                           {"not good & (energy > 1)", "`(not a) & b` or `not (a & b)`"},
                           {"not (energy > 1) | (psd > 0)", "`(not a) | b`"},
                           {"module not in (0, 1-3)", "looks like a range"},
                           {"module == (1 - 3)", "looks like a range"},
                           {"energy in (1 MeV - 3 MeV)", "looks like a range"},
                           {"flags | 1", "with `&`"},
                           {"flags && 4", "single `&`"},
                           {"module == 1 or 2", "`module == 1 or module == 2`"},
                           {"module == 1 or 0", "own comparison"},
                           {"module != 0 and 1", "own comparison"},
                           {"module == (1 or 2)", "own comparison"},
                           {"0x4", "is a constant"},
                           {"module != 1 or module != 2", "with `and`"},
                           {"good or 1 != module or module != 2", "with `and`"},
                           {"energy > 1 or energy < 5", "with `and`"},
                           {"module == 1 and module == 2", "with `or`"},
                           {"(flags & 2) != 1", "with 0"},
                           {"not (flags & 2) == true", "with 0"},
                           {"module == module", "itself"},
                           {"psd", "is a float"},
                           {"not psd", "is a float"},
                           {"energy > 1 or flags / 2", "is a float"}})
    EXPECT_THAT(refusal([&] { passing(cut(text), kEvents); }), HasSubstr(fix)) << text;
}

TEST(Mistakes, LeaveHonestCutsAlone) {
  using Rows = std::vector<uint32_t>;
  for (const auto& [text, rows] : {std::pair{"flags & 1", Rows{1, 3}},
                                   {"not flags & 4", {0, 1, 2}},
                                   {"flags", {1, 2, 3}},
                                   {"~flags & 1", {0, 2}},
                                   {"flags & ~1", {2, 3}},
                                   {"flags & (1 | 4)", {1, 3}},
                                   {"(flags & 1) | (flags & 2)", {1, 2, 3}},
                                   {"(flags & 6) == 2", {2}},
                                   {"(flags | 1) == 1", {0, 1}},
                                   {"~good", {1, 3}},
                                   {"~good | (flags & 2)", {1, 2, 3}},
                                   {"~(energy > 1) | good", {0, 2}},
                                   {"(energy > 1) & (flags & 1)", {1, 3}},
                                   {"(energy > 1) & ~(flags & 1)", {2}},
                                   {"(! good) & (energy > 2)", {3}},
                                   {"!good && !(flags & 2) || !module", {0, 1}},
                                   {"(not (flags & 1)) | (energy > 4)", {0, 2, 3}},
                                   {"((flags & 2) and good) | (energy < 1)", {0, 2}},
                                   {"((flags & 2) != 0) == good", {1, 2}},
                                   {"module & good", {}},
                                   {"module - 2 in (-2, -1e-0, 3-2)", {0, 1, 3}},
                                   {"1", {0, 1, 2, 3}},
                                   {"1 and good", {0, 2}},
                                   {"true and good or false", {0, 2}},
                                   {"module != 1 and module != 2", {0, 3}},
                                   {"module != 1 or flags != 2", {0, 1, 2, 3}},
                                   {"energy < 1 or energy > 5", {0, 3}},
                                   {"psd != psd", {2}}})
    EXPECT_EQ(passing(cut(text), kEvents), rows) << text;
}

}  // namespace
}  // namespace corrow::expr

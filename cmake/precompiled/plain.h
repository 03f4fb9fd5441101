// What nearly every file includes. No file may rely on it: clang-tidy reads each one without it.

#include <algorithm>
#include <array>
#include <atomic>
#include <bit>
#include <charconv>
#include <chrono>
#include <cmath>
#include <condition_variable>
#include <deque>
#include <expected>
#include <filesystem>
#include <format>
#include <functional>
#include <future>
#include <list>
#include <map>
#include <memory>
#include <mutex>
#include <nlohmann/json.hpp>
#include <numeric>
#include <optional>
#include <ranges>
#include <set>
#include <shared_mutex>
#include <source_location>
#include <span>
#include <stop_token>
#include <thread>
#include <unordered_map>
#include <unordered_set>
#include <variant>
#include <vector>

// Each file that calls std::format would compile every standard formatter. src/base/formatters.cc does so once.
namespace std::__format {
extern template _Sink_iter<char> __do_vformat_to<char>(_Sink_iter<char>, string_view, format_context&);
extern template _Sink_iter<wchar_t> __do_vformat_to<wchar_t>(_Sink_iter<wchar_t>, wstring_view,
                                                             wformat_context&);
}  // namespace std::__format

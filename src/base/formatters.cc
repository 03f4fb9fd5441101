// The one copy of the standard formatters, which cmake/precompiled/plain.h keeps out of the other files.
// libstdc++ has its own, but only for C++20.

#include <format>

template std::__format::_Sink_iter<char> std::__format::__do_vformat_to<char>(_Sink_iter<char>, string_view,
                                                                              format_context&);

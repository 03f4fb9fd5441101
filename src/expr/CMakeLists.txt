corrow_library(expr SERIAL PRECOMPILED plain LINKS corrow_base hwy::hwy absl::inlined_vector -l:libquadmath.a)
# The header is among GCC's own, where clang-tidy does not look.
find_path(QUADMATH_INCLUDE quadmath.h HINTS ${CMAKE_CXX_IMPLICIT_INCLUDE_DIRECTORIES} REQUIRED)
set_source_files_properties(elementary.cc PROPERTIES COMPILE_OPTIONS -idirafter${QUADMATH_INCLUDE})
# The kernels are plain loops for the compiler to vectorise. Neither flag changes a result.
set_source_files_properties(kernels.cc PROPERTIES COMPILE_OPTIONS "-fno-math-errno;-fno-trapping-math;${without_precompiled}")

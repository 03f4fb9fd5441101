corrow_library(expr LINKS corrow_base hwy::hwy)
# The kernels are plain loops for the compiler to vectorise. Neither flag changes a result.
set_source_files_properties(kernels.cc PROPERTIES COMPILE_OPTIONS "-fno-math-errno;-fno-trapping-math")

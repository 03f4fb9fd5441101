corrow_library(base PRECOMPILED plain LINKS nlohmann_json::nlohmann_json spdlog::spdlog PkgConfig::isal)
set_source_files_properties(release.cc PROPERTIES COMPILE_DEFINITIONS CORROW_VERSION="${PROJECT_VERSION}")

corrow_library(base LINKS nlohmann_json::nlohmann_json spdlog::spdlog PkgConfig::isal)

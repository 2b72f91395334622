find_package(Threads REQUIRED)
find_package(Boost 1.81 REQUIRED)
find_package(OpenSSL 3 REQUIRED)
find_package(absl REQUIRED)
find_package(CLI11 REQUIRED)
find_package(fmt REQUIRED)
find_package(nlohmann_json REQUIRED)
find_package(spdlog REQUIRED)
find_package(ZLIB REQUIRED)
find_library(csv_library csv REQUIRED)
find_package(PkgConfig REQUIRED)
pkg_check_modules(curl REQUIRED IMPORTED_TARGET libcurl>=7.87)
pkg_check_modules(maxminddb REQUIRED IMPORTED_TARGET libmaxminddb)
pkg_check_modules(pcap REQUIRED IMPORTED_TARGET libpcap)
pkg_check_modules(prometheus REQUIRED IMPORTED_TARGET prometheus-cpp-core)
pkg_check_modules(sodium REQUIRED IMPORTED_TARGET libsodium)
pkg_check_modules(toml REQUIRED IMPORTED_TARGET tomlplusplus)
pkg_check_modules(xdp REQUIRED IMPORTED_TARGET libxdp libbpf)

# A sanitizer must see all of spdlog: ThreadSanitizer takes the shared library's atomic reference counts for races.
if(SEAWALL_SANITIZE)
  set(spdlog_target spdlog::spdlog_header_only)
else()
  set(spdlog_target spdlog::spdlog)
endif()

add_library(seawall_dependencies INTERFACE)
target_include_directories(seawall_dependencies INTERFACE ${PROJECT_SOURCE_DIR}/src ${PROJECT_SOURCE_DIR})
target_compile_definitions(seawall_dependencies INTERFACE XXH_INLINE_ALL)
target_link_options(seawall_dependencies INTERFACE LINKER:--as-needed)
target_link_libraries(seawall_dependencies INTERFACE
  Threads::Threads Boost::headers OpenSSL::SSL CLI11::CLI11 fmt::fmt nlohmann_json::nlohmann_json ${spdlog_target}
  ${csv_library} absl::btree absl::flat_hash_map absl::flat_hash_set absl::strings absl::time
  PkgConfig::pcap PkgConfig::prometheus PkgConfig::sodium PkgConfig::toml PkgConfig::xdp)

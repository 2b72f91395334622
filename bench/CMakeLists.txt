find_package(benchmark REQUIRED)

# Each NAME_benchmark.cpp is one Google Benchmark program.
file(GLOB sources CONFIGURE_DEPENDS *_benchmark.cpp)
foreach(source ${sources})
  get_filename_component(name ${source} NAME_WE)
  add_executable(${name} ${source})
  target_link_libraries(${name} PRIVATE seawall_io seawall_attacks seawall_tracker benchmark::benchmark_main)
endforeach()

pkg_check_modules(mnl REQUIRED IMPORTED_TARGET libmnl)
file(GLOB packet_rate_sources CONFIGURE_DEPENDS packet_rate/*.cpp)
add_executable(packet-rate ${packet_rate_sources})
target_link_libraries(packet-rate PRIVATE seawall_node PkgConfig::mnl)

target_link_libraries(traffic_benchmark PRIVATE seawall_node)
target_link_libraries(upstream_benchmark PRIVATE seawall_node)
target_sources(role_cost_benchmark PRIVATE ../tests/unit/replication/test_cluster.cpp)

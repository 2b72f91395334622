add_executable(with-steal-free-clock main.cpp cpu_accounting.cpp heartbeat.cpp)
target_include_directories(with-steal-free-clock PRIVATE ${PROJECT_SOURCE_DIR})
target_link_libraries(with-steal-free-clock PRIVATE Threads::Threads)

add_library(steal-free-clock MODULE preload.cpp)
target_include_directories(steal-free-clock PRIVATE ${PROJECT_SOURCE_DIR})
target_compile_options(steal-free-clock PRIVATE -fno-exceptions -U_FORTIFY_SOURCE -Wno-ignored-attributes)
add_dependencies(with-steal-free-clock steal-free-clock)

add_test(NAME steal_free_clock COMMAND /usr/bin/python3 -m pytest ${CMAKE_CURRENT_SOURCE_DIR}/check_clock.py
  WORKING_DIRECTORY ${PROJECT_SOURCE_DIR})
set_tests_properties(steal_free_clock PROPERTIES RUN_SERIAL TRUE ENVIRONMENT SEAWALL_BUILD_DIRECTORY=${CMAKE_BINARY_DIR})

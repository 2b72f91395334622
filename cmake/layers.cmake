# Adds the library seawall_NAME from the sources below DIRECTORY, except main.cpp and BPF programs, linked to the
# remaining arguments.
function(add_layer name directory)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS ${directory}/*.cpp)
  list(FILTER sources EXCLUDE REGEX "(/main|\\.bpf)\\.cpp$")
  list(TRANSFORM ARGN PREPEND seawall_)
  if(sources)
    add_library(seawall_${name} STATIC ${sources})
    target_link_libraries(seawall_${name} PUBLIC ${ARGN} seawall_dependencies)
  else()
    add_library(seawall_${name} INTERFACE)
    target_link_libraries(seawall_${name} INTERFACE ${ARGN} seawall_dependencies)
  endif()
endfunction()

# Adds the program NAME from DIRECTORY/main.cpp and the library seawall_LAYER.
function(add_program name directory layer)
  file(GLOB main_source CONFIGURE_DEPENDS ${directory}/main.cpp)
  if(main_source)
    add_executable(${name} ${main_source})
    target_link_libraries(${name} PRIVATE seawall_${layer})
  endif()
endfunction()

# Lets the sources of TARGET get the text of FILE as a string literal by including INCLUDE_NAME.
function(embed_text target file include_name)
  file(READ ${file} content)
  configure_file(${PROJECT_SOURCE_DIR}/cmake/embedded_text.inc.in generated/${include_name} @ONLY)
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${file})
  target_include_directories(${target} PRIVATE ${CMAKE_CURRENT_BINARY_DIR}/generated)
endfunction()

# Lets the sources of TARGET get the remaining arguments, which are text files, as a list of {"NAME", "TEXT"} by
# including INCLUDE_NAME.
function(embed_text_files target include_name)
  foreach(file ${ARGN})
    cmake_path(GET file FILENAME name)
    embed_text(${target} ${file} ${include_name}.d/${name}.inc)
    string(APPEND entries "{\"${name}\",\n#include \"${include_name}.d/${name}.inc\"\n},\n")
  endforeach()
  file(CONFIGURE OUTPUT generated/${include_name} CONTENT "${entries}")
endfunction()

# Compiles NAME.bpf.cpp, and gives NAME.cpp the path of the object file in the macro SEAWALL_BPF_OBJECT.
function(add_bpf_program name)
  find_program(bpf_compiler NAMES clang++-19 clang++ REQUIRED)
  string(MAKE_C_IDENTIFIER ${name} object_name)
  set(object ${CMAKE_CURRENT_BINARY_DIR}/${object_name}.bpf.o)
  # libbpf finds the maps through the debug information.
  add_custom_command(OUTPUT ${object} DEPENDS ${name}.bpf.cpp DEPFILE ${object}.d
    COMMAND ${bpf_compiler} -target bpf -mcpu=v3 -std=c++20 -O2 -g -Wall -Wextra -ffreestanding -fno-exceptions -nostdinc++
      -ffile-prefix-map=${PROJECT_SOURCE_DIR}=. -fdebug-compilation-dir=. -I${CMAKE_CURRENT_SOURCE_DIR}
      -idirafter /usr/include/${CMAKE_LIBRARY_ARCHITECTURE} -MD -MF ${object}.d
      -c ${CMAKE_CURRENT_SOURCE_DIR}/${name}.bpf.cpp -o ${object})
  set_source_files_properties(${name}.cpp PROPERTIES OBJECT_DEPENDS ${object} COMPILE_DEFINITIONS SEAWALL_BPF_OBJECT="${object}")
endfunction()

# Makes the build of TARGET fail if an include points upward among the subdirectories of PREFIX, which the remaining
# arguments list, the lowest first.
function(check_include_order target prefix)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS ${prefix}*.h ${prefix}*.cpp)
  list(JOIN ARGN "," order)
  set(script ${PROJECT_SOURCE_DIR}/cmake/check_includes.cmake)
  add_custom_command(OUTPUT ${target}.includes DEPENDS ${sources} ${script} COMMENT "Checking includes in src/${prefix}"
    COMMAND ${CMAKE_COMMAND} -DSOURCE_DIRECTORY=${CMAKE_CURRENT_SOURCE_DIR} -DPREFIX=${prefix} -DORDER=${order} -P ${script}
    COMMAND ${CMAKE_COMMAND} -E touch ${target}.includes)
  target_sources(${target} PRIVATE ${target}.includes)
endfunction()

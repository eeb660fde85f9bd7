add_library(tocsin-preload MODULE preload.cpp job_variables.cpp fortran_sentinels.cpp
            opened_libraries.cpp embedded_mpi.cpp kept_locks.cpp process_end.cpp opened_scripts.cpp
            write_gate.cpp executed_commands.cpp new_groups.cpp
            python_exec.cpp refused_writes.cpp)
target_include_directories(tocsin-preload PRIVATE ${PROJECT_SOURCE_DIR}/src)
# It is loaded into wrappers too, which have no sanitizer's runtime, and need no C++ library.
target_compile_options(tocsin-preload PRIVATE -fno-sanitize=all -fno-exceptions -fno-threadsafe-statics)
target_link_options(tocsin-preload PRIVATE -fno-sanitize=all LINKER:--as-needed)
target_link_options(tocsin-preload PRIVATE LINKER:--version-script=${CMAKE_CURRENT_SOURCE_DIR}/versions.map)
set_property(TARGET tocsin-preload APPEND PROPERTY LINK_DEPENDS ${CMAKE_CURRENT_SOURCE_DIR}/versions.map)
target_link_libraries(tocsin-preload PRIVATE ${CMAKE_DL_LIBS})
# With a DT_RUNPATH, what it opens by name is not sought in the program's DT_RPATH.
target_link_options(tocsin-preload PRIVATE LINKER:--enable-new-dtags)
set_target_properties(tocsin-preload PROPERTIES BUILD_RPATH $ORIGIN)

# Empty libraries, one for each name under which ours are only links.
set(folder ${CMAKE_LIBRARY_OUTPUT_DIRECTORY}/tocsin/names)
file(MAKE_DIRECTORY ${folder})
foreach(name IN ITEMS libmpich.so.12 libmpichfort.so.12 libmpi_cxx.so.40 libmpi_mpifh.so.40
                      libmpi_usempi_ignore_tkr.so.40 libmpi_usempif08.so.40)
  add_custom_command(OUTPUT ${folder}/${name} COMMAND ${CMAKE_C_COMPILER} -shared -nostdlib
                     -Wl,-soname,${name} -o ${folder}/${name} -x c /dev/null)
  list(APPEND stand_ins ${folder}/${name})
endforeach()
add_custom_target(tocsin-stand-ins DEPENDS ${stand_ins})
add_dependencies(tocsin-preload tocsin-stand-ins)

# Puts the modules' sources in lib/tocsin/fortran, for mpifort to compile with the user's compiler.
set(folder ${CMAKE_LIBRARY_OUTPUT_DIRECTORY}/tocsin/fortran)
file(MAKE_DIRECTORY ${folder})
file(GLOB module_sources CONFIGURE_DEPENDS *.f90 ${generated}/*.f90 ${generated}/*.inc)
foreach(source IN LISTS module_sources)
  configure_file(${source} ${folder}/ COPYONLY)
endforeach()

# Each uses only those before it.
set(modules "mpi_handles mpi_common mpi mpi_f08 tocsin_recovery")
execute_process(COMMAND ${CMAKE_Fortran_COMPILER} --version OUTPUT_VARIABLE builder)
string(REGEX REPLACE "\n.*" "" builder "${builder}")
if(CMAKE_Fortran_COMPILER_ID STREQUAL GNU AND CMAKE_Fortran_COMPILER_VERSION VERSION_GREATER_EQUAL 10)
  set(builder_flags [["$leniency"]])
endif()
configure_file(fit_compiler.sh.in ${folder}/fit_compiler.sh @ONLY)

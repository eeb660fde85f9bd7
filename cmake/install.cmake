# The build folder already has the layout of an installation, and its programs and libraries find
# each other by relative paths. So installing is copying.
foreach(name IN ITEMS tocsin tocsin-fort)
  set(libraries -lmpi)
  if(name STREQUAL tocsin-fort)
    set(libraries "-lmpifort -lmpi")
  endif()
  configure_file(cmake/tocsin.pc.in lib/pkgconfig/${name}.pc @ONLY)
endforeach()
# The names that Debian gives to whichever MPI is the default.
foreach(name IN ITEMS mpi mpi-c mpi-cxx)
  file(CREATE_LINK tocsin.pc ${PROJECT_BINARY_DIR}/lib/pkgconfig/${name}.pc SYMBOLIC)
endforeach()
file(CREATE_LINK tocsin-fort.pc ${PROJECT_BINARY_DIR}/lib/pkgconfig/mpi-fort.pc SYMBOLIC)

install(DIRECTORY ${PROJECT_BINARY_DIR}/bin ${PROJECT_BINARY_DIR}/include ${PROJECT_BINARY_DIR}/lib
        DESTINATION . USE_SOURCE_PERMISSIONS PATTERN tocsin-sim EXCLUDE
        PATTERN *-client EXCLUDE)

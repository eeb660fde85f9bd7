# The generator runs at configure time, so that an editor or a linter finds the generated headers
# before anything is built. Changing its inputs makes CMake reconfigure.
file(GLOB table CONFIGURE_DEPENDS api/* generator/*.py ${PROJECT_SOURCE_DIR}/include/*.in)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${table})
execute_process(
  COMMAND ${Python3_EXECUTABLE} -B ${CMAKE_CURRENT_SOURCE_DIR}/generator/generate.py
          ${PROJECT_SOURCE_DIR} ${PROJECT_BINARY_DIR}
  COMMAND_ERROR_IS_FATAL ANY)
foreach(header mpi-ext.h mpif-ext.h)
  configure_file(${PROJECT_SOURCE_DIR}/include/${header} ${PROJECT_BINARY_DIR}/include COPYONLY)
endforeach()
configure_file(${PROJECT_SOURCE_DIR}/include/mpi-ext.h ${PROJECT_BINARY_DIR}/include/mpi_abi/ COPYONLY)
set(generated ${PROJECT_BINARY_DIR}/generated)

tocsin_layer(mpi tocsin_messaging tocsin_family)
target_include_directories(tocsin_mpi PUBLIC ${PROJECT_BINARY_DIR}/include ${generated})
set_property(SOURCE environment/inquiries.cpp PROPERTY COMPILE_DEFINITIONS
             TOCSIN_VERSION="${PROJECT_VERSION}")

# The library that applications link with. It exposes none of the internal layers.
add_library(mpi SHARED ${generated}/mpi/entry_points.cpp)
target_include_directories(mpi PUBLIC ${PROJECT_BINARY_DIR}/include)
target_link_libraries(mpi PRIVATE tocsin_mpi)
# It is never unloaded, because other objects' calls of dlclose lead into it.
target_link_options(mpi PRIVATE LINKER:--version-script=${generated}/mpi/exports.map
                                LINKER:--undefined=MPII_Errhandler_set_cxx
                                LINKER:--undefined=tocsin_bind_to_own_interfaces
                                LINKER:--no-undefined LINKER:-z,now LINKER:-z,nodelete)
set_target_properties(mpi PROPERTIES SOVERSION 12 LINK_DEPENDS ${generated}/mpi/exports.map)

# Binaries built against Debian's MPICH load the library under this name.
file(MAKE_DIRECTORY ${CMAKE_LIBRARY_OUTPUT_DIRECTORY})
file(CREATE_LINK libmpi.so.12 ${CMAKE_LIBRARY_OUTPUT_DIRECTORY}/libmpich.so.12 SYMBOLIC)

# Makes the current folder's binary interface into a library over libmpi.so.12. The shared sources
# are compiled once for each, with that folder's interface.hpp and its generated families.hpp.
function(tocsin_front_end name)
  set(generated ${PROJECT_BINARY_DIR}/generated)
  file(GLOB sources CONFIGURE_DEPENDS *.cpp ${CMAKE_CURRENT_FUNCTION_LIST_DIR}/*.cpp)
  add_library(${name} SHARED ${sources} ${generated}/${name}/c_calls.cpp ${ARGN})
  target_include_directories(${name} PRIVATE ${PROJECT_SOURCE_DIR}/src ${generated}
                                             ${CMAKE_CURRENT_SOURCE_DIR} ${generated}/${name})
  target_link_libraries(${name} PRIVATE mpi ${CMAKE_DL_LIBS})
  target_link_options(${name} PRIVATE LINKER:--version-script=${CMAKE_CURRENT_SOURCE_DIR}/exports.map
                                      LINKER:--no-undefined LINKER:-z,nodelete)
  set_target_properties(${name} PROPERTIES CXX_VISIBILITY_PRESET default)
endfunction()

configure_file(${PROJECT_SOURCE_DIR}/include/tocsin/recovery.h
               ${PROJECT_BINARY_DIR}/include/tocsin/recovery.h COPYONLY)

tocsin_layer(recovery tocsin_mpi tocsin_store)
target_link_libraries(mpi PRIVATE $<LINK_LIBRARY:WHOLE_ARCHIVE,tocsin_recovery>)

tocsin_layer(store tocsin_board tocsin_protocol ${LZ4_LIBRARY})
# The MPI library uses only the client, and so does not come to depend on ISA-L.
target_link_libraries(tocsin_store PUBLIC -Wl,--push-state,--as-needed ${ISAL_LIBRARY} -Wl,--pop-state)

tocsin_layer(transport tocsin_board ${CMAKE_DL_LIBS})
target_include_directories(tocsin_transport SYSTEM PUBLIC ${FABRIC_INCLUDE_DIR})

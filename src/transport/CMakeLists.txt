tocsin_layer(transport tocsin_board ${CMAKE_DL_LIBS})

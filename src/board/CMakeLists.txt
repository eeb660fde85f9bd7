tocsin_layer(board tocsin_base ${CMAKE_DL_LIBS})

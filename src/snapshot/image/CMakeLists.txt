tocsin_layer(image tocsin_base ${CMAKE_DL_LIBS})

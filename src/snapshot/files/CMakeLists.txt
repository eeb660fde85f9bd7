tocsin_layer(files tocsin_board tocsin_image ${SODIUM_LIBRARY} ${LZ4_LIBRARY})

tocsin_layer(files tocsin_board tocsin_family ${SODIUM_LIBRARY})

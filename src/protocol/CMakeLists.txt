tocsin_layer(protocol tocsin_base ${SODIUM_LIBRARY})

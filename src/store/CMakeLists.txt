tocsin_layer(store tocsin_board)

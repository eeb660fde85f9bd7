tocsin_layer(transport tocsin_board)

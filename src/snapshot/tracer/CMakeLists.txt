tocsin_layer(tracer tocsin_files tocsin_family)

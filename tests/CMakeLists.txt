include(GoogleTest)

tocsin_unit_tests(base tocsin_base)

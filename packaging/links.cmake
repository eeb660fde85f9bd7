# Run by CPack on the staged files. Outside its prefix, the package has only links named tocsin.
set(prefix ${CPACK_PACKAGING_INSTALL_PREFIX})

function(link target folder)
  cmake_path(GET target FILENAME name)
  file(MAKE_DIRECTORY ${CPACK_TEMPORARY_DIRECTORY}${folder})
  file(CREATE_LINK ${prefix}/${target} ${CPACK_TEMPORARY_DIRECTORY}${folder}/${name} SYMBOLIC)
endfunction()

link(bin/tocsin /usr/bin)
link(share/bash-completion/completions/tocsin /usr/share/bash-completion/completions)
link(share/doc/tocsin /usr/share/doc)
link(share/modulefiles/tocsin/${CPACK_PACKAGE_VERSION} /usr/share/modules/modulefiles/tocsin)
set(staged ${CPACK_TEMPORARY_DIRECTORY}${prefix})
file(GLOB pages RELATIVE ${staged} ${staged}/share/man/man1/tocsin*)
foreach(page ${pages})
  link(${page} /usr/share/man/man1)
endforeach()

foreach(name ledger_cost ledger_history)
  add_executable(${name} EXCLUDE_FROM_ALL ${name}.cc)
  target_link_libraries(${name} PRIVATE vuora_archive)
endforeach()

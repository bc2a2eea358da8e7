foreach(name ledger_cost ledger_history)
  add_executable(${name} EXCLUDE_FROM_ALL ${name}.cc)
  target_link_libraries(${name} PRIVATE vuora_archive)
endforeach()

add_executable(security_cost EXCLUDE_FROM_ALL security_cost.cc)
target_link_libraries(security_cost PRIVATE vuora_io)

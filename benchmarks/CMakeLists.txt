foreach(name ledger_cost ledger_history)
  add_executable(${name} ${name}.cc)
  target_link_libraries(${name} PRIVATE vuora_archive)
endforeach()

add_executable(security_cost security_cost.cc)
target_link_libraries(security_cost PRIVATE vuora_io)

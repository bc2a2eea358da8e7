#include "gateway/archive/gateway_retirement.h"

#include "gateway/archive/archive_schema.h"

namespace vuora {

std::map<GatewayId, std::uint64_t> read_retirements(SqlConnection& connection) {
  std::map<GatewayId, std::uint64_t> run_numbers;
  if (!has_table(connection, "ledger_retirements")) return run_numbers;
  connection.execute_statement("SELECT gateway_id, run_number FROM ledger_retirements", {}, [&](const SqlRow& row) {
    run_numbers[static_cast<GatewayId>(row.get_integer(0))] = static_cast<std::uint64_t>(row.get_integer(1));
  });
  return run_numbers;
}

void write_retirement(SqlConnection& connection, GatewayId gateway_id, std::uint64_t run_number) {
  connection.begin_write_transaction();
  create_missing_table(connection, "ledger_retirements", "gateway_id BIGINT PRIMARY KEY, run_number BIGINT NOT NULL");
  connection.execute_statement(R"(INSERT INTO ledger_retirements AS existing VALUES (?, ?) ON CONFLICT (gateway_id)
                                  DO UPDATE SET run_number = excluded.run_number
                                  WHERE existing.run_number < excluded.run_number)",
                               encode_row(gateway_id, run_number), {});
  connection.execute_statement("COMMIT", {}, {});
}

}  // namespace vuora

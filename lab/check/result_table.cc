#include "lab/check/result_table.h"

namespace vuora {

void ResultTable::add_row(std::initializer_list<NamedCell> cells) {
  std::vector<Cell>& row = rows.emplace_back();
  for (const auto& [column_name, cell] : cells) {
    if (rows.size() == 1) column_names.emplace_back(column_name);
    row.push_back(cell);
  }
}

}  // namespace vuora

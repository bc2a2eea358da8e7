#include "platform/text/table_printer.h"

#include <gtest/gtest.h>

#include <sstream>

namespace vuora {
namespace {

std::string print_rows(TableFormat format, const std::vector<std::vector<Cell>>& rows) {
  std::ostringstream output;
  TablePrinter printer(output, format, {"name", "value"});
  for (const std::vector<Cell>& row : rows) printer.add_row(row);
  printer.finish_table();
  return output.str();
}

TEST(TablePrinterTest, AlignsColumnsAndEscapesControlCharacters) {
  EXPECT_EQ(print_rows(TableFormat::table, {{"a\x1b[2J", 1.5}, {"b", {}}}),
            "name      value\n"
            "a\\x1b[2J   1.50\n"
            "b             -\n");
}

TEST(TablePrinterTest, KeepsTextFromBecomingFormulaOrColumnInCsv) {
  EXPECT_EQ(print_rows(TableFormat::csv, {{"=1+1", -1}, {" @x", true}, {"a,\"b\"\n", {}}, {"a-b", 0.25}}),
            "name,value\n'=1+1,-1\n\"' @x\",1\n\"a,\"\"b\"\"\n\",\na-b,0.25\n");
}

TEST(TablePrinterTest, PrintsValidJsonForEveryValue) {
  EXPECT_EQ(print_rows(TableFormat::json, {}), "[]\n");
  EXPECT_EQ(print_rows(TableFormat::json, {{"\"\xff", UINT64_MAX}, {{}, std::numeric_limits<double>::infinity()}}),
            "[\n{\"name\":\"\\\"\uFFFD\",\"value\":18446744073709551615},\n{\"name\":null,\"value\":\"inf\"}\n]\n");
}

TEST(TablePrinterTest, ThrowsIfOutputFails) {
  std::ostream failed_output(nullptr);
  TablePrinter printer(failed_output, TableFormat::csv, {"name"});
  EXPECT_THROW(printer.finish_table(), std::runtime_error);
}

}  // namespace
}  // namespace vuora

#include "platform/text/toml_table.h"

#include "platform/text/table_printer.h"
#include "platform/text/text_file.h"
#include "support/input_error.h"
#include "support/temporary_directory.h"

namespace vuora {
namespace {

class TomlTableTest : public testing::Test {
 protected:
  TomlTable parse_text(std::string_view text) {
    write_text_file(directory_.get_path() / "a.toml", text);
    return TomlTable::parse_file(directory_.get_path() / "a.toml");
  }

  TemporaryDirectory directory_;
};

TEST_F(TomlTableTest, ReadsEveryTypeFromFileWithByteOrderMarkAndCrlf) {
  TomlTable root = parse_text(
      "\xEF\xBB\xBF"
      "count = 3\r\nrate = 2\r\nflag = true\r\nnames = ['a', 'b']\r\n[output]\r\nformat = 'csv'\r\nfile = 'x/y'\r\n");
  EXPECT_EQ(root.read_integer("count", 3, 3), 3);
  EXPECT_EQ(root.read_number("rate", 0, 10), 2.0);
  EXPECT_EQ(root.read_boolean("flag"), true);
  EXPECT_THAT(root.read_strings("names"), testing::Optional(testing::ElementsAre("a", "b")));
  EXPECT_EQ(root.read_string("absent"), std::nullopt);
  TomlTable output = root.read_table("output");
  EXPECT_EQ(output.read_enum<TableFormat>("format"), TableFormat::csv);
  EXPECT_EQ(output.read_path("file"), directory_.get_path() / "x/y");
  EXPECT_NO_THROW(root.reject_unknown_keys());
}

TEST_F(TomlTableTest, NamesFileLineKeyAndRange) {
  TomlTable table = parse_text("[limits]\ncount = 11\nrate = nan\nformat = 'xml'\nsize = 1.5\n").read_table("limits");
  EXPECT_THAT([&] { return table.read_integer("count", 1, 10); },
              throws_input_error("a.toml:2: limits.count must be an integer from 1 to 10, got 11"));
  EXPECT_THAT([&] { return table.read_number("rate", 0, 1); },
              throws_input_error(":3: limits.rate must be a number from 0 to 1, got nan"));
  EXPECT_THAT([&] { return table.read_enum<TableFormat>("format"); },
              throws_input_error(R"(:4: limits.format must be one of "table", "csv", "json", got "xml")"));
  EXPECT_THAT([&] { return table.read_integer("size", 1, 10); }, throws_input_error("got 1.5"));
}

TEST_F(TomlTableTest, RejectsUnknownAndMissingKeys) {
  TomlTable table = parse_text("[[items]]\nweight = 1\n[[items]]\nwieght = 2\n").read_tables("items").at(1);
  EXPECT_EQ(table.read_integer("weight", 1, 100), std::nullopt);
  EXPECT_THAT([&] { table.reject_unknown_keys(); },
              throws_input_error(":4: items.wieght is an unknown key; the valid keys here are weight"));
  EXPECT_THAT([&] { table.require_keys({"weight"}); }, throws_input_error(":3: items.weight is required"));
}

TEST_F(TomlTableTest, RejectsSyntaxErrorAndUnreadableFile) {
  EXPECT_THAT([&] { return parse_text("a = 1\nb = \n"); }, throws_input_error("a.toml:2: "));
  EXPECT_THAT([&] { return TomlTable::parse_file(directory_.get_path() / "b"); }, throws_input_error("No such file"));
  EXPECT_THAT([&] { return TomlTable::parse_file(directory_.get_path()); }, throws_input_error("Is a directory"));
}

TEST_F(TomlTableTest, LimitsTheDottedPartsOfKeysOnly) {
  for (const char* part : {".a", " . 'a,#'", R"(."\"=")"}) {
    std::string key = "a";
    for (int index = 0; index < 200'000; ++index) key += part;
    for (const std::string& line : {key + " = 1", "[" + key + "]", R"(b = {c = """x"""", )" + key + " = 1}"}) {
      EXPECT_THAT([&] { return parse_text("# it's\n" + line); }, throws_input_error(":2: a key must have at most 16"));
    }
  }
  const std::string dots(100, '.');
  EXPECT_EQ(parse_text("a = '" + dots + "' # " + dots).read_string("a"), dots);
}

}  // namespace
}  // namespace vuora

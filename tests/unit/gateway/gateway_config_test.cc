#include "gateway/gateway_config.h"

#include <gmock/gmock.h>

#include <boost/algorithm/string/replace.hpp>

#include "core/base/error.h"
#include "platform/text/text_file.h"
#include "support/temporary_directory.h"

namespace vuora {
namespace {

using testing::HasSubstr;

class GatewayConfigTest : public testing::Test {
 protected:
  GatewayConfig load_text(const std::string& text, const std::map<std::string, std::string>& flag_values = {}) {
    const std::filesystem::path path = directory.get_path() / "gateway.toml";
    write_text_file(path, text);
    return load_gateway_config({path, flag_values});
  }

  std::string get_error(const std::string& text, std::map<std::string, std::string> flag_values = {}) {
    flag_values.insert({{"--key-file", "key"}, {"--data-directory", "data"}, {"--archive", "archive"}});
    try {
      validate_gateway_config(load_text(text, flag_values));
    } catch (const InputError& error) {
      return error.what();
    }
    return "";
  }

  TemporaryDirectory directory;
};

TEST_F(GatewayConfigTest, FlagOverridesEnvironmentWhichOverridesFile) {
  setenv("VUORA_MAX_SESSIONS", "2", 1);
  setenv("VUORA_UPLINK_MBPS", "2", 1);
  const GatewayConfig config = load_text("\xEF\xBB\xBFgateway_id = 1\r\nmax_sessions = 1\r\nuplink_mbps = 1\r\n",
                                         {{"--uplink-mbps", "3.5"}, {"--etcd-endpoints", "a,b"}});
  unsetenv("VUORA_MAX_SESSIONS");
  unsetenv("VUORA_UPLINK_MBPS");
  EXPECT_EQ(config.core.gateway_id, 1U);
  EXPECT_EQ(config.core.max_sessions, 2U);
  EXPECT_EQ(config.core.scheduler.uplink_rate, WireRate::from_mbps(3.5));
  EXPECT_THAT(config.etcd.endpoints, testing::ElementsAre("a", "b"));
}

TEST_F(GatewayConfigTest, ResolvesPathsButNotUrisFromTheFile) {
  EXPECT_EQ(load_text("archive = 'a.sqlite'").archive, directory.get_path() / "a.sqlite");
  EXPECT_EQ(load_text("archive = 'postgresql://host/name'").archive, "postgresql://host/name");
}

TEST_F(GatewayConfigTest, NamesTheSourceAndRangeOfAnInvalidValue) {
  EXPECT_EQ(get_error(""), "");
  EXPECT_THAT(get_error("\nmax_session = 1"), HasSubstr("gateway.toml:2: max_session is an unknown key"));
  EXPECT_THAT(get_error("max_sessions = 0"), HasSubstr(":1: max_sessions must be an integer from 1 to 100000, got 0"));
  for (const char* text : {"", "nan", "10G", "-1"}) {
    EXPECT_THAT(get_error("", {{"--uplink-mbps", text}}), HasSubstr("--uplink-mbps must be a number from 1 to"));
  }
  EXPECT_THAT(get_error("", {{"--scheduler", "x"}}), HasSubstr("--scheduler must be one of fair, fifo"));
  EXPECT_THAT(get_error("archive_retention_days = 7"), HasSubstr("at least log_retention_days (30)"));
  EXPECT_THAT(get_error("metrics_bind = '7404'"), HasSubstr("metrics_bind: address"));
  EXPECT_THAT(get_error("", {{"--key-file", ""}}), HasSubstr("key_file is required"));
}

TEST_F(GatewayConfigTest, RefusesToExposeASecret) {
  EXPECT_THAT(get_error("admin_bind = '0.0.0.0:1'"), HasSubstr("needs admin_token_file"));
  EXPECT_THAT(get_error("admin_bind = '[::]:1'\nadmin_token_file = 't'"), HasSubstr("admin_certificate_file"));
  EXPECT_EQ(get_error("admin_bind = '[::1]:1'"), "");
  EXPECT_THAT(get_error("etcd_endpoints = ['http://192.0.2.1:1']\netcd_user = 'u'\netcd_password_file = 'p'"),
              HasSubstr("cleartext"));
  EXPECT_THAT(get_error("etcd_endpoints = ['https://user:secret@192.0.2.1:1']"),
              AllOf(HasSubstr("must have the form"), Not(HasSubstr("secret"))));
  for (const std::string location : {"postgresql://user:secret@host/name", "host=db password=secret"}) {
    EXPECT_THAT(get_error("", {{"--archive", load_text("archive = '" + location + "'").archive}}),
                AllOf(HasSubstr("archive"), Not(HasSubstr("secret"))));
  }
}

TEST_F(GatewayConfigTest, RefusesAFleetThatCouldNotConnect) {
  const std::string entry =
      "[[gateways]]\nid = 0\ndesktop_address = 'a:1'\nclient_address = 'a:2'\npeer_address = 'a:3'\n";
  EXPECT_THAT(get_error(entry), HasSubstr("must have this gateway's advertised addresses"));
  EXPECT_THAT(get_error(entry + entry), HasSubstr("must be unique"));
  EXPECT_THAT(get_error("client_bind = '0.0.0.0:1'"), HasSubstr("client_advertise: must be an address that other"));
  EXPECT_THAT(get_error("desktop_bind = '192.0.2.1:1'\netcd_endpoints = ['http://192.0.2.1:2']"),
              HasSubstr("peer_bind must not be a loopback address"));
}

TEST_F(GatewayConfigTest, RefusesAFleetThatCouldNotReachThisGateway) {
  const std::string peer =
      "[[gateways]]\nid = 1\ndesktop_address = 'a:1'\nclient_address = 'a:2'\npeer_address = 'a:3'\n";
  const std::string etcd = "etcd_endpoints = ['http://192.0.2.1:2']\n";
  EXPECT_THAT(get_error(peer), HasSubstr("must include this gateway"));
  EXPECT_EQ(get_error(etcd + peer), "");
  EXPECT_THAT(get_error(etcd + peer + boost::replace_first_copy(peer, "id = 1", "id = 2")), HasSubstr("a:3 twice"));
  EXPECT_THAT(get_error(etcd + "desktop_bind = '192.0.2.1:1'\npeer_bind = '0.0.0.0:3'\npeer_advertise = '127.0.0.1:3'"),
              HasSubstr("peer_advertise must not be a loopback address"));
}

TEST_F(GatewayConfigTest, RefusesListenersThatCouldNotBind) {
  EXPECT_THAT(get_error("peer_bind = '127.0.0.1:7403'"), HasSubstr("also used by admin_bind"));
  EXPECT_THAT(get_error("metrics_bind = '[::]:7400'"), HasSubstr("also used by desktop_bind"));
  EXPECT_THAT(get_error("admin_bind = '127.0.0.1:0'"), HasSubstr("admin_bind: must have a port"));
  EXPECT_EQ(get_error("metrics_bind = '192.0.2.1:7400'"), "");
  EXPECT_EQ(get_error("metrics_bind = '0.0.0.0:1'\nadmin_bind = '[::1]:1'"), "");
}

TEST_F(GatewayConfigTest, RefusesStoragePathsThatCouldNotHoldTwoCopies) {
  const auto get_path_error = [&](const std::string& data_directory, const std::string& archive) {
    return get_error("", {{"--data-directory", directory.get_path() / data_directory},
                          {"--archive", directory.get_path() / archive}});
  };
  std::filesystem::create_directory_symlink(".", directory.get_path() / "link");
  for (const char* archive : {"data/archive", "link/data/a/archive", "data"}) {
    EXPECT_THAT(get_path_error("data/", archive), HasSubstr("must be outside data_directory"));
  }
  EXPECT_EQ(get_path_error("data", "data.sqlite"), "");
  EXPECT_EQ(get_path_error("data/", "data/../archive"), "");
  EXPECT_THAT(get_path_error("data", "archive/"), HasSubstr("must name a file"));
  EXPECT_THAT(get_path_error("gateway.toml", "archive"), HasSubstr("gateway.toml is not a directory"));
  EXPECT_THAT(get_path_error("gateway.toml/data", "archive"), HasSubstr("gateway.toml is not a directory"));
}

TEST_F(GatewayConfigTest, RelativePathsInAUriStartAtTheFile) {
  EXPECT_THAT(load_text("archive = 'postgresql://h/d?passfile=pgpass&sslcert=/c&sslrootcert=system'").archive,
              AllOf(HasSubstr("?passfile=/"), testing::EndsWith("/pgpass&sslcert=/c&sslrootcert=system")));
}

TEST_F(GatewayConfigTest, SampleFileAndManualCoverEverySetting) {
  std::string sample = read_text_file("packaging/gateway.toml");
  boost::replace_all(sample, "\n# ", "\n## ");
  boost::replace_all(sample, "\n#", "\n");
  EXPECT_EQ(get_error(sample), "");
  const std::string manual = read_text_file("docs/configuration.md");
  for (const SettingHelp& setting : list_gateway_settings()) {
    const std::string key = boost::replace_all_copy(setting.flag.substr(2), "-", "_");
    EXPECT_NE(sample.find("\n" + key + " = "), std::string::npos) << key;
    EXPECT_NE(manual.find("`" + key + "`"), std::string::npos) << key;
  }
}

}  // namespace
}  // namespace vuora

// The C API without a gateway. tests/process/test_library.py runs it against real ones.

#include <gmock/gmock.h>
#include <vuora/vuora.h>

#include <future>
#include <set>
#include <thread>

#include "platform/io/clock.h"
#include "platform/io/file.h"
#include "platform/io/test_acceptor.h"
#include "support/temporary_directory.h"

namespace vuora {
namespace {

using testing::HasSubstr;

void expect_invalid_argument(vuora_status status, const char* expected_text) {
  EXPECT_EQ(status, VUORA_ERROR_INVALID_ARGUMENT);
  EXPECT_THAT(vuora_get_last_error(), HasSubstr(expected_text));
}

/// The acceptor refuses desktops, so a desktop session never becomes active.
class ApiTest : public testing::Test {
 protected:
  void SetUp() override { ::setenv("XDG_STATE_HOME", state_home_.get_path().c_str(), 1); }
  void TearDown() override { EXPECT_EQ(vuora_destroy_session(session_), VUORA_OK); }

  static std::string create_token(Role role, Duration age = 0s) {
    const WallTime issue_time = get_wall_time() - age;
    return format_token(
        issue_token(kTestKey, {.role = role, .issue_time = issue_time, .expiry_time = issue_time + 1h}));
  }

  void wait_for_callback() { ASSERT_EQ(callback_done_.get_future().wait_for(kTestTimeout), std::future_status::ready); }

  static void report_callback(void* test) {
    auto& self = *static_cast<ApiTest*>(test);
    if (!std::exchange(self.has_reported_callback_, true)) self.callback_done_.set_value();
  }

  TemporaryDirectory state_home_;
  TestAcceptor acceptor_;
  std::string address_ = format_address(acceptor_.get_address());
  const char* address_pointer_ = address_.c_str();
  std::string token_ = create_token(Role::desktop);
  vuora_desktop_config config_{
      .session = {
          .token = token_.c_str(), .gateway_addresses = &address_pointer_, .gateway_count = 1, .user_data = this}};
  std::promise<void> callback_done_;
  bool has_reported_callback_ = false;

 public:
  vuora_session* session_ = nullptr;
};

TEST_F(ApiTest, RefusesInvalidConfiguration) {
  expect_invalid_argument(vuora_open_desktop(nullptr, &session_), "config must not be NULL");
  const vuora_client_config client_config{.session = config_.session};
  expect_invalid_argument(vuora_open_client(&client_config, &session_), "role client, got desktop");
  address_pointer_ = "gateway";
  expect_invalid_argument(vuora_open_desktop(&config_, &session_), "host:port");
  config_.session.gateway_count = 0;
  expect_invalid_argument(vuora_open_desktop(&config_, &session_), "at least one gateway");
  config_.session.token = "password";
  expect_invalid_argument(vuora_open_desktop(&config_, &session_), "token is malformed");
  EXPECT_EQ(session_, nullptr);
}

TEST_F(ApiTest, CreatesItsStateFileAndOverwritesNoOtherFile) {
  const TemporaryDirectory directory;
  const std::filesystem::path path = directory.get_path() / "state";
  config_.session.state_file = path.c_str();
  write_file_atomically(path, "notes");
  expect_invalid_argument(vuora_open_desktop(&config_, &session_), "expected an empty file");
  EXPECT_EQ(read_file(path), "notes");
  remove(path);
  ASSERT_EQ(vuora_open_desktop(&config_, &session_), VUORA_OK);
  EXPECT_FALSE(is_empty(path));
}

TEST_F(ApiTest, KeepsDefaultStateFileWhileSessionIsOpen) {
  const std::filesystem::path directory = state_home_.get_path() / "vuora";
  write_file_atomically(directory, "not a directory");
  expect_invalid_argument(vuora_open_desktop(&config_, &session_), "set state_file to a writable path");
  remove(directory);
  ASSERT_EQ(vuora_open_desktop(&config_, &session_), VUORA_OK);
  EXPECT_FALSE(is_empty(directory));
  EXPECT_EQ(vuora_destroy_session(std::exchange(session_, nullptr)), VUORA_OK);
  EXPECT_TRUE(is_empty(directory));
}

TEST_F(ApiTest, StateFileHasFrameIndexBeforeTheCallerDoes) {
  const std::filesystem::path path = state_home_.get_path() / "state";
  config_.session.state_file = path.c_str();
  for (int count = 0; count < 20; ++count) {
    ASSERT_EQ(vuora_open_desktop(&config_, &session_), VUORA_OK);
    const vuora_frame frame{};
    std::uint64_t index = 0;
    const Timestamp start_time = get_monotonic_time();
    ASSERT_EQ(count % 2 == 0 ? vuora_submit_frame(session_, &frame, &index) : vuora_drop_frame(session_, &index),
              VUORA_OK);
    const bool has_timed_out = get_monotonic_time() - start_time >= 50ms;
    const std::string content_at_crash = read_file(path);
    ASSERT_EQ(vuora_destroy_session(std::exchange(session_, nullptr)), VUORA_OK);
    write_file_atomically(path, content_at_crash);
    ASSERT_EQ(vuora_open_desktop(&config_, &session_), VUORA_OK);
    std::uint64_t next_index = 0;
    ASSERT_EQ(vuora_submit_frame(session_, &frame, &next_index), VUORA_OK);

    EXPECT_TRUE(next_index == index + 1 || has_timed_out);
    ASSERT_EQ(vuora_destroy_session(std::exchange(session_, nullptr)), VUORA_OK);
  }
}

TEST_F(ApiTest, RefusesInvalidCalls) {
  ASSERT_EQ(vuora_open_desktop(&config_, &session_), VUORA_OK);
  const ByteVector message(VUORA_MAX_MESSAGE_SIZE + 1);
  EXPECT_EQ(vuora_send_cursor(session_, message.data(), VUORA_MAX_MESSAGE_SIZE), VUORA_OK);
  expect_invalid_argument(vuora_send_cursor(session_, message.data(), message.size()), "at most 1024");
  expect_invalid_argument(vuora_send_audio(session_, nullptr, 1), "data must not be NULL");
  expect_invalid_argument(vuora_send_audio(nullptr, "a", 1), "session must not be NULL");
  expect_invalid_argument(vuora_send_input(session_, "a", 1, nullptr), "other role");
  expect_invalid_argument(vuora_renew_token(session_, create_token(Role::client).c_str()), "desktop token");
  const vuora_frame frame{.capture_time_ns = get_wall_time().time_since_epoch().count()};
  expect_invalid_argument(vuora_submit_frame(session_, &frame, nullptr), "vuora_get_time_ns");
}

TEST_F(ApiTest, UsesOnlyTheMembersThatStructSizeCovers) {
  vuora_session_options options{.secret = "short", .secret_size = 5};
  expect_invalid_argument(vuora_open_desktop_with_options(&config_, &options, &session_), "options->struct_size");
  options.struct_size = sizeof(options);
  expect_invalid_argument(vuora_open_desktop_with_options(&config_, &options, &session_), "secret_size");
  options = {.struct_size = offsetof(vuora_session_options, handle_audio_frame)};
  ASSERT_EQ(vuora_open_desktop_with_options(&config_, &options, &session_), VUORA_OK);

  vuora_link_statistics statistics{.struct_size = offsetof(vuora_link_statistics, incoming_audio_count),
                                   .incoming_audio_count = 7};
  ASSERT_EQ(vuora_get_link_statistics(session_, &statistics), VUORA_OK);
  EXPECT_STREQ(statistics.bottleneck, "none");
  EXPECT_EQ(statistics.incoming_audio_count, 7);
  vuora_camera_target target{.struct_size = sizeof(target)};
  expect_invalid_argument(vuora_get_camera_target(session_, &target), "other role");
  const ByteVector shape(VUORA_MAX_CURSOR_SHAPE_SIZE + 1);
  expect_invalid_argument(vuora_set_cursor_shape(session_, shape.data(), shape.size()), "at most 66560");
}

TEST_F(ApiTest, RefusesMonitorsThatAreNotOpenOrHaveNoGrantCallback) {
  vuora_session_options options{.struct_size = sizeof(options), .monitor_count = 2};
  expect_invalid_argument(vuora_open_desktop_with_options(&config_, &options, &session_), "handle_monitor_grant");
  options.handle_monitor_grant = [](void* /*user_data*/, uint32_t /*monitor_id*/,
                                    const vuora_keyframe_grant* /*grant*/) {};
  ASSERT_EQ(vuora_open_desktop_with_options(&config_, &options, &session_), VUORA_OK);
  EXPECT_EQ(vuora_drop_monitor_frame(session_, 1, nullptr), VUORA_OK);
  expect_invalid_argument(vuora_drop_monitor_frame(session_, 2, nullptr), "monitor 2 is not open");
  expect_invalid_argument(vuora_drop_monitor_frame(session_, 256, nullptr), "less than 16, got 256");
  expect_invalid_argument(vuora_set_open_monitors(session_, 0), "at least one monitor");
  expect_invalid_argument(vuora_set_open_monitors(session_, 0x10001), "lowest 16 bits");
}

TEST_F(ApiTest, NumbersAndCountsFramesFromSeveralThreads) {
  ASSERT_EQ(vuora_open_desktop(&config_, &session_), VUORA_OK);
  std::array<std::uint64_t, 200> indexes{};
  const auto submit_frames = [&](std::span<std::uint64_t> thread_indexes) {
    const vuora_frame frame{.data = view_as_bytes("abc").data(), .size = 3, .is_keyframe = true};
    for (std::uint64_t& index : thread_indexes) EXPECT_EQ(vuora_submit_frame(session_, &frame, &index), VUORA_OK);
  };
  {
    const std::jthread thread(submit_frames, std::span(indexes).first(100));
    submit_frames(std::span(indexes).last(100));
  }
  EXPECT_EQ(std::set(indexes.begin(), indexes.end()).size(), indexes.size());
  vuora_statistics statistics{};
  ASSERT_EQ(vuora_get_statistics(session_, &statistics), VUORA_OK);
  EXPECT_EQ(statistics.frame_bytes, 3 * indexes.size());
  EXPECT_EQ(statistics.lost_frame_count, indexes.size());
}

TEST_F(ApiTest, ReportsRefusalWithItsCause) {
  config_.session.handle_event = [](void* test, const vuora_session_event* event) {
    if (event->state != VUORA_STATE_REFUSED) return;
    EXPECT_STREQ(event->cause, "authentication_failed");
    report_callback(test);
  };
  ASSERT_EQ(vuora_open_desktop(&config_, &session_), VUORA_OK);
  wait_for_callback();
}

TEST_F(ApiTest, DescribesTheErrorThatEndsItsThread) {
  token_ = create_token(Role::desktop, 31min);
  config_.session.token = token_.c_str();
  config_.session.handle_token_expiring = [](void* /*test*/) { throw std::runtime_error("injected error"); };
  config_.session.handle_event = [](void* test, const vuora_session_event* event) {
    if (event->state != VUORA_STATE_CLOSED) return;
    EXPECT_STREQ(event->cause, "system_error");
    EXPECT_STREQ(vuora_get_last_error(), "injected error");
    report_callback(test);
  };
  ASSERT_EQ(vuora_open_desktop(&config_, &session_), VUORA_OK);
  wait_for_callback();
}

TEST_F(ApiTest, KeepsStatisticsAfterSystemError) {
  token_ = create_token(Role::desktop, 31min);
  config_.session.token = token_.c_str();
  config_.session.handle_token_expiring = [](void* test) {
    vuora_drop_frame(static_cast<ApiTest*>(test)->session_, nullptr);
    throw std::runtime_error("injected error");
  };
  config_.session.handle_event = [](void* test, const vuora_session_event* event) {
    if (event->state == VUORA_STATE_CLOSED) report_callback(test);
  };
  ASSERT_EQ(vuora_open_desktop(&config_, &session_), VUORA_OK);
  wait_for_callback();
  vuora_statistics statistics{};
  ASSERT_EQ(vuora_get_statistics(session_, &statistics), VUORA_OK);
  EXPECT_EQ(statistics.state, VUORA_STATE_CLOSED);
  EXPECT_EQ(statistics.lost_frame_count, 1);
}

TEST_F(ApiTest, ClosingSessionReportsUndeliveredDataAndAcceptsNoMore) {
  token_ = create_token(Role::client);
  vuora_client_config client_config{.session = config_.session};
  client_config.session.token = token_.c_str();
  ASSERT_EQ(vuora_open_client(&client_config, &session_), VUORA_OK);
  ASSERT_EQ(vuora_write_channel(session_, 2, "abc", 3, nullptr), VUORA_OK);
  vuora_set_channel_callback(session_, [](void* test, std::uint32_t channel) {
    vuora_session* session = static_cast<ApiTest*>(test)->session_;
    std::size_t size = 0;
    EXPECT_EQ(vuora_get_channel_backlog(session, channel, &size), VUORA_ERROR_CLOSED);
    EXPECT_EQ(size, 3);
    EXPECT_EQ(vuora_send_input(session, "a", 1, nullptr), VUORA_ERROR_CLOSED);
    EXPECT_EQ(vuora_write_channel(session, 0, "a", 1, nullptr), VUORA_ERROR_CLOSED);
    char byte = 0;
    EXPECT_EQ(vuora_read_channel(session, 0, &byte, 1, &size), VUORA_ERROR_CLOSED);
    report_callback(test);
  });
  EXPECT_EQ(vuora_destroy_session(session_), VUORA_OK);
  session_ = nullptr;
  EXPECT_TRUE(has_reported_callback_);
}

TEST_F(ApiTest, CallbackRenewsTokenButCannotDestroySession) {
  token_ = create_token(Role::desktop, 31min);
  config_.session.token = token_.c_str();
  config_.session.handle_token_expiring = [](void* test) {
    vuora_session* session = static_cast<ApiTest*>(test)->session_;
    EXPECT_EQ(vuora_renew_token(session, create_token(Role::desktop).c_str()), VUORA_OK);
    expect_invalid_argument(vuora_destroy_session(session), "callback");
    report_callback(test);
  };
  ASSERT_EQ(vuora_open_desktop(&config_, &session_), VUORA_OK);
  wait_for_callback();
}

}  // namespace
}  // namespace vuora

// Compares the encoding of every message with tests/fixtures/protocol-v3.
// Once the version is released, messages and members may only be appended.

#include <gtest/gtest.h>
#include <unistd.h>

#include <boost/core/demangle.hpp>
#include <fstream>
#include <set>

#include "core/protocol/codec.h"
#include "core/protocol/frame.h"
#include "core/protocol/hex.h"
#include "core/session/endpoint/common/end_to_end_messages.h"
#include "core/transport/feedback.h"

namespace vuora {
namespace {

/// Describes each message by the bytes of a sample in which every field is set, and each enumeration by its names.
class WireFormatListing {
 public:
  template <typename Message>
  void add_messages(const std::string& name) {
    if constexpr (codec_detail::Variant<Message>) {
      boost::mp11::mp_for_each<boost::mp11::mp_pop_back<Message>>(
          [&]<typename Alternative>(const Alternative& /*unused*/) {
            add_sample<Message, Alternative>(name + "." + get_type_name<Alternative>());
          });
    } else {
      add_sample<Message, Message>(name);
    }
  }

  [[nodiscard]] std::string format_text() const {
    std::string text;
    for (const std::string& line : lines_) text += line + "\n";
    return text;
  }

 private:
  template <typename T>
  static std::string get_type_name() {
    const std::string name = boost::core::demangle(typeid(T).name());
    return name.substr(name.rfind(':') + 1);
  }

  template <typename Message, typename Alternative>
  void add_sample(const std::string& name) {
    Alternative sample;
    field_count_ = 0;
    fill_value(sample);
    ByteVector bytes;
    encode_value(Message{sample}, bytes);
    const Message decoded = Decoder(bytes).decode_value<Message>().value();
    EXPECT_EQ(format_hex(Encoder().encode_message(decoded)), format_hex(bytes)) << name;
    lines_.insert(name + " " + format_hex(bytes));
  }

  template <typename T>
  void fill_value(T& value) {
    const int number = ++field_count_;
    if constexpr (std::is_enum_v<T>) {
      value = static_cast<T>(1);
      std::string line = "enum " + get_type_name<T>();
      for (const std::string_view name : kEnumNames<T>) line.append(" ").append(name);
      lines_.insert(line);
    } else if constexpr (std::integral<T>) {
      value = static_cast<T>(number);
    } else if constexpr (std::same_as<T, Duration> || codec_detail::TimePoint<T>) {
      value = T{number * 1ms};
    } else if constexpr (codec_detail::Rate<T>) {
      value.bytes_per_second = number;
    } else if constexpr (codec_detail::Optional<T>) {
      fill_value(value.emplace());
    } else if constexpr (std::same_as<T, ByteView>) {
      value = view_as_bytes("bytes");
    } else if constexpr (codec_detail::Sequence<T>) {
      if constexpr (codec_detail::Resizable<T>) value.resize(1);
      for (auto& element : value) fill_value(element);
    } else {
      boost::pfr::for_each_field(value, [this](auto& member) { this->fill_value(member); });
    }
  }

  std::set<std::string> lines_;
  int field_count_ = 0;
};

TEST(WireFormatTest, MatchesFixtureOfItsVersion) {
  WireFormatListing listing;
  listing.add_messages<DesktopToGateway>("DesktopToGateway");
  listing.add_messages<GatewayToDesktop>("GatewayToDesktop");
  listing.add_messages<ClientToGateway>("ClientToGateway");
  listing.add_messages<GatewayToClient>("GatewayToClient");
  listing.add_messages<ClientDatagramMessage>("ClientDatagramMessage");
  listing.add_messages<GatewayDatagramMessage>("GatewayDatagramMessage");
  listing.add_messages<DesktopToClient>("DesktopToClient");
  listing.add_messages<ClientToDesktop>("ClientToDesktop");
  listing.add_messages<SealedContent>("SealedContent");
  listing.add_messages<MediaRecord>("MediaRecord");
  listing.add_messages<FrameDescriptor>("FrameDescriptor");
  listing.add_messages<Feedback>("Feedback");
  std::ostringstream fixture;
  fixture << std::ifstream("tests/fixtures/protocol-v3/messages.txt").rdbuf();
  if (listing.format_text() == fixture.str()) return;

  const std::string actual_path = testing::TempDir() + "vuora-messages-" + std::to_string(getpid()) + ".txt";
  std::ofstream(actual_path) << listing.format_text();
  ADD_FAILURE() << "the wire format has changed: diff tests/fixtures/protocol-v3/messages.txt " << actual_path;
}

}  // namespace
}  // namespace vuora

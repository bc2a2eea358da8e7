#include "media/monitor_layout.h"

#include <gmock/gmock.h>

#include "core/protocol/codec.h"
#include "media/monitor_arrangement.h"

namespace vuora {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

std::optional<MonitorLayout> decode_layout_text(const std::string& words) {
  const std::string text = "vuora-monitors-1" + words;
  const std::string unit = std::string("\0\0\0\1\6\5", 6) + static_cast<char>(text.size()) + text + '\x80';
  return MonitorLayout::decode_sei(view_as_bytes(unit));
}

TEST(MonitorLayoutTest, DecodesDocumentedTextAndSkipsUnknownWords) {
  EXPECT_EQ(decode_layout_text(" 1920x1080+0+0 rotated 1280x720+1920+8 resizable"),
            (MonitorLayout{{{0, 0, 1920, 1080}, {1920, 8, 1280, 720}}, true}));
}

TEST(MonitorLayoutTest, SurvivesRoundTripWithEveryMonitorCount) {
  MonitorLayout layout;
  while (layout.monitors.size() < MonitorLayout::kMaxMonitorCount) {
    layout.monitors.push_back({10'000, 10'000, 3840, 2160});
    EXPECT_EQ(MonitorLayout::decode_sei(layout.encode_sei()), layout);
  }
  layout.monitors.push_back(layout.monitors.back());
  EXPECT_FALSE(MonitorLayout::decode_sei(layout.encode_sei()));
}

TEST(MonitorLayoutTest, RejectsInvalidGeometry) {
  for (const char* words : {"", " resizable", " 0x2+0+0", " 2x2+0", " 2x2+-1+0", " 2x2+0+0x", " 32768x2+0+0"}) {
    EXPECT_FALSE(decode_layout_text(words)) << words;
  }
  EXPECT_FALSE(MonitorLayout::decode_sei(ByteVector{0, 0, 0, 1, 6, 5}));
}

TEST(MonitorArrangementTest, SortsAndClipsMonitorsAndOmitsMirrors) {
  const PixelRectangle screen{0, 0, 1001, 600};
  EXPECT_THAT(arrange_monitors({{600, 0, 800, 601}, {0, 0, 320, 200}, {0, 0, 600, 400}, {2000, 0, 10, 10}}, screen),
              ElementsAre(PixelRectangle{0, 0, 600, 400}, PixelRectangle{600, 0, 400, 600}));
  EXPECT_THAT(arrange_monitors({}, screen), ElementsAre(PixelRectangle{0, 0, 1000, 600}));
}

TEST(MonitorArrangementTest, FitsRequestedSizesToTheLargestScreen) {
  const PixelRectangle screen{0, 0, 2000, 1000};
  EXPECT_THAT(fit_monitors({{801, 601}, {0, 0}}, screen),
              ElementsAre(PixelRectangle{0, 0, 800, 600}, PixelRectangle{800, 0, 64, 64}));
  EXPECT_THAT(fit_monitors({{3000, 65'535}, {1000, 500}}, screen),
              ElementsAre(PixelRectangle{0, 0, 1500, 1000}, PixelRectangle{1500, 0, 500, 500}));
  EXPECT_THAT(fit_monitors({}, screen), IsEmpty());
  EXPECT_THAT(fit_monitors(std::vector<MonitorSize>(17, {100, 100}), screen), IsEmpty());
}

TEST(ViewerMessageTest, HasDocumentedBytes) {
  const auto encode_message = [](const ViewerMessage& message) {
    ByteVector bytes;
    encode_value(message, bytes);
    return bytes;
  };
  EXPECT_THAT(encode_message(KeyEvent{'a', true, "AC01"}), ElementsAre(0, 0, 'a', 1, 4, 'A', 'C', '0', '1'));
  EXPECT_THAT(encode_message(ButtonEvent{3, true}), ElementsAre(0, 1, 3, 1));
  EXPECT_THAT(encode_message(PointerEvent{100, -1}), ElementsAre(0, 2, 0xc8, 1, 1));
  EXPECT_THAT(encode_message(LockEvent{true, false}), ElementsAre(0, 3, 1, 0));
  EXPECT_THAT(encode_message(CloseRequest{}), ElementsAre(1));
  EXPECT_THAT(encode_message(LayoutRequest{{{128, 64}}}), ElementsAre(2, 1, 0x80, 1, 64));
}

}  // namespace
}  // namespace vuora

#include "lab/scenario/trace_reader.h"

#include "platform/text/text_file.h"
#include "support/input_error.h"
#include "support/temporary_directory.h"

namespace vuora {
namespace {

using FrameValues = std::vector<std::tuple<Duration, std::int64_t, bool>>;

FrameValues get_values(const FrameTrace& trace) {
  FrameValues values;
  for (const TraceFrame& frame : trace.frames) values.emplace_back(frame.time, frame.size.count, frame.is_keyframe);
  return values;
}

class TraceReaderTest : public testing::Test {
 protected:
  std::filesystem::path write_trace(std::string_view text) {
    write_text_file(directory_.get_path() / "trace.csv", text);
    return directory_.get_path() / "trace.csv";
  }

  TemporaryDirectory directory_;
};

TEST_F(TraceReaderTest, ReadsEverySavedFormLikeTheCleanOne) {
  for (const std::string_view text : {
           "timestamp_us,size_bytes,keyframe\n0,14808,1\n20000,155,0\n",
           "\xEF\xBB\xBF\"timestamp_us\",size_bytes,keyframe\r\n0,14808,1\r\n20000,155,\"0\"",
           "timestamp_us,size_bytes,keyframe\r0,14808,1\r20000,155,0\r",
           "Frames, March;;\n\nKeyframe;Size (bytes);TIMESTAMP_US\nTRUE;14808,0;0\n;;\nfalse;155;20000\n",
           "note\ttimestamp_us\tsize_bytes\tkeyframe\n\"a\nb\"\t5000\t14808\t1\n\t25000\t 155 \t0\n\n",
           "Recorded in March\npacket,1.000000,14808,K_,side_data,\n\npacket,1.020000,155,__\n",
           "0.000000,14808,K__\n0.020000,155,___\n",
       }) {
    SCOPED_TRACE(text);
    const FrameTrace trace = read_frame_trace(write_trace(text));
    EXPECT_EQ(get_values(trace), (FrameValues{{0ms, 14'808, true}, {20ms, 155, false}}));
    EXPECT_EQ(trace.period, 40ms);
  }
}

TEST_F(TraceReaderTest, ReadsFfprobeOutputLikeItsConversion) {
  EXPECT_EQ(get_values(read_frame_trace("data/traces/ffprobe_packets.csv")),
            get_values(read_frame_trace("data/traces/window_drag.csv")));
}

TEST_F(TraceReaderTest, NamesLineAndCauseOfInvalidRow) {
  const std::string start = "timestamp_us,size_bytes,keyframe\r\n\r\n0,100,1\r\n";
  for (const std::pair<std::string, std::string>& example : std::vector<std::pair<std::string, std::string>>{
           {start + "0,100,0", "trace.csv:4: timestamp_us must be greater than in the previous row"},
           {start + "9,-1,0", ":4: size_bytes must be a number from 0 to 100000000"},
           {start + "9,caf\xE9,0", "got \"caf\uFFFD\""},
           {start + "9,14.808,0", ":4: size_bytes must be an integer"},
           {start + "9,14,001,0", ":4: the row has 4 fields, but the header has 3"},
           {start + "9,,0", ":4: size_bytes has no value"},
           {start + "9,100,2", ":4: keyframe must be 0 or 1"},
           {start + "9,\"100,0\n10,100,0\n", ":4: a quoted field has no closing quote"},
           {"timestamp_us;size_bytes;keyframe\n0;14.000;1", ":2: size_bytes is ambiguous"},
           {"timestamp_us,size_bytes,keyframe,Size_Bytes\n0,1,1,2",
            ":1: the header has the column \"size_bytes\" twice"},
           {"timestamp_us,size_bytes,keyframe\n", "has no row"},
           {"0,100,1\n", "expected UTF-8 text with the header"},
       }) {
    EXPECT_THAT([&] { return read_frame_trace(write_trace(example.first)); }, throws_input_error(example.second));
  }
}

TEST_F(TraceReaderTest, WeightsMeanCapacityByBinLength) {
  const CapacityTrace trace = read_capacity_trace(write_trace("time_ms,capacity_kbps\n100,8000\n300,0\n400,4000\n"));
  EXPECT_EQ(trace.period, 400ms);
  EXPECT_DOUBLE_EQ(compute_mean_capacity(trace).to_mbps(), 5);
  EXPECT_THAT([&] { return read_capacity_trace(write_trace("time_ms,capacity_kbps\n0,0\n")); },
              throws_input_error("no row with capacity_kbps above 0"));
}

}  // namespace
}  // namespace vuora

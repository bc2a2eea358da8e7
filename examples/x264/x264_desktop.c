/* A desktop that fits x264 to the session's rate target and to each grant's byte budget. It streams noise, which would
 * take any rate, and prints each keyframe's size and each second's bits beside their limits.
 *
 * Usage: VUORA_TOKEN=... ./x264_desktop ADDRESS SECONDS */
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>
#include <vuora/vuora.h>
/* x264.h needs stdint.h first. */
#include <x264.h>

enum { WIDTH = 640, HEIGHT = 360, FRAME_RATE = 30, MAX_KBPS = 25000, MAX_KEYFRAME_ATTEMPTS = 3 };

/* The callbacks run on the session's thread, so they only store. */
static atomic_uint target_kbps, byte_budget;

static void handle_rate_target(void* user_data, uint64_t bits_per_second) {
  (void)user_data;
  target_kbps = bits_per_second / 1000 < MAX_KBPS ? (unsigned)(bits_per_second / 1000) : MAX_KBPS;
}

static void handle_keyframe_grant(void* user_data, const vuora_keyframe_grant* grant) {
  (void)user_data;
  byte_budget = (unsigned)grant->byte_budget;
}

static x264_t* open_encoder(void) {
  x264_param_t parameters;
  x264_param_default_preset(&parameters, "superfast", "zerolatency"); /* Each picture comes out at once. */
  parameters.i_log_level = X264_LOG_ERROR;
  parameters.i_width = WIDTH;
  parameters.i_height = HEIGHT;
  parameters.i_fps_num = FRAME_RATE;
  parameters.i_keyint_max = X264_KEYINT_MAX_INFINITE; /* Only a grant causes a keyframe. */
  parameters.i_scenecut_threshold = 0;
  parameters.rc.f_rf_constant = 20; /* A simple picture then stays below the target. */
  /* x264 can change these limits later only if it opens with some. */
  parameters.rc.i_vbv_max_bitrate = parameters.rc.i_vbv_buffer_size = MAX_KBPS;
  return x264_encoder_open(&parameters);
}

/* x264 keeps a frame within the buffer, but enlarges a buffer that holds less than one frame at the maximum rate. */
static vuora_frame encode_picture(x264_t* encoder, x264_picture_t* picture, int kbps, int buffer_kbit) {
  x264_param_t parameters;
  x264_encoder_parameters(encoder, &parameters);
  parameters.rc.i_vbv_buffer_size = buffer_kbit > 1 ? buffer_kbit : 1; /* 0 would be no limit. */
  const int max_kbps = parameters.rc.i_vbv_buffer_size * FRAME_RATE;
  parameters.rc.i_vbv_max_bitrate = kbps > 0 && kbps < max_kbps ? kbps : max_kbps;
  x264_nal_t* units;
  int unit_count;
  x264_picture_t output;
  ++picture->i_pts;
  x264_encoder_reconfig(encoder, &parameters);
  const int size = x264_encoder_encode(encoder, &units, &unit_count, picture, &output);
  if (size <= 0) exit(1); /* x264 has printed the cause. */
  return (vuora_frame){.data = units[0].p_payload, .size = (size_t)size, .is_keyframe = output.b_keyframe};
}

/* The budget is the buffer. x264 only predicts sizes, but a keyframe depends on nothing and can be encoded again. */
static vuora_frame encode_keyframe(x264_t* encoder, x264_picture_t* picture, int kbps, unsigned budget) {
  picture->i_type = X264_TYPE_IDR;
  vuora_frame frame;
  int attempt = 0;
  do {
    frame = encode_picture(encoder, picture, kbps, (int)(budget / 125) >> attempt);
  } while (frame.size > budget && ++attempt < MAX_KEYFRAME_ATTEMPTS);
  picture->i_type = X264_TYPE_AUTO;
  return frame;
}

static void sleep_until(int64_t time_ns) {
  const int64_t duration_ns = time_ns - vuora_get_time_ns();
  if (duration_ns > 0) nanosleep(&(struct timespec){duration_ns / 1000000000, duration_ns % 1000000000}, NULL);
}

static void stream_noise(vuora_session* session, x264_t* encoder, x264_picture_t* picture, int duration_s) {
  while (byte_budget == 0) sleep_until(vuora_get_time_ns() + 10000000); /* The first grant means a client. */
  for (int second = 0; second < duration_s; ++second) {
    unsigned long bit_count = 0, target_bit_count = 0;
    for (int tick = 0; tick < FRAME_RATE; ++tick) {
      const int64_t capture_time_ns = vuora_get_time_ns();
      for (int index = 0; index < WIDTH * HEIGHT * 3 / 2; ++index) picture->img.plane[0][index] = 96 + rand() % 64;
      const int kbps = (int)target_kbps;
      const unsigned budget = atomic_exchange(&byte_budget, 0);
      /* With a buffer of 100 ms, no frame occupies the link for longer. For a shorter delay at a lower quality, use
       * vuora_get_frame_size_limit. */
      vuora_frame frame = budget > 0 ? encode_keyframe(encoder, picture, kbps, budget)
                                     : encode_picture(encoder, picture, kbps, kbps / 10);
      frame.capture_time_ns = capture_time_ns;
      if (vuora_submit_frame(session, &frame, NULL) != VUORA_OK) return;
      if (budget > 0) {
        printf("keyframe: %zu of %u bytes\n", frame.size, budget);
      } else {
        bit_count += frame.size * 8;
        target_bit_count += kbps * 1000UL / FRAME_RATE;
      }
      uint32_t frame_rate = 0;
      vuora_get_frame_rate_target(session, &frame_rate);
      sleep_until(capture_time_ns + 1000000000 / (frame_rate > 0 && frame_rate < FRAME_RATE ? frame_rate : FRAME_RATE));
    }
    printf("delta frames: %lu of %lu bits\n", bit_count, target_bit_count);
    fflush(stdout);
  }
}

int main(int argc, char** argv) {
  if (argc != 3) {
    fprintf(stderr, "usage: %s ADDRESS SECONDS\n", argv[0]);
    return 2;
  }
  x264_t* encoder = open_encoder();
  x264_picture_t picture;
  if (encoder == NULL || x264_picture_alloc(&picture, X264_CSP_I420, WIDTH, HEIGHT) < 0) return 1;
  const char* address = argv[1];
  const vuora_desktop_config config = {
      .session = {.token = getenv("VUORA_TOKEN"), .gateway_addresses = &address, .gateway_count = 1},
      .handle_rate_target = handle_rate_target,
      .handle_keyframe_grant = handle_keyframe_grant};
  vuora_session* session;
  if (vuora_open_desktop(&config, &session) != VUORA_OK) {
    fprintf(stderr, "%s\n", vuora_get_last_error());
    return 1;
  }
  stream_noise(session, encoder, &picture, atoi(argv[2]));
  vuora_destroy_session(session);
  x264_picture_clean(&picture);
  x264_encoder_close(encoder);
  return 0;
}

# vuora-media is the only target that links media or X libraries.
pkg_check_modules(media IMPORTED_TARGET libavformat libavcodec libavutil libswscale x264 sdl2
                  x11 xdamage xext xfixes xrandr xtst)
find_library(YUV_LIBRARY yuv)
if(NOT media_FOUND OR NOT YUV_LIBRARY)
  message(WARNING "vuora-media and the scenario key `video` are disabled: FFmpeg, x264, libyuv, SDL2 or X11 is missing")
  return()
endif()

vuora_add_library(. vuora_endpoint_api vuora_media_clip vuora_platform_io vuora_platform_text PkgConfig::media ${YUV_LIBRARY})
vuora_add_program(vuora-media "Real video and a live desktop over Vuora" cli/commands.cc)
target_link_libraries(vuora-media PRIVATE vuora_media)
install(TARGETS vuora-media COMPONENT media)

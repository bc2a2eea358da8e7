#include "media/key_names.h"

#include <map>
#include <sstream>

namespace vuora {
namespace {

/// Each entry names consecutive scancodes.
constexpr std::pair<SDL_Scancode, const char*> kKeyNameRanges[]{
    {SDL_SCANCODE_A, "AC01 AB05 AB03 AC03 AD03 AC04 AC05 AC06 AD08 AC07 AC08 AC09 AB07"},
    {SDL_SCANCODE_N, "AB06 AD09 AD10 AD01 AD04 AC02 AD05 AD07 AB04 AD02 AB02 AD06 AB01"},
    {SDL_SCANCODE_1, "AE01 AE02 AE03 AE04 AE05 AE06 AE07 AE08 AE09 AE10"},
    {SDL_SCANCODE_SPACE, "SPCE AE11 AE12 AD11 AD12 BKSL BKSL AC10 AC11 TLDE AB08 AB09 AB10 CAPS"},
    {SDL_SCANCODE_PRINTSCREEN, "PRSC SCLK PAUS"},
    {SDL_SCANCODE_KP_DIVIDE, "KPDV KPMU KPSU KPAD KPEN KP1 KP2 KP3 KP4 KP5 KP6 KP7 KP8 KP9 KP0 KPDL LSGT MENU"},
    {SDL_SCANCODE_KP_EQUALS, "KPEQ FK13 FK14 FK15 FK16 FK17 FK18 FK19 FK20 FK21 FK22 FK23 FK24"},
    {SDL_SCANCODE_MENU, "MENU"},
    {SDL_SCANCODE_KP_COMMA, "KPPT"},
    {SDL_SCANCODE_INTERNATIONAL1, "AB11 HKTG AE13 HENK MUHE"},
    {SDL_SCANCODE_LANG1, "HNGL HJCV KATA HIRA"},
    {SDL_SCANCODE_SYSREQ, "PRSC"},
    {SDL_SCANCODE_LCTRL, "LCTL LFSH LALT LWIN RCTL RTSH RALT RWIN"},
    {SDL_SCANCODE_MODE, "RALT"},
};

std::map<int, std::string> build_key_names() {
  std::map<int, std::string> names;
  for (const auto& [first_scancode, text] : kKeyNameRanges) {
    std::istringstream words(text);
    int scancode = first_scancode;
    for (std::string name; words >> name;) names[scancode++] = name;
  }
  return names;
}

}  // namespace

std::string find_key_name(SDL_Scancode scancode) {
  static const std::map<int, std::string> names = build_key_names();
  const auto entry = names.find(scancode);
  return entry != names.end() ? entry->second : "";
}

}  // namespace vuora

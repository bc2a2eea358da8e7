/** The rows of a keyboard: the XKB prefix of each, and its KeyboardEvent.code values from position 01. */
const ROWS: Readonly<Record<string, string[]>> = {
  AE: [...[..."1234567890"].map((digit) => `Digit${digit}`), "Minus", "Equal", "IntlYen"],
  AD: [...[..."QWERTYUIOP"].map((letter) => `Key${letter}`), "BracketLeft", "BracketRight"],
  AC: [...[..."ASDFGHJKL"].map((letter) => `Key${letter}`), "Semicolon", "Quote"],
  AB: [...[..."ZXCVBNM"].map((letter) => `Key${letter}`), "Comma", "Period", "Slash", "IntlRo"],
  FK: Array.from({ length: 24 }, (_, index) => `F${index + 1}`),
};

const OTHER_KEYS = `
  Backquote=TLDE Backslash=BKSL IntlBackslash=LSGT Space=SPCE Enter=RTRN Backspace=BKSP Tab=TAB Escape=ESC
  ShiftLeft=LFSH ShiftRight=RTSH ControlLeft=LCTL ControlRight=RCTL AltLeft=LALT AltRight=RALT MetaLeft=LWIN
  MetaRight=RWIN ContextMenu=MENU CapsLock=CAPS NumLock=NMLK ScrollLock=SCLK PrintScreen=PRSC Pause=PAUS
  Insert=INS Delete=DELE Home=HOME End=END PageUp=PGUP PageDown=PGDN ArrowUp=UP ArrowDown=DOWN ArrowLeft=LEFT
  ArrowRight=RGHT NumpadDivide=KPDV NumpadMultiply=KPMU NumpadSubtract=KPSU NumpadAdd=KPAD NumpadEnter=KPEN
  NumpadDecimal=KPDL NumpadEqual=KPEQ NumpadComma=KPPT KanaMode=HKTG Convert=HENK NonConvert=MUHE Lang1=HNGL
  Lang2=HJCV Lang3=KATA Lang4=HIRA`;

/** The XKB name of each KeyboardEvent.code. Both name a key's position, whatever the layout. */
export const KEY_NAMES: ReadonlyMap<string, string> = new Map([
  ...Object.entries(ROWS).flatMap(([prefix, codes]) =>
    codes.map((code, index): [string, string] => [code, prefix + String(index + 1).padStart(2, "0")]),
  ),
  ...[..."0123456789"].map((digit): [string, string] => [`Numpad${digit}`, `KP${digit}`]),
  ...OTHER_KEYS.trim()
    .split(/\s+/)
    .map((entry) => entry.split("=") as [string, string]),
]);

-- Wireshark dissector for the cleartext headers of Vuora datagrams, which docs/access-links.md describes.
-- Usage: tshark -X lua_script:vuora.lua -d udp.port==PORT,vuora -r capture.pcap

local vuora = Proto("vuora", "Vuora Desk datagram")

local FRAGMENT_TYPES = { [0x01] = true, [0x05] = true, [0x06] = true, [0x07] = true }
local CLIENT_TYPES = { [0x11] = true, [0x12] = true, [0x13] = true, [0x31] = true }
local IPV6_FLAG = 0x08
local BASE_SIZE_FLAG = 0x40
local TYPE_MASK = 0xff - IPV6_FLAG - BASE_SIZE_FLAG
local TAG_SIZE = 16
local TYPE_NAMES = {
  [0x01] = "Fragment",
  [0x02] = "Messages",
  [0x03] = "Probe",
  [0x04] = "Challenge",
  [0x05] = "Lazy fragment",
  [0x06] = "Spaced fragment",
  [0x07] = "Prompt fragment",
  [0x11] = "Feedback",
  [0x12] = "Client messages",
  [0x13] = "Feedback part",
  [0x20] = "Bulk messages",
  [0x21] = "Message part",
  [0x31] = "Ingest",
}

local fields = {
  type = ProtoField.uint8("vuora.type", "Type", base.DEC, TYPE_NAMES, TYPE_MASK),
  ipv6 = ProtoField.bool("vuora.ipv6", "Counted with IPv6 overhead", 8, nil, IPV6_FLAG),
  session_id = ProtoField.uint64("vuora.session_id", "Session id"),
  nonce = ProtoField.uint32("vuora.nonce", "Nonce"),
  sequence = ProtoField.uint24("vuora.sequence", "Sequence number"),
  wire_offset = ProtoField.uint32("vuora.wire_offset", "Wire offset"),
  frame_number = ProtoField.uint32("vuora.frame_number", "Frame number"),
  body_size = ProtoField.uint24("vuora.body_size", "Body size"),
  fragment_index = ProtoField.uint16("vuora.fragment_index", "Fragment index"),
  sealed = ProtoField.bytes("vuora.sealed", "Sealed payload and tag"),
}
vuora.fields = fields

-- Each layout lists the fields after the type byte, with their sizes.
local CLIENT_LAYOUT = { { "session_id", 8 }, { "nonce", 4 } }
local CONTROL_LAYOUT = { { "session_id", 8 }, { "nonce", 3 }, { "sequence", 3 }, { "wire_offset", 4 } }
local FRAGMENT_LAYOUT = { { "frame_number", 4 }, { "body_size", 3 }, { "fragment_index", 2 } }

local function add_fields(layout, buffer, offset, packet_info, tree)
  for _, field in ipairs(layout) do
    local name, range = field[1], buffer(offset, field[2])
    tree:add(fields[name], range)
    packet_info.cols.info:append(" " .. name .. "=" .. range:uint64())
    offset = offset + range:len()
  end
  return offset
end

function vuora.dissector(buffer, packet_info, root)
  local datagram_type = bit.band(buffer(0, 1):uint(), TYPE_MASK)
  if not TYPE_NAMES[datagram_type] or buffer:reported_len() <= TAG_SIZE then
    return 0
  end
  packet_info.cols.protocol = "Vuora"
  packet_info.cols.info = TYPE_NAMES[datagram_type]
  local tree = root:add(vuora, buffer())
  tree:add(fields.type, buffer(0, 1))
  tree:add(fields.ipv6, buffer(0, 1))

  local layout = CLIENT_TYPES[datagram_type] and CLIENT_LAYOUT or CONTROL_LAYOUT
  local offset = add_fields(layout, buffer, 1, packet_info, tree)
  if FRAGMENT_TYPES[datagram_type] then
    offset = add_fields(FRAGMENT_LAYOUT, buffer, offset, packet_info, tree)
  end
  tree:add(fields.sealed, buffer(offset))
  return buffer:len()
end

DissectorTable.get("udp.port"):add_for_decode_as(vuora)

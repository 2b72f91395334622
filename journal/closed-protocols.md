# Profiles for games without a published protocol

## Problem

The games table omitted Rust, CS2, ARK, DayZ and Bedrock's NetherNet, and treated Minecraft Java as any TCP service: a bot that only connects held 12,000 sessions.
None of these games could be run here. A strong profile that is wrong delays every join by 3 to 10 s, and wrong `first_packets` leave players a sixteenth of the budget in a flood.

## What the sources show

| Game | Source | Finding |
|---|---|---|
| NetherNet | df-mc/nethernet-spec; df-mc/dragonfly, pulls 1290 and 1459; itzg/docker-minecraft-bedrock-server, issue 673 | HTTP signalling on the TCP port, then ICE on one UDP port or a range. Clients fall back to RakNet. |
| Rust | Hosts' guides to the query port; xXTurnerLP/RustPluginDev | RakNet, described as heavily modified, or Steam's networking with `-swnet` |
| CS2 | Client logs in ValveSoftware/csgo-osx-linux, issue 3278 | Steam's networking library. No capture of a direct connection was found. |
| ARK | ark.wiki.gg, server setup | Ports and A2S only |
| DayZ | CubeCoders' server guide; Ike-Clinton/udpdecrypt | Ports, A2S, and a 24-byte header that its author is unsure of |
| Minecraft Java | Several descriptions of the handshake packet | A VarInt length, then the id 0 |

## Choice

Every one of these profiles keeps the exchange. A token pattern is added only where a mismatch is harmless and a match is a real proof: the fixed headers of GameNetworkingSockets, RakNet and STUN.
Unreal's pattern, one bit of the first byte, was left out of `ark`: against another protocol it could take constant bytes for a token, and give a blind attacker strong sessions.
Only NetherNet has `first_packets`, because ICE fixes them. A capture of Chromium's WebRTC gets a strong session with its second packet, and in mid-stream too, from the consent checks.

## Minecraft's handshake

| Option | Result |
|---|---|
| The filter drops a first payload that does not match | Rejected. A filter does not reassemble TCP, and the port also carries split handshakes, the PROXY protocol and plugins' HTTP. |
| A session once the server sends data | Rejected. The server answers garbage with a disconnect message. |
| The tracker withholds the session until a payload matches, or the server has sent four segments | Chosen. It needs no new bit in a flow's evidence, and drops nothing. |
